package sim

import (
	"slices"
	"strings"
	"time"
)

const (
	// operatorDelay is how long after the last fault an operator edits the configuration file.
	operatorDelay = 10 * time.Second
	// unlistedSparesCountName is followed by the name of a site.
	unlistedSparesCountName = "spares deleted from the configuration of "
)

// listsSpares reports whether the configuration file has the machines of site that have never started.
func (s *simulation) listsSpares(site string) bool {
	return s.options.listsSpares && s.counts[unlistedSparesCountName+site] == 0
}

// unlistAwaitedSpares does what the status asks for if a site waits for configured nodes. Only one that has lost a disk may wait.
func (s *simulation) unlistAwaitedSpares() {
	for _, site := range s.scenario.deployment.Sites {
		if !s.listsSpares(site.Name) || s.now-s.faults.healTime < operatorDelay {
			continue
		}
		machines := s.listMachines(site.Name)
		if !slices.ContainsFunc(machines, (*machine).awaitsConfiguredNodes) {
			continue
		}
		if !slices.ContainsFunc(machines, func(m *machine) bool { return m.hasLostDisk }) {
			s.fail("progress with spares", "site %s waits for a machine that has never started, although it has lost no disk", site.Name)
		}
		s.counts[unlistedSparesCountName+site.Name]++
		for _, m := range machines {
			m.crash(true)
			m.start()
		}
		s.faults.healTime = s.now
	}
}

func (m *machine) awaitsConfiguredNodes() bool {
	return m.instance != nil && strings.Contains(m.instance.node.Agent.GetStatus().FenceReason, "from its configuration file and restart it")
}
