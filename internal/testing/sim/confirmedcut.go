package sim

// checkConfirmedCut requires that no timeline forks below a cut that the standby of ancestor has published (H7).
// It runs whenever that cut rises, and for all ancestors of a new timeline.
func (s *simulation) checkConfirmedCut(ancestor *timeline) {
	if s.faults.hasUndetectableStandbyRevert {
		return
	}
	for _, t := range s.monitor.timelineOrder {
		if limit, fork := t.getSharedLimit(ancestor); fork != nil && !fork.KeepsAllCommits && limit < ancestor.cut {
			s.fail("fork below the confirmed cut", "timeline %x forks at %v, and the standby of timeline %x has the cut %v", fork.Id, limit, ancestor.getID(), ancestor.cut)
		}
	}
}
