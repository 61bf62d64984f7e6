package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A shard on restored disks may lack commits that the other shards have, and closes their timestamps
// all the same. A gateway on another node may not know that yet, so the replica itself refuses.

// isUncheckedPrimary reports whether r has a primary's role on a node that waits for the
// check of restored disks, or in a shard that waits for the fork that follows `node recover`.
func (s *replicaSet) isUncheckedPrimary(r *replica) bool {
	return (s.host.HasUncheckedRestore() || r.state.IsRecovered()) && r.state.Mode().Role.IsPrimary()
}

// isClientRequest leaves out the resolution of transactions, which a fence needs.
func isClientRequest(message wire.Message) bool {
	switch request := message.(type) {
	case *wire.Read, *wire.Prepare, *wire.Pin:
		return true
	case *wire.Lock:
		return !request.Unlock
	}
	return false
}

// isAtUnconfirmedFork reports whether a standby replica has received nothing since its fork. As a former
// primary it claims every commit up to the fork, and the new primary has not checked that yet.
func (r *replica) isAtUnconfirmedFork() bool {
	mode := r.state.Mode()
	return mode.Role.IsStandby() && mode.ForkTimestamp != 0 && uint64(r.state.ResolvedTimestamp()) == mode.ForkTimestamp
}

// restoreChecksum caches the checksum of the commits in (after, lastCommit], which takes a pass over the delta.
type restoreChecksum struct {
	after, lastCommit kv.Timestamp
	value             uint64
}

// buildRestoreReport returns nil unless the shard awaits the check of restored disks (H10).
func (l *primaryLeader) buildRestoreReport() *wire.RestoreReport {
	completeUpTo, isAwaited := l.state.FindRestorePoint()
	if !isAwaited {
		return nil
	}
	report, progress := &wire.RestoreReport{CompleteUpTo: uint64(completeUpTo)}, l.getProgress()
	if progress == nil || progress.RestoredUpTo == nil || l.state.InDoubtCount() > 0 || l.state.IsStale() {
		return report
	}
	after, lastCommit := kv.Timestamp(*progress.RestoredUpTo), l.state.LastCommit()
	if l.restoreChecksum.after != after || l.restoreChecksum.lastCommit != lastCommit {
		l.restoreChecksum = restoreChecksum{after, lastCommit, l.state.ComputeCrossShardChecksum(l.shard, after)}
	}
	report.CheckedAfter, report.Checksum, report.HasMergedCommits = progress.RestoredUpTo, l.restoreChecksum.value, l.state.GetRollbackFloor() > after
	return report
}
