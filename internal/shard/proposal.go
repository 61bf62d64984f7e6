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

// deferral marks the start of a leader's entry that has only decisions for which nothing waits.
type deferral struct {
	byteCount int
	deadline  time.Duration
}

// appendDecision lets the decision of t share the entry of the next vote or close record, if the worker has too many shards to fill their entries.
func (l *primaryLeader) appendDecision(t *transaction, commitTimestamp kv.Timestamp) {
	// An undecided vote at or below the closed timestamp holds the site's cut back.
	mayDefer := l.site.intervalScale > 1 && t.vote > l.closing.closed && t.request != nil && t.request.LockOwner == 0 && l.entry.Len() == l.deferral.byteCount
	if l.entry.Len() == 0 {
		l.deferral.deadline = l.env.Now() + timing.IdleCloseInterval
	}
	if l.appendRecords().AddDecision(t.id, commitTimestamp); mayDefer {
		l.deferral.byteCount = l.entry.Len()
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
	hasOverdueVotes := l.hasUnproposedVotes && l.env.Now()-l.proposalTime >= l.env.GetFlushIntervals().GetProposal()
	return depth == 0 || depth < maxPipelineDepth && (hasOverdueVotes || l.isEntryUrgent || l.entry.Len() >= pipelineEntryBytes)
}

// proposeEntry requires that Raft accepts proposals. It returns false if the replica has been removed from its group.
func (l *leader) proposeEntry() bool {
	l.isEntryUrgent, l.hasUnproposedVotes, l.proposalTime = false, false, l.env.Now()
	return l.raft.Propose(l.entry.Finish(l.scratch))
}

// finishProposal follows a successful proposeEntry.
func (l *primaryLeader) finishProposal() {
	l.deferral = deferral{}
	for _, t := range l.unproposed {
		l.env.RecordStage(stagetime.Proposal, t.stageStart)
		t.stageStart = l.proposalTime
	}
	l.unproposed = slices.Delete(l.unproposed, 0, len(l.unproposed))
}
