package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// requiresHistoryProof is false while nodes of the first release, which record no
// incarnations, may take part, unless the sites are known to have had different histories.
func (w *Worker) requiresHistoryProof() bool {
	return w.site.Allows(version.V2) || slices.ContainsFunc(w.site.Timelines, (*wire.Timeline).GetFollowsLostHistory)
}

func (r *replica) newIncarnation() *wire.Incarnation {
	w, checkpoint := r.worker, uint64(r.state.GetUnloggedCheckpoint())
	return &wire.Incarnation{Id: w.env.Random() | 1, Site: w.site.Site, IsAlwaysRecorded: w.site.Allows(version.V2), CheckpointTimestamp: checkpoint}
}

// isCommonHistory reports whether target may continue from source without a comparison of rows.
func (w *Worker) isCommonHistory(target, source *wire.History) bool {
	relation := incarnation.Compare(target, source)
	return relation == incarnation.Prefix || relation == incarnation.Unknown && !w.requiresHistoryProof()
}

// maybeBeginIncarnation appends a primary leader's first record, and another when the deployment version rises (H1).
func (l *primaryLeader) maybeBeginIncarnation() {
	w := l.replica.worker
	if !l.isForking() && (l.incarnation == nil || w.site.Allows(version.V2) && !l.incarnation.IsAlwaysRecorded) {
		l.incarnation = l.replica.newIncarnation()
		l.appendRecords().AddIncarnation(l.incarnation, l.replica.state.DescribeHistory(0, kv.MaxTimestamp).Incarnations)
	}
}

func (r *replica) describeHistoryEnd() *wire.History {
	return r.state.DescribeHistory(kv.MaxTimestamp, kv.MaxTimestamp)
}

// getRefillHistory accepts a nil catchUp.
func (c *catchUp) getRefillHistory() *wire.History {
	if c == nil || c.refill == nil {
		return nil
	}
	return c.sourceHistory
}

// findProvenTimestamp returns how far a row diff from source may take the commits of target for its own.
func (w *Worker) findProvenTimestamp(target, source *wire.History) kv.Timestamp {
	if !w.requiresHistoryProof() && incarnation.Compare(target, source) == incarnation.Unknown {
		return kv.MaxTimestamp
	}
	return incarnation.FindCommonTimestamp(target, source)
}

// isShippingHeld is true until every shard has checked its standby since this node started, and after a loss of history.
// Otherwise the standby's cut could combine shards of two histories (H3).
func (r *replica) isShippingHeld() bool {
	return r.isSiteUnchecked() || r.getProgress().IsProcessUnchecked || r.worker.site.Fence.GetCause() == wire.Fence_LOST_HISTORY
}

func (r *replica) isSiteUnchecked() bool {
	progress := r.getProgress()
	return progress == nil || progress.AwaitsHistoryCheck
}

// AppendBarrier implements changestream.BarrierLog, with a record that changes nothing.
func (r *replica) AppendBarrier() (index uint64) {
	if !r.leader.isForking() {
		r.leader.appendRecords().AddGCThreshold(0)
	}
	return r.raft.AppliedPosition().Index + uint64(r.raft.UnappliedCount()) + 1
}

// HasApplied implements changestream.BarrierLog.
func (r *replica) HasApplied(index uint64) bool { return r.raft.AppliedPosition().Index >= index }

// tickStream answers the site's history challenge, and ships the newly resolved commits.
func (l *primaryLeader) tickStream() {
	r := l.replica
	l.fencingTokens.SetChallenge(r.getProgress().GetHistoryChallenge())
	tokens, areUsable := l.fencingTokens.GetTokens()
	if !areUsable || r.state.IsStale() {
		return
	}
	if l.sender.SetTokens(tokens); !r.isShippingHeld() {
		l.sender.Tick()
	}
}

func (l *primaryLeader) getHistoryVerdict() wire.HistoryCheck {
	if l.replica.raft.IsSplit() {
		return wire.HistoryCheck_HISTORY_SPLIT
	}
	return l.historyChecker.GetVerdict()
}

// receiveStreamAck passes ack to the sender if the stream continues the history of subscriber.
func (l *primaryLeader) receiveStreamAck(subscriber kv.NodeID, ack *wire.StreamAck) {
	r := l.replica
	if !r.isOnTimeline(ack.Timeline) {
		return
	}
	primary := changestream.Primary{
		History: r.state.GetHistory(), ForkTimestamp: kv.Timestamp(r.state.Mode().ForkTimestamp),
		RequiresProof: r.worker.requiresHistoryProof(), IsShippingHeld: r.isSiteUnchecked(),
	}
	switch verdict := l.historyChecker.CheckAck(ack, primary); {
	case verdict == wire.HistoryCheck_HISTORY_PROVEN, verdict == wire.HistoryCheck_HISTORY_ASSUMED:
		l.fencingTokens.ReceiveToken(ack.FencingToken)
		l.sender.ReceiveAck(subscriber, ack)
	case verdict == wire.HistoryCheck_HISTORY_DIVERGED && r.worker.site.Allows(version.V2):
		l.env.Send(subscriber, &wire.HistoryMismatch{Shard: ack.Shard, Timeline: ack.Timeline, History: primary.History})
	}
}

// receiveHistoryMismatch rolls a standby shard back to the history that it has in common with the primary (H4).
func (l *standbyLeader) receiveHistoryMismatch(mismatch *wire.HistoryMismatch) {
	r, w := l.replica, l.replica.worker
	// The plan must describe the state to which its record is applied.
	isLogApplied := l.entry.Len() == 0 && r.raft.UnappliedCount() == 0
	if !isLogApplied || !l.isInRole(wire.Role_ROLE_STANDBY) || mismatch.Timeline != l.mode.Timeline || !w.site.Allows(version.V2) {
		return
	}
	own := r.state.GetHistory()
	if own.End > mismatch.History.GetEnd() || w.isCommonHistory(own, mismatch.History) {
		return
	}
	rollback := incarnation.PlanRollback(w.site.Site, own, mismatch.History)
	rollback.Timeline = wire.FindTimelineAt(w.site.Timelines, kv.Timestamp(own.End))
	l.env.Logger().Warn("rolling back commits that are not in the primary's history", "shard", r.shard,
		"common_timestamp", kv.Timestamp(rollback.CommonTimestamp), "received_timestamp", kv.Timestamp(own.End))
	l.appendRecords().AddRollback(rollback)
	// Nothing may follow the record until it is applied, which replaces the leader.
	l.receiver = nil
}

// removeDivergedPins ends the snapshots that the fork has kept, and that a rollback has just invalidated.
func (r *replica) removeDivergedPins() {
	r.worker.pins.removeFunc(func(p *pin) bool {
		return kv.Timestamp(p.Timestamp) > r.state.ResolvedTimestamp() && p.Timestamp <= r.state.Mode().ForkTimestamp
	})
}
