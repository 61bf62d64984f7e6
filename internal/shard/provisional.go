package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// maxProvisionalAge keeps a provisional timestamp recent enough for a transaction ID (C4).
const maxProvisionalAge = time.Second

// startProvisional serves a read without an epoch or a leadership confirmation (T5).
// A leader that has not closed a timestamp recently declines with an empty result.
func (rd *read) startProvisional() {
	if l := rd.leader; l.env.Now() < l.closing.provisionalDeadline {
		rd.chooseTimestamp(rd.request.Keys, l.maxTimestamp)
	} else {
		rd.send()
	}
}

// chooseTimestamp waits for the writers of keys with a vote at or below
// voteLimit, whose commit would make the snapshot fail validation. It ignores
// later votes, so that a stream of Adds cannot starve the read.
//
// It then reads at the highest timestamp in the applied log. Every later leader
// applies that log before it votes, so the only commits at or below the
// timestamp that the store lacks belong to holders of this leader's locks.
func (rd *read) chooseTimestamp(keys [][]byte, voteLimit kv.Timestamp) {
	l, state := rd.leader, rd.replica.state
	if !l.isCurrent() {
		return
	}
	for index, key := range keys {
		if writer, found := l.locks.FindWriter(key, voteLimit); found {
			l.waitForRelease(writer, func() { rd.chooseTimestamp(keys[index:], voteLimit) })
			return
		}
	}
	rd.at = max(state.Closed(), state.LastCommit())
	rd.result.Timestamp, l.maxTimestamp = uint64(rd.at), max(l.maxTimestamp, rd.at)
	rd.run()
}
