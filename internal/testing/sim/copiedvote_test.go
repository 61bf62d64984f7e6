package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// East cannot tell whether the machines that these have replaced are destroyed, or are cut off and promoted.
func TestStandbyOnReplacedDisksHasNoVote(t *testing.T) {
	reinitialize := func(s *simulation, p *process, machines []*machine) {
		for _, m := range machines {
			m.crash(true)
		}
		s.reinitializeSite(p, machines, nil)
	}
	for name, test := range map[string]struct {
		shape   siteShape
		replace func(*simulation, *process)
	}{
		"restored site":        {siteShape{3, 3}, func(s *simulation, _ *process) { saveDisks(s.listMembers(west)...)() }},
		"restored majority":    {siteShape{3, 3}, func(s *simulation, _ *process) { saveDisks(s.listMembers(west)[1:]...)() }},
		"initialized majority": {siteShape{3, 3}, func(s *simulation, p *process) { reinitialize(s, p, s.listMembers(west)[1:]) }},
		"initialized control group": {siteShape{4, 3}, func(s *simulation, p *process) {
			var machines []*machine
			for _, m := range s.listMembers(west) {
				if slices.Contains(s.monitor.siteStates[west].Control.Nodes, uint32(m.settings.ID)) {
					machines = append(machines, m)
				}
			}
			reinitialize(s, p, machines)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkScriptAlone(Options{hasWitness: true, standbyShapes: []siteShape{test.shape}}, func(s *simulation, p *process) {
				s.monitor.arbitration.isAdmissionBlocked, s.faults.hasLostStandbyData = true, true
				healWitness := s.cutLocations(east, witnessLocation)
				test.replace(s, p)
				p.sleep(s.getLeaseExpiryTime() + 10*time.Second)
				s.requireNoService(p, east)
				healWitness()
				s.requireService(p, east)
			}))
		})
	}
}

// The originals of east's disks may have continued with the witness.
func TestRestoredPrimaryAloneDecidesNoPromotion(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.cutLocations(east, witnessLocation)
		healWitness := s.cutLocations(west, witnessLocation)
		s.restoreDisksAfterCommit(p)
		s.requireOverrideRefusal(p, west, newPromotion())
		healWitness()
		p.sleep(3 * time.Second)
		s.requireDecision(p, west, newPromotion())
	})
}

// restoreDisksAfterCommit returns once east has found that its restored disks lack a commit of the standby.
func (s *simulation) restoreDisksAfterCommit(p *process) {
	machines := s.listMachines(east)
	restore := saveDisks(machines...)
	s.requirePut(p, machines[0], []byte("later"))
	p.sleep(2 * time.Second)
	first := s.monitor.timelineOrder[0]
	s.recordHistoryLoss(&historyLoss{survivor: west, cut: first.cut, sequencerTerm: first.sequencerTerm})
	restore()
	s.waitForCondition(p, "east's fence", func() bool { return s.monitor.siteStates[west].Remote.GetFence().GetDrained() })
}
