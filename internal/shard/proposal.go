package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// Records collect while an entry is in flight, so entries grow with the load. A further entry starts
// after the flush policy's proposal interval, or earlier if it has pipelineEntryBytes or is urgent.
const (
	pipelineEntryBytes = 256 << 10
	maxPipelineDepth   = 8
)

// A decision that a request has had to wait for stops the deferral of this many others, so a workload that
// reads its cross-shard writes at once pays a further round of replication for only 1% of them.
const undeferredCountPerWait = 100

// deferral marks the start of a leader's entry that has only decisions for which nothing waits.
type deferral struct {
	byteCount int
	deadline  time.Duration
	// undeferredCount is the number of decisions until the next one may be deferred.
	undeferredCount int
}

// appendDecision lets the decision of t share the entry of the next vote or close record. No client waits for it.
func (l *primaryLeader) appendDecision(t *transaction, commitTimestamp kv.Timestamp) {
	d := &l.deferral
	// An undecided vote at or below the closed timestamp holds the site's cut back, and the retry of an abort needs its locks.
	isAwaited := t.vote <= l.closing.closed || commitTimestamp == 0 || t.request == nil || t.request.LockOwner != 0
	mayDefer := !isAwaited && d.undeferredCount == 0 && l.entry.Len() == d.byteCount
	if d.undeferredCount = max(d.undeferredCount-1, 0); l.entry.Len() == 0 {
		d.deadline = l.env.Now() + timing.IdleCloseInterval
	}
	if l.appendRecords().AddDecision(t.id, commitTimestamp); mayDefer {
		d.byteCount = l.entry.Len()
	}
}

func (l *primaryLeader) isEntryDeferred() bool {
	return l.entry.Len() == l.deferral.byteCount && l.env.Now() < l.deferral.deadline && l.waiters.count == 0 && !l.isEntryUrgent
}

func (l *leadership) isProposalDue() bool {
	return l.leader != nil && (l.primary == nil || !l.primary.isEntryDeferred()) && l.leader.isProposalDue()
}

func (l *leader) isProposalDue() bool {
	if l.entry.Len() == 0 {
		return false
	}
	depth := l.raft.UnappliedCount()
	// Other records do not justify an entry of their own, because no client waits for them.
	hasOverdueVotes := l.hasUnproposedVotes && l.env.Now() >= l.getVoteDeadline()
	return depth == 0 || depth < maxPipelineDepth && (hasOverdueVotes || l.isEntryUrgent || l.entry.Len() >= pipelineEntryBytes)
}

// getVoteDeadline returns when votes stop waiting for the entries in flight.
func (l *leader) getVoteDeadline() time.Duration {
	return l.proposalTime + l.env.GetFlushIntervals().GetProposal()
}

// proposeEntry requires that Raft accepts proposals. It returns false if the replica has been removed from its group.
func (l *leader) proposeEntry() bool {
	l.isEntryUrgent, l.hasUnproposedVotes, l.proposalTime = false, false, l.env.Now()
	return l.raft.Propose(l.entry.Finish(l.scratch))
}

// finishProposal follows a successful proposeEntry.
func (l *primaryLeader) finishProposal() {
	if d := &l.deferral; d.byteCount > 0 {
		if d.byteCount = 0; l.waiters.count > 0 {
			d.undeferredCount = undeferredCountPerWait
		}
	}
	for _, t := range l.unproposed {
		l.env.RecordStage(stagetime.Proposal, t.stageStart)
		t.stageStart = l.proposalTime
	}
	l.unproposed = slices.Delete(l.unproposed, 0, len(l.unproposed))
}
