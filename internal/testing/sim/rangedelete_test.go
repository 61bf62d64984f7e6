package sim

import "testing"

func withRangeDeletes(script func(*simulation, *process)) func(*simulation, *process) {
	return func(s *simulation, p *process) {
		s.history.hasRangeDeletes = true
		script(s, p)
	}
}

func TestRangeDeletesUnderFaults(t *testing.T) {
	runSeeds(t, Options{watchesFeed: true}, withRangeDeletes((*simulation).injectFaults), 15, rangeDeleteCountName, checkedFeedCountName)
}

func TestLostRangeDeletes(t *testing.T) {
	options := Options{standbyShapes: []siteShape{{1, 1}, {3, 3}}, appliesEntries: true}
	runSeeds(t, options, withRangeDeletes((*simulation).loseCommitsInFailover), 8, lostRangeDeleteCountName, "applied entry", "skipped entry")
}
