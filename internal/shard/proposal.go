package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

// Records collect while an entry is in flight, so entries grow with the load. A further entry starts
// after the flush policy's proposal interval, or earlier if it has pipelineEntryBytes or is urgent.
const (
	pipelineEntryBytes = 256 << 10
	maxPipelineDepth   = 8
)

// deferral tracks the records of a leader's entry for which no request waits.
type deferral struct {
	// unawaitedBytes is the size of the close records and of such decisions. An entry that has only those shares a later log sync.
	unawaitedBytes int
	// The first heldBytes of the entry are decisions that do not hold the cut back either. They are not proposed alone before deadline.
	heldBytes int
	deadline  time.Duration
	throttle  deferralThrottle
}

// appendDecision lets the decision of t share the entry of the next vote or close record. No client waits for it.
func (l *primaryLeader) appendDecision(t *transaction, commitTimestamp kv.Timestamp) {
	d, start := &l.deferral, l.entry.Len()
	l.appendRecords().AddDecision(t.id, commitTimestamp)
	// The retry of an abort needs its locks.
	if !d.throttle.admitDecision() || commitTimestamp == 0 || t.request == nil || t.request.LockOwner != 0 {
		return
	}
	if d.unawaitedBytes += l.entry.Len() - start; start == 0 {
		d.deadline = l.env.Now() + timing.IdleCloseInterval
	}
	// An undecided vote at or below the closed timestamp holds the site's cut back.
	if t.vote > l.closing.closed && start == d.heldBytes {
		d.heldBytes = l.entry.Len()
	}
}

// isEntryAwaited reports whether a request may wait for the unproposed records.
func (l *leadership) isEntryAwaited() bool {
	p := l.primary
	return p == nil || p.entry.Len() > p.deferral.unawaitedBytes || p.waiters.count > 0 || p.isEntryUrgent
}

func (l *leadership) isProposalDue() bool {
	if l.leader == nil || l.leader.entry.Len() == 0 {
		return false
	}
	if !l.isEntryAwaited() {
		p := l.primary
		isHeld := p.entry.Len() == p.deferral.heldBytes && p.env.Now() < p.deferral.deadline
		return !isHeld && p.raft.UnappliedCount() == 0
	}
	return l.leader.isAwaitedEntryDue()
}

func (l *leader) isAwaitedEntryDue() bool {
	depth := l.raft.UnappliedCount()
	// Other records do not justify an entry of their own, because no client waits for them.
	hasOverdueVotes := l.hasUnproposedVotes && l.env.Now() >= l.getVoteDeadline()
	isBehindDeferrable := depth == 1 && l.isLastEntryDeferrable
	return depth == 0 || depth < maxPipelineDepth && (isBehindDeferrable || hasOverdueVotes || l.isEntryUrgent || l.entry.Len() >= pipelineEntryBytes)
}

// getVoteDeadline returns when votes stop waiting for the entries in flight.
func (l *leader) getVoteDeadline() time.Duration {
	return l.proposalTime + l.getProposalInterval()
}

// proposeEntry requires that Raft accepts proposals. It returns false if the replica has been removed from its group.
func (l *leader) proposeEntry(isAwaited bool) bool {
	l.isEntryUrgent, l.hasUnproposedVotes, l.proposalTime = false, false, l.env.Now()
	if l.isLastEntryDeferrable = !isAwaited && l.site.Allows(version.V6); l.isLastEntryDeferrable {
		return l.raft.ProposeDeferrable(l.entry.Finish(l.scratch))
	}
	return l.raft.Propose(l.entry.Finish(l.scratch))
}

// finishProposal follows a successful proposeEntry.
func (l *primaryLeader) finishProposal() {
	d := &l.deferral
	if d.heldBytes > 0 && l.waiters.awaitsDecision {
		d.throttle.recordWait()
	}
	d.unawaitedBytes, d.heldBytes, l.waiters.awaitsDecision = 0, 0, false
	for _, t := range l.unproposed {
		l.env.RecordStage(stagetime.Proposal, t.stageStart)
		t.stageStart = l.proposalTime
	}
	l.unproposed = slices.Delete(l.unproposed, 0, len(l.unproposed))
}
