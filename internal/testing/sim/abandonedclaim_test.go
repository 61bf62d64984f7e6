package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// startUndecidedPromotion stops the primary, and returns once the standby has replicated a claim of which it hears nothing more.
// The witness accepts that claim only if isAccepted.
func (s *simulation) startUndecidedPromotion(p *process, isAccepted bool) (restartPrimary, heal func()) {
	s.faults.hasChangedRoles = true
	restartPrimary = s.stopWholeSite(east)
	p.sleep(time.Second)
	heal = s.dropMessages(func(from, to *machine, _ wire.Message) bool {
		hasClaim := s.monitor.siteStates[west].Arbitration.GetProposal() != nil
		isOutbound := from.settings.Site == west && to.settings.Site != west && (!isAccepted || !to.isWitness())
		return hasClaim && (isOutbound || to.settings.Site == west && from.settings.Site != west)
	})
	i := s.listMachines(west)[0].instance
	i.loops[actor.Agent].Post(func() { i.node.Agent.StartProcedure(newPromotion(), func(*pb.Procedure, error) {}) })
	for deadline := s.now + 5*time.Second; s.monitor.siteStates[west].Arbitration.GetProposal() == nil; p.sleep(time.Millisecond) {
		if s.now > deadline {
			s.fail("procedure", "the standby has made no claim: {%v}", s.monitor.siteStates[west].SiteProcedure)
		}
	}
	p.sleep(300 * time.Millisecond)
	return restartPrimary, heal
}

// requireUndisturbedPrimary waits for any effect of the returning standby.
func (s *simulation) requireUndisturbedPrimary(p *process) {
	p.sleep(10 * time.Second)
	if state := s.monitor.siteStates[west]; state.Mode.Role != wire.Role_ROLE_STANDBY {
		s.fail("P7 loss window", "the standby has resumed an abandoned promotion: {%v}", state.SiteProcedure)
	}
	s.requireService(p, east)
	s.requireWitnessStatus(p, east, health.IsWitnessVoting)
}

func TestAbandonedPromotionReplacesNoPrimary(t *testing.T) {
	for name, variant := range map[string]struct{ isLiftedBefore, stopsStandby bool }{
		"stopped standby": {false, true}, "cut-off standby": {false, false},
		"stopped standby under a lifted limit": {true, true}, "cut-off standby under a lifted limit": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			runArbiterScript(t, true, func(s *simulation, p *process) {
				if variant.isLiftedBefore {
					s.requireDecision(p, east, newSuspension())
				}
				restartPrimary, heal := s.startUndecidedPromotion(p, false)
				restartStandby := func() {}
				if variant.stopsStandby {
					restartStandby = s.stopWholeSite(west)
				}
				restartPrimary()
				p.sleep(3 * time.Second)
				s.requireDecision(p, east, newSuspension())
				p.sleep(5 * time.Second)
				s.requireService(p, east)
				heal()
				restartStandby()
				s.requireUndisturbedPrimary(p)
			})
		})
	}
}

// The standby hears the witness throughout, but its shards change their role only after the primary's suspension.
func TestSlowPromotionFailsAfterSuspension(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		heal := s.cutLocations(east, west)
		p.sleep(3 * time.Second)
		for _, m := range s.listMachines(west) {
			m.batchDelay = 2 * timing.LinkTimeout
		}
		s.startProcess(func(p *process) {
			p.sleep(timing.LinkTimeout + 500*time.Millisecond)
			s.requireDecision(p, east, newSuspension())
			for _, m := range s.listMachines(west) {
				m.batchDelay = 0
			}
		})
		if procedure := s.runExactRequest(p, s.listMachines(west)[0], newPromotion()); procedure.GetState() != pb.Procedure_FAILED {
			s.fail("P7 loss window", "the promotion has ended as {%v}, although the primary has continued since its start", procedure)
		}
		heal()
		s.requireUndisturbedPrimary(p)
	})
}

func TestUnusedClaimOnWitnessDiskFencesNoPrimary(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		restartPrimary, heal := s.startUndecidedPromotion(p, true)
		if state := new(wire.WitnessState); state.UnmarshalVT(s.witness.stored) != nil || state.Record.PrimarySite != west {
			s.fail("procedure", "the witness has not accepted the claim: {%v}", state)
		}
		restartStandby := s.stopWholeSite(west)
		s.witness.crash(true)
		heal()
		restartPrimary()
		p.sleep(3 * time.Second)
		s.overrideStartWaits(east)
		p.sleep(3 * time.Second)
		s.requireDecision(p, east, addOverride(newSuspension()))
		s.witness.start()
		s.requireWitnessStatus(p, east, health.IsWitnessVoting)
		s.requireService(p, east)
		restartStandby()
		s.requireUndisturbedPrimary(p)
	})
}

func TestWitnessDiskOfEarlierSitesFencesNoPrimary(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		record := &wire.ArbiterRecord{Term: 9, ClaimId: 1, PrimarySite: west, PrimaryInstanceId: 1, StandbyInstanceId: 3, WitnessSession: 5}
		s.witness.replaceDisk(wire.Marshal(&wire.WitnessState{Record: record}))
		s.witness.start()
		s.requireWitnessStatus(p, east, health.IsWitnessVoting)
		s.stopWholeSite(west)
		s.requireDecision(p, east, newSuspension())
		p.sleep(s.getLeaseExpiryTime())
		s.requireService(p, east)
	})
}

// The standby learns of its claim only after the promotion has failed. The primary then continues with a true override.
func TestStoredClaimAuthorizesNoLaterPromotion(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		restartPrimary, heal := s.startUndecidedPromotion(p, true)
		p.sleep(5 * time.Second)
		heal()
		p.sleep(time.Second)
		restartStandby := s.stopWholeSite(west)
		s.witness.crash(true)
		restartPrimary()
		p.sleep(3 * time.Second)
		s.overrideStartWaits(east)
		p.sleep(3 * time.Second)
		s.requireDecision(p, east, addOverride(newSuspension()))
		heal = s.dropMessages(isVoteOrGrant)
		restartStandby()
		p.sleep(5 * time.Second)
		s.requireOverrideRefusal(p, west, newPromotion())
		heal()
		s.witness.start()
		s.requireUndisturbedPrimary(p)
	})
}
