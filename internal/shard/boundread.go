package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A bound read (T5) is confirmed by a round that began after the client's request,
// but possibly before the read's epoch was issued. A later leader may therefore
// vote below the read's timestamp, though only above every epoch that was issued
// before the request. The result is thus the state at some timestamp that agrees
// with real time, and is the state at its own timestamp while this leader leads.

// chooseTimestamp moves a bound read to the latest state, because an older one
// would fail validation. It waits for the writers of keys with a vote at or below
// voteLimit. It ignores later votes, so that a stream of Adds cannot starve the read.
func (rd *read) chooseTimestamp(keys [][]byte, voteLimit kv.Timestamp) {
	l, state := rd.leader, rd.server.state
	if !l.isCurrent() {
		return
	}
	for index, key := range keys {
		if rd.includePendingWrite(key) {
			continue
		}
		if writer, found := l.locks.FindWriter(key, voteLimit); found {
			rd.waitForWriter(writer, func() { rd.chooseTimestamp(keys[index:], rd.extendVoteLimit(key, voteLimit)) })
			return
		}
	}
	// The closed timestamp keeps the snapshot recent after a long wait for a lock.
	rd.at = max(rd.at, state.Closed(), state.LastCommit())
	l.maxTimestamp = max(l.maxTimestamp, rd.at)
	rd.result.Timestamp, rd.result.LeaderToken = uint64(rd.at), l.token
	rd.run()
}

// extendVoteLimit makes a read of a key with an advisory lock wait, once, for the
// writes that were let through before this lock grant. They may have waited for the same writer.
func (rd *read) extendVoteLimit(key []byte, voteLimit kv.Timestamp) kv.Timestamp {
	if rd.hasExtendedLimit || !rd.leader.advisory.IsHeld(key) {
		return voteLimit
	}
	rd.hasExtendedLimit = true
	return rd.leader.maxTimestamp
}

// isDecidedFor reports whether rd may take t's pending writes as committed: a cross-shard
// transaction is, whether or not this shard has replicated the decision. Its commit timestamp may
// be above a later leader's votes, though, so it cannot be the position of a bound read of other keys.
func (t *transaction) isDecidedFor(rd *read) bool {
	return t.phase == phaseDeciding && (rd.request.FetchSequence == 0 || len(rd.request.Keys) == 1)
}

// includePendingWrite extends the snapshot to the newest write of key, if that is
// a pending write, and it is decided or the request permits those.
func (rd *read) includePendingWrite(key []byte) bool {
	writer, found := rd.leader.locks.FindWriter(key, kv.MaxTimestamp)
	if !found || !rd.request.ReadPendingWrites && rd.relayedLock == nil && !writer.isDecidedFor(rd) {
		return false
	}
	if rd.leader.hasWriteBeforeOwner(key) {
		return false
	}
	_, isPending := writer.findPendingWrite(key)
	if isPending {
		rd.at = max(rd.at, writer.commitTimestamp)
		rd.result.HasPendingWrites = rd.result.HasPendingWrites || !writer.isDecidedFor(rd)
	}
	return isPending
}

// addPendingValue adds writer's pending write of key to the result, if it belongs to the snapshot.
func (rd *read) addPendingValue(writer *transaction, key []byte) bool {
	if !rd.result.HasPendingWrites && !writer.isDecidedFor(rd) || writer.commitTimestamp > rd.at {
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
