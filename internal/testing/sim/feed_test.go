package sim

import (
	"runtime"
	"testing"
	"time"
)

func TestChangeFeeds(t *testing.T) {
	// Only about one seed in 20 has an expired feed.
	runSeeds(t, Options{watchesFeed: true}, (*simulation).injectFaults, 300, checkedFeedCountName, remoteFeedCountName, expiredFeedCountName)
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

// Only the primary has the whole log, so no reachable replica has an old position while all of its nodes are down.
func TestFeedExpiresOnStandbyWhilePrimaryIsDown(t *testing.T) {
	options := Options{watchesFeed: true, standbyShapes: []siteShape{{1, 1}, {3, 3}}}
	runSeeds(t, options, func(s *simulation, p *process) {
		for _, m := range s.machines {
			m.retainsLog = m.settings.Site == east
		}
		c, standby := &feedConsumer{sim: s, process: p}, s.listMachines(west)[0]
		for c.last == nil {
			p.sleep(time.Second)
			c.receiveStream(standby.instance, c.drawRequest())
		}
		for range 3 {
			s.runWithCheckpoints(p)
		}
		for _, m := range s.listMachines(east) {
			m.crash(true)
		}
		for range 4 {
			c.receiveStream(standby.instance, c.drawRequest())
		}
		for _, m := range s.listMachines(east) {
			m.start()
		}
	}, 6, expiredFeedCountName)
}
