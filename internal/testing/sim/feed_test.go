package sim

import (
	"runtime"
	"testing"
)

func TestChangeFeeds(t *testing.T) {
	runSeeds(t, Options{watchesFeed: true}, (*simulation).injectFaults, min(max(10*runtime.GOMAXPROCS(0), 40), 100), checkedFeedCountName, remoteFeedCountName)
}

func TestChangeFeedsAfterLostHistory(t *testing.T) {
	options := Options{watchesFeed: true, standbyShapes: []siteShape{{1, 1}, {2, 1}, {3, 3}}}
	script := func(s *simulation, p *process) { s.loseHistory(p, drawElement(s, historyLossKinds...)) }
	runSeeds(t, options, script, 16, divergedFeedCountName)
}
