package sim

import (
	"slices"
	"testing"
	"time"
)

var largeSingleSite = Options{hasLargePrimary: true, standbyShapes: []siteShape{{}}}

// returnGivenUpDisks runs `node recover` in a single site, and starts the two lost nodes with empty disks or copies of those
// that were given up, as kinds says. They are most of the placement of shard 0, but not its voters. It returns those nodes.
func (s *simulation) returnGivenUpDisks(p *process, kinds []string) []*machine {
	s.faults.clientsPausedUntil = time.Hour
	p.sleep(3 * time.Second)
	lost, key := s.machines[:2], s.findKeyOfFirstShard(paddingPrefix)
	for _, m := range lost {
		m.crash(true)
	}
	backups := s.copyDisks(p, lost, false)
	order, survivors := s.wipeMachines(lost)
	s.recordHistoryLoss(&historyLoss{survivor: east, isSplit: true})
	s.runRecovery(p, survivors, order)
	s.requirePut(p, survivors[0], key)
	for index, kind := range kinds {
		startFromBackups(lost[index:index+1], kind, backups[index:])
		p.sleep(s.drawDuration(0, drawElement(s, 10*time.Millisecond, 2*time.Second)))
	}
	s.faults.healTime = s.now
	s.waitUntil(p, "progress of the replicas", func() error { return s.checkReplicas(east) })
	s.requirePut(p, survivors[0], key)
	return lost
}

func TestSiteServesAfterGivenUpDiskReturnsBesideWipedNode(t *testing.T) {
	for name, kinds := range map[string][]string{
		"wiped first": {diskWiped, diskRestored}, "restored first": {diskRestored, diskWiped}, "both restored": {diskRestored, diskRestored},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, largeSingleSite, func(s *simulation, p *process) {
				s.returnGivenUpDisks(p, kinds)
				panic(endOfScript)
			}, 6)
		})
	}
}

// Nodes stay in given_up_nodes after they have become voters again. Their copies then lack a commit that no other replica has.
func TestRestoredMajorityOfFormerlyGivenUpNodesRefusesClients(t *testing.T) {
	runSeeds(t, largeSingleSite, func(s *simulation, p *process) {
		majority, key := s.returnGivenUpDisks(p, []string{diskWiped, diskWiped}), s.findKeyOfFirstShard(paddingPrefix)
		leader, followers := s.splitReplicasOfFirstShard()
		third := slices.DeleteFunc(append(followers, leader), func(m *machine) bool { return slices.Contains(majority, m) })[0]
		p.sleep(time.Second)
		third.crash(true)
		backups := s.copyDisks(p, majority, false)
		s.requirePut(p, majority[0], key)
		for _, m := range majority {
			m.crash(true)
		}
		s.recordHistoryLoss(&historyLoss{survivor: east, isSplit: true})
		// recordHistoryLoss expects the first timeline. A restored control group issues the epochs of the current one again.
		s.monitor.timelineOrder[len(s.monitor.timelineOrder)-1].epochs = nil
		startFromBackups(majority, diskRestored, backups)
		third.start()
		p.sleep(5 * time.Second)
		if s.tryPut(p, third, key) {
			s.fail("lost history", "shard 0 has committed on a restored majority, expected a refusal")
		}
		panic(endOfScript)
	}, 4)
}
