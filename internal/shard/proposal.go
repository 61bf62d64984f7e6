package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// Records collect while an entry is in flight, so entries grow with the load. A further entry starts
// after the flush policy's round interval, or earlier if it has pipelineEntryBytes or is urgent.
const (
	pipelineEntryBytes = 256 << 10
	maxPipelineDepth   = 8
)

func (l *leader) isProposalDue() bool {
	if l.entry.Len() == 0 {
		return false
	}
	depth := l.replica.raft.UnappliedCount()
	// Other records do not justify an entry of their own, because no client waits for them.
	hasOverdueVotes := len(l.unproposed) > 0 && l.env.Now()-l.proposalTime >= l.env.GetFlushIntervals().GetRound()
	return depth == 0 || depth < maxPipelineDepth && (hasOverdueVotes || l.isEntryUrgent || l.entry.Len() >= pipelineEntryBytes)
}

func (l *leader) maybePropose() {
	if !l.isProposalDue() || !l.replica.raft.CanPropose() {
		return
	}
	l.isEntryUrgent, l.proposalTime = false, l.env.Now()
	for _, t := range l.unproposed {
		l.env.RecordStage(stagetime.Proposal, t.stageStart)
		t.stageStart = l.proposalTime
	}
	if !l.replica.raft.Propose(l.entry.Finish(&l.replica.worker.scratch)) {
		// The replica was removed from its group. Its votes are void.
		l.replica.SetLeading(false)
		return
	}
	for _, t := range l.unproposed {
		l.replica.primary.maybeForwardVote(t)
	}
	l.unproposed = slices.Delete(l.unproposed, 0, len(l.unproposed))
}

// maybeForwardVote follows the proposal of t's yes vote. A coordinator on another node gets it sooner from a follower (C9).
func (l *primaryLeader) maybeForwardVote(t *transaction) {
	w := l.replica.worker
	if t.isCrossShard() && t.coordinator != w.config.Node && l.isVoteCertain(t) && w.site.Allows(version.V2) {
		status := shardstate.Status{State: wire.TxnState_TXN_STATE_PREPARED, Timestamp: t.vote, Fingerprint: t.fingerprint}
		l.replica.raft.ForwardVote(t.coordinator, l.newVote(t.id, t.fingerprint, status))
	}
}

// isVoteCertain reports whether t's yes vote holds if its record is committed.
// A GC threshold record ahead in the log is all that can override it (C4).
func (l *primaryLeader) isVoteCertain(t *transaction) bool {
	return t.id.Epoch().Timestamp() > max(l.gcThreshold, l.replica.state.GCThreshold())
}
