package sim

import (
	"runtime"
	"testing"
)

func TestChangeFeeds(t *testing.T) {
	runSeeds(t, Options{watchesFeed: true}, (*simulation).injectFaults, min(max(10*runtime.GOMAXPROCS(0), 40), 100), checkedFeedCountName, remoteFeedCountName, expiredFeedCountName)
}

func TestChangeFeedsAcrossFailovers(t *testing.T) {
	kinds := []faultKind{
		{"forced failover", (*simulation).forceFailover}, {"rejoin", (*simulation).rejoinSite}, {"suspension", (*simulation).toggleSuspension},
		{"switchover", (*simulation).switchOver}, {"crash", (*simulation).crashNode}, {"time skip", (*simulation).skipTime},
	}
	options := Options{watchesFeed: true, standbyShapes: []siteShape{{1, 1}, {2, 1}, {3, 3}}}
	runSeeds(t, options, func(s *simulation, p *process) { s.injectFaultsOf(p, kinds) }, min(max(2*runtime.GOMAXPROCS(0), 16), 40), divergedFeedCountName)
}

func TestChangeFeedsAfterLostHistory(t *testing.T) {
	options := Options{watchesFeed: true, standbyShapes: []siteShape{{1, 1}, {2, 1}, {3, 3}}}
	script := func(s *simulation, p *process) { s.loseHistory(p, drawElement(s, historyLossKinds...)) }
	runSeeds(t, options, script, 16, divergedFeedCountName)
}
