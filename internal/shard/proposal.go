package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
)

// Records collect while an entry is in flight, so entries grow with the load. A further entry starts
// after the flush policy's proposal interval, or earlier if it has pipelineEntryBytes or is urgent.
const (
	pipelineEntryBytes = 256 << 10
	maxPipelineDepth   = 8
)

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
	for _, t := range l.unproposed {
		l.env.RecordStage(stagetime.Proposal, t.stageStart)
		t.stageStart = l.proposalTime
	}
	l.unproposed = slices.Delete(l.unproposed, 0, len(l.unproposed))
}
