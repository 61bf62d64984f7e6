package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// The random operator of TestSeeds passes AllowUnreportedLoss mostly while the other site runs, which suspends some checks.
func TestTrueOverrideKeepsEveryPromise(t *testing.T) {
	runSeeds(t, Options{standbyShapes: leaseShapes}, (*simulation).overrideStoppedSite, 16, trueOverrideCountName, "lost commit")
}

// overrideStoppedSite stops one site and the witness, and lets the other site continue alone. The stopped
// ones then return amid faults, and their disks are vouched for before any vote or lease reaches them.
func (s *simulation) overrideStoppedSite(p *process) {
	// The lowest bit of the seed selects the witness, so eight seeds have every combination.
	isSuspended, survivor := s.options.Seed&2 != 0, []string{east, west}[s.options.Seed>>2&1]
	if p.sleep(3 * time.Second); isSuspended {
		s.requireDecision(p, east, newSuspension())
	}
	healLink := s.dropMessages(isBetweenSites)
	defer s.dropMessages(isVoteOrGrant)()
	p.sleep(s.drawDuration(0, time.Second))
	restartSite := s.stopWholeSite(getOtherSite(survivor))
	if s.witness != nil {
		s.witness.crash(true)
	}
	requests := map[string]*pb.ProcedureRequest{east: newSuspension(), west: newPromotion()}
	s.requireDecision(p, survivor, addOverride(requests[survivor]))
	p.sleep(s.drawDuration(0, 2*time.Second))
	healLink()
	if restartSite(); s.witness != nil {
		s.scheduleUndo(s.witness.start)
	}
	defer s.startReaders(east)()
	s.scenario.faultTime += s.now
	s.injectFaultsOf(p, s.drawFaultKinds(transientFaultKinds))
	if s.monitor.arbitration.hasFalseOverride {
		s.fail("setup", "the override on site %s has suspended the checks", survivor)
	}
}
