package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

func (s *localShard) newIncarnation() *wire.Incarnation {
	checkpoint := uint64(s.state.GetUnloggedCheckpoint())
	next := &wire.Incarnation{
		Id: s.env.Random() | 1, Site: s.site.Site, IsAlwaysRecorded: true, CheckpointTimestamp: checkpoint,
		LeaderNode: uint32(s.site.self), LastVote: uint64(s.state.GetLastVote()), AwaitsRestoreCheck: s.site.hasUncheckedRestore,
		HasDigest: true,
	}
	s.state.ContinueDigests(next)
	return next
}

// maybeBeginIncarnation appends a primary leader's first record (H1), and another when
// the wait for the check of restored disks begins or ends (H10).
func (l *primaryLeader) maybeBeginIncarnation() {
	isDue := l.incarnation == nil || l.incarnation.AwaitsRestoreCheck != l.site.hasUncheckedRestore || l.incarnation.DigestStart == nil
	if isDue && !l.isForking() {
		l.incarnation = l.newIncarnation()
		if !l.hasFreshEpoch {
			l.incarnation.FirstClose = new(uint64)
		}
		l.appendRecords().AddIncarnation(l.incarnation, l.state.DescribeHistory(0, kv.MaxTimestamp).Incarnations)
	}
}

func (s *localShard) describeHistoryEnd() *wire.History {
	history := s.state.DescribeHistory(kv.MaxTimestamp, kv.MaxTimestamp)
	history.EndDigest, _ = s.findHistoryEndDigest()
	return history
}

// findHistoryEndDigest is findCommitDigest for a standby. A former primary whose checkpoint has passed the fork needs its archive.
func (s *localShard) findHistoryEndDigest() (digest uint64, isFinal bool) {
	return s.findCommitDigest(kv.Timestamp(s.state.GetHistory().End), &shardstate.DigestPoint{})
}

// isShippingHeld is true until every shard has checked its standby since this node started, and after a loss of history.
// Otherwise the standby's cut could combine shards of two histories (H3).
func (s *localShard) isShippingHeld() bool {
	return s.isSiteUnchecked() || s.getProgress().IsProcessUnchecked || s.site.Fence.GetCause() == wire.Fence_LOST_HISTORY ||
		s.state.IsRecovered() || s.state.GetUncheckedEpoch() != 0 || s.awaitsCheckOfStandbyCut()
}

func (s *localShard) isSiteUnchecked() bool {
	progress := s.getProgress()
	return progress == nil || progress.AwaitsHistoryCheck
}

// AppendBarrier implements changestream.BarrierLog, with a record that changes nothing.
func (l *leader) AppendBarrier() (index uint64) {
	if !l.isForking() {
		l.appendRecords().AddGCThreshold(0)
	}
	return l.raft.AppliedPosition().Index + uint64(l.raft.UnappliedCount()) + 1
}

// HasApplied implements changestream.BarrierLog.
func (l *leader) HasApplied(index uint64) bool { return l.raft.AppliedIndex() >= index }

// receiveHistoryMismatch rolls a standby shard back to the history that it has in common with the primary (H4).
func (l *standbyLeader) receiveHistoryMismatch(mismatch *wire.HistoryMismatch) {
	// The plan must describe the state to which its record is applied.
	isLogApplied := l.entry.Len() == 0 && l.raft.UnappliedCount() == 0
	if !isLogApplied || !l.isInRole(wire.Role_ROLE_STANDBY) || mismatch.Timeline != l.mode.Timeline {
		return
	}
	own := l.state.GetHistory()
	if own.End > mismatch.History.GetEnd() || incarnation.IsPrefix(own, mismatch.History) {
		return
	}
	rollback := incarnation.PlanRollback(l.site.Site, own, mismatch.History)
	rollback.Timeline = wire.FindTimelineAt(l.site.Timelines, kv.Timestamp(own.End))
	rollback.MarksLostBatches = true
	l.env.Logger().Warn("rolling back commits that are not in the primary's history", "shard", l.shard,
		"common_timestamp", kv.Timestamp(rollback.CommonTimestamp), "received_timestamp", kv.Timestamp(own.End))
	l.appendRecords().AddRollback(rollback)
	// Nothing may follow the record until it is applied, which replaces the leader.
	l.receiver = nil
}

// removeDivergedPins ends the snapshots that the fork has kept, and that a rollback has just invalidated.
func (r *replica) removeDivergedPins() {
	r.shared.pins.invalidatePins(func(p *pin) bool {
		return kv.Timestamp(p.Timestamp) > r.state.ResolvedTimestamp() && p.Timestamp <= r.state.Mode().ForkTimestamp
	})
}
