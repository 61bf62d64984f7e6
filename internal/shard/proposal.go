package shard

import "github.com/jinhai-freight/plimsoll/internal/base/stagetime"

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
	clear(l.unproposed)
	l.unproposed = l.unproposed[:0]
	if !l.replica.raft.Propose(l.entry.Finish(&l.replica.worker.scratch)) {
		// The replica was removed from its group. Its votes are void.
		l.replica.SetLeading(false)
	}
}
