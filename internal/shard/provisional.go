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
// later votes, so that a stream of Adds cannot starve the read, and it need not
// wait for a pending write.
//
// It then reads at the highest timestamp in the applied log. Every later leader
// applies that log before it votes, so the only commits at or below the
// timestamp that the store lacks belong to holders of this leader's locks. A
// pending write raises the timestamp further, and binds the read to this leader.
func (rd *read) chooseTimestamp(keys [][]byte, voteLimit kv.Timestamp) {
	l, state := rd.leader, rd.replica.state
	if !l.isCurrent() {
		return
	}
	for index, key := range keys {
		writer, found := l.locks.FindWriter(key, kv.MaxTimestamp)
		if !found {
			continue
		}
		if _, isPending := writer.findPendingWrite(key); isPending {
			rd.at, rd.result.LeaderToken = max(rd.at, writer.commitTimestamp), l.token
		} else if writer, found = l.locks.FindWriter(key, voteLimit); found {
			l.waitForRelease(writer, func() { rd.chooseTimestamp(keys[index:], voteLimit) })
			return
		}
	}
	rd.at = max(rd.at, state.Closed(), state.LastCommit())
	rd.result.Timestamp, l.maxTimestamp = uint64(rd.at), max(l.maxTimestamp, rd.at)
	rd.run()
}

// addPendingValue adds writer's pending write of key to the result, if it belongs to the snapshot.
func (rd *read) addPendingValue(writer *transaction, key []byte) bool {
	if rd.result.LeaderToken == 0 || writer.commitTimestamp > rd.at {
		return false
	}
	mutation, isPending := writer.findPendingWrite(key)
	switch {
	case !isPending:
	case mutation.Kind == kv.Put:
		rd.addValue(kv.Row{Value: mutation.Payload, Version: writer.commitTimestamp}, true)
	default:
		rd.addValue(kv.Row{}, false)
	}
	return isPending
}
