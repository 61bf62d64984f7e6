package sim

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkConfirmedCut requires that no timeline forks below a cut that the standby of ancestor has published (H7).
// It runs whenever that cut rises, and for all ancestors of a new timeline.
func (s *simulation) checkConfirmedCut(ancestor *timeline) {
	if s.faults.hasUndetectableStandbyRevert {
		return
	}
	for _, t := range s.monitor.timelineOrder {
		if limit, fork := t.getSharedLimit(ancestor); fork != nil && limit < ancestor.cut && !s.keepsAllCommits(fork, ancestor) {
			s.fail("fork below the confirmed cut", "timeline %x forks at %v, and the standby of timeline %x has the cut %v", fork.Id, limit, ancestor.getID(), ancestor.cut)
		}
	}
}

// keepsAllCommits reports whether fork has KeepsAllCommits, and the history agrees: ancestor has only empty intervals above it.
// A primary that has lost history on ancestor cannot know that.
func (s *simulation) keepsAllCommits(fork *wire.Timeline, ancestor *timeline) bool {
	isLost := func(t *transaction) bool {
		return t.timeline == ancestor && uint64(t.commitTimestamp) > fork.ForkTimestamp
	}
	return fork.GetKeepsAllCommits() && !s.faults.historyLoss.isAmbiguous(ancestor) && !slices.ContainsFunc(s.history.transactionOrder, isLost)
}
