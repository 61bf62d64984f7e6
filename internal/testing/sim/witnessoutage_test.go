package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

func TestSuspendedStandbyMayStopWhileWitnessIsDown(t *testing.T) {
	for _, isWitnessLostFirst := range []bool{true, false} {
		runArbiterScript(t, true, func(s *simulation, p *process) {
			request := newSuspension()
			request.Nodes = s.listMachines(west)[0].describe()
			if isWitnessLostFirst {
				s.witness.crash(false)
			}
			if s.requireDecision(p, east, request); !isWitnessLostFirst {
				s.witness.crash(false)
				p.sleep(2 * time.Second)
			}
			restartWest := s.stopWholeSite(west)
			p.sleep(s.getLeaseExpiryTime())
			s.requireService(p, east)
			restartWest()
			s.witness.start()
			s.requireWitnessStatus(p, west, health.IsWitnessVoting)
		})
	}
}

func TestPrimaryEnrollsSealedWitnessWithoutStandby(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.stopWholeSite(west)
		s.requireDecision(p, east, newSuspension())
		for _, downtime := range []time.Duration{0, 10 * time.Second} {
			s.witness.stopInOrder(p)
			p.sleep(downtime)
			s.witness.start()
			p.sleep(s.getLeaseExpiryTime())
			s.requireService(p, east)
		}
	})
}

// The override is true when it is given. The old primary and the witness then return without the other site.
func TestRestartedPrimaryEnrollsNoSealedWitness(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.requireDecision(p, east, newSuspension())
		restartEast := s.stopWholeSite(east)
		s.witness.stopInOrder(p)
		s.isolateSite(west)
		s.requireDecision(p, west, addOverride(newPromotion()))
		restartEast()
		s.witness.start()
		p.sleep(5 * time.Second)
		s.requireNoService(p, east)
	})
}

func TestOldSealEnablesNoSecondPrimary(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.requireDecision(p, east, newSuspension())
		s.witness.stopInOrder(p)
		sealed := s.witness.saveDisk()
		s.witness.start()
		p.sleep(3 * time.Second)
		healEast := s.isolateSite(east)
		s.requireDecision(p, west, newPromotion())
		s.isolateSite(west)
		p.sleep(time.Second)
		s.witness.replaceDisk(sealed)
		s.witness.start()
		healEast()
		p.sleep(2 * time.Second)
		s.requireNoService(p, east)
	})
}

func (w *witnessMachine) stopInOrder(p *process) {
	w.seal()
	p.sleep(pollInterval)
	w.crash(true)
}

// The two sites have decided a promotion while the witness was cut off, and the restored disks have lost that vote.
func TestRestoredPrimaryDecidesNothingWithWitnessAlone(t *testing.T) {
	script := func(s *simulation, p *process) {
		machines, first := s.listMachines(east), s.monitor.timelineOrder[0]
		backups := s.copyDisks(p, machines, false)
		s.cutLocations(west, witnessLocation)
		healEast := s.cutLocations(east, witnessLocation)
		s.requireDecision(p, west, newPromotion())
		s.cutLocations(east, west)
		p.sleep(time.Second)
		s.stopWholeSite(east)
		s.recordHistoryLoss(&historyLoss{survivor: west, cut: first.cut, sequencerTerm: first.sequencerTerm})
		startFromBackups(machines, diskRestored, backups)
		healEast()
		p.sleep(5 * time.Second)
		s.requireOverrideRefusal(p, east, newSuspension())
		s.requireNoService(p, east)
	}
	runAtEachVersion(t, func(t *testing.T, deploymentVersion version.Deployment) {
		for seed, shape := range leaseShapes {
			options := Options{Seed: uint64(seed), hasWitness: true, initialBinaryVersion: deploymentVersion, standbyShapes: []siteShape{shape}}
			require.NoError(t, checkScriptAlone(options, script), "standby shape %v", shape)
		}
	})
}
