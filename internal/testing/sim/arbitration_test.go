package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// getLeaseExpiryTime exceeds the lease of every deployment, and the wait of calls for the next one.
func (s *simulation) getLeaseExpiryTime() time.Duration {
	return s.scenario.deployment.LagLimit.Duration + timing.LeaseWaitTimeout + time.Second
}

// runArbiterScript runs script without clients, with each standby of leaseShapes.
func runArbiterScript(t *testing.T, hasWitness bool, script func(*simulation, *process)) {
	for seed, shape := range leaseShapes {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkScriptAlone(Options{Seed: uint64(seed), hasWitness: hasWitness, standbyShapes: []siteShape{shape}}, script))
		})
	}
}

func newPromotion() *pb.ProcedureRequest {
	return &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: true}
}

func newSuspension() *pb.ProcedureRequest { return &pb.ProcedureRequest{Kind: suspendKind} }

// requireDecision requires that request succeeds on site as it is.
func (s *simulation) requireDecision(p *process, site string, request *pb.ProcedureRequest) *pb.Procedure {
	s.faults.hasChangedRoles = true
	procedure := s.runExactRequest(p, s.listMachines(site)[0], request)
	if procedure.GetState() != pb.Procedure_SUCCEEDED {
		s.fail("procedure", "{%v} on site %s ended as {%v}", request, site, procedure)
	}
	return procedure
}

func (s *simulation) requireOverrideRefusal(p *process, site string, request *pb.ProcedureRequest) {
	if procedure := s.runExactRequest(p, s.listMachines(site)[0], request); !procedure.GetNeedsOverride() {
		s.fail("arbiter's consent", "{%v} on site %s ended as {%v}, expected a refusal that names the override", request, site, procedure)
	}
}

func (s *simulation) requireService(p *process, site string) {
	m := s.listMachines(site)[0]
	if !s.tryPut(p, m, formatKey(paddingPrefix, 0)) || s.callOnce(p, m, newFreshRead()).GetGet() == nil {
		s.fail("availability", "site %s does not serve: {%v}", site, s.monitor.siteStates[site])
	}
}

func (s *simulation) requireNoService(p *process, site string) {
	for _, m := range s.listMachines(site) {
		if s.callOnce(p, m, newFreshRead()).GetGet() != nil {
			s.fail("P4 stale read", "node %d answers a read, although the other site may be the primary", m.settings.ID)
		}
	}
	if s.tryPut(p, s.listMachines(site)[0], formatKey(paddingPrefix, 0)) {
		s.fail("arbiter's consent", "site %s acknowledges a write, although the other site may be the primary", site)
	}
}

// isVoteOrGrant selects the sites' messages as arbiters. Without those, they still vouch for each other's disks.
func isVoteOrGrant(_, _ *machine, message wire.Message) bool {
	_, isGrant := message.(*wire.LeaseGrant)
	_, isHeartbeat := message.(*wire.CrossSiteHeartbeat)
	return isGrant || isHeartbeat
}

func TestPromotionThroughWitnessWritesWithinFourSeconds(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		restartWithSettings(p, s.listBothSites(), func(settings *startSettings) { settings.lagLimit = 20 * time.Second })
		s.isolateSite(east)
		lossTime := s.now
		s.requireBound(s.requireDecision(p, west, newPromotion()).LossWindow, pb.LossWindow_LAG_LIMIT)
		if s.requireService(p, west); s.now-lossTime > 4*time.Second {
			s.fail("availability", "the first write came %v after the loss", s.now-lossTime)
		}
		s.requireNoService(p, east)
	})
}

// The standby has not granted a lease for long, and the primary still reaches the witness, but hears of no later record.
func TestPromotionWaitsForLeaseOfWitness(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.cutLinkPastLagLimit(p)
		s.requireDecision(p, east, newSuspension())
		s.dropMessages(func(_, to *machine, message wire.Message) bool {
			reply, _ := message.(*wire.ArbiterReply)
			return to.settings.Site == east && reply.GetRecord().GetPrimarySite() == west
		})
		s.requireBound(s.requireDecision(p, west, newPromotion()).LossWindow, pb.LossWindow_OPEN_ENDED)
		s.requireNoService(p, east)
	})
}

func TestPromotionWithoutWitnessNeedsOverrideUnlessPrimaryNeedsLease(t *testing.T) {
	for name, inject := range map[string]func(*simulation, *process){
		"lifted limit": func(s *simulation, p *process) {
			s.requireDecision(p, east, newSuspension())
			s.stopWholeSite(east)
		},
		"restarted standby": func(s *simulation, p *process) {
			s.stopWholeSite(east)
			p.sleep(time.Second)
			s.skipped += timing.LeadershipGapTimeout
		},
	} {
		t.Run(name, func(t *testing.T) {
			runArbiterScript(t, false, func(s *simulation, p *process) {
				inject(s, p)
				s.requireOverrideRefusal(p, west, newPromotion())
				s.requireDecision(p, west, addOverride(newPromotion()))
				s.requireService(p, west)
			})
		})
	}
	runArbiterScript(t, false, func(s *simulation, p *process) {
		s.stopWholeSite(east)
		s.requireDecision(p, west, newPromotion())
		s.requireService(p, west)
	})
}

func TestRestartedPrimaryWithLiftedLimitAwaitsArbiter(t *testing.T) {
	for name, resume := range map[string]func(s *simulation, p *process, healLink func()){
		"standby":  func(_ *simulation, _ *process, healLink func()) { healLink() },
		"override": func(s *simulation, p *process, _ func()) { s.requireDecision(p, east, addOverride(newSuspension())) },
	} {
		t.Run(name, func(t *testing.T) {
			runArbiterScript(t, false, func(s *simulation, p *process) {
				s.requireDecision(p, east, newSuspension())
				healLink := s.dropMessages(isVoteOrGrant)
				restartWithSettings(p, s.listMachines(east), func(*startSettings) {})
				s.requireService(p, east)
				s.stopWholeSite(east)()
				p.sleep(3 * time.Second)
				s.requireNoService(p, east)
				s.requireOverrideRefusal(p, east, newSuspension())
				resume(s, p, healLink)
				s.requireService(p, east)
			})
		})
	}
}

func TestLossOfWitnessStopsNothing(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		getFailureCount := s.startReaders(east)
		s.witness.crash(false)
		s.requireDecision(p, east, newSuspension())
		p.sleep(s.getLeaseExpiryTime())
		s.requireService(p, east)
		s.requireDecision(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY})
		if count := getFailureCount(); count > 0 {
			s.fail("availability", "%d reads of the primary have failed", count)
		}
		s.requireDecision(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true})
		s.requireService(p, west)
		s.requireDecision(p, east, newPromotion())
		s.requireService(p, east)
	})
}

func TestRestartedWitnessEnablesNoSecondPrimary(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		runArbiterScript(t, true, func(s *simulation, p *process) {
			s.requireDecision(p, east, newSuspension())
			p.sleep(time.Second)
			saved := s.witness.saveDisk()
			if isEmpty {
				saved = nil
			}
			healEast := s.isolateSite(east)
			s.requireDecision(p, west, newPromotion())
			s.requireService(p, west)
			healWest := s.isolateSite(west)
			p.sleep(time.Second)
			s.witness.replaceDisk(saved)
			s.witness.start()
			healEast()
			p.sleep(2 * time.Second)
			s.requireNoService(p, east)
			s.requireOverrideRefusal(p, east, newSuspension())
			healWest()
			s.requireService(p, west)
			s.requireNoService(p, east)
		})
	}
}

func TestRestartedWitnessVotesOnceItIsEnrolled(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.witness.replaceDisk(nil)
		s.witness.start()
		p.sleep(time.Second)
		s.stopWholeSite(east)
		s.requireDecision(p, west, newPromotion())

		s.witness.crash(true)
		s.witness.start()
		p.sleep(s.getLeaseExpiryTime())
		s.requireOverrideRefusal(p, west, newSuspension())
		s.requireDecision(p, west, addOverride(newSuspension()))
		s.requireService(p, west)
		if !s.monitor.siteStates[west].GetArbiterRecord().HasEnrolledWitness() {
			s.fail("arbiter's consent", "the override has dropped a witness that answers")
		}
	})
}

func TestOverrideContinuesWithoutBothOtherArbiters(t *testing.T) {
	for _, restartsWitness := range []bool{false, true} {
		runArbiterScript(t, true, func(s *simulation, p *process) {
			s.dropMessages(isBetweenSites)
			restartEast := s.stopWholeSite(east)
			if s.witness.crash(true); restartsWitness {
				s.witness.start()
			}
			p.sleep(2 * time.Second)
			s.requireOverrideRefusal(p, west, newPromotion())
			s.requireDecision(p, west, addOverride(newPromotion()))
			s.requireService(p, west)
			restartEast()
			s.witness.start()
			p.sleep(3 * time.Second)
			s.requireNoService(p, east)
			s.requireService(p, west)
		})
	}
}

// The replaced primary returns with a timeline of its own, which must not stop the site that the arbiters have chosen since.
func TestSitePromotedLastStaysThePrimary(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.requireDecision(p, west, newPromotion())
		heal := s.isolateSite(west)
		p.sleep(2 * time.Second)
		s.requireDecision(p, east, newPromotion())
		s.requireNoService(p, west)
		heal()
		p.sleep(2 * time.Second)
		s.requireService(p, east)
		s.requireDecision(p, west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN})
	})
}

func TestWitnessDecidesHandoverWithoutLink(t *testing.T) {
	for _, primary := range []string{east, west} {
		runArbiterScript(t, true, func(s *simulation, p *process) {
			// The link fails with the offer in flight, or just after its arrival.
			isCut := func() bool {
				state := s.monitor.siteStates[primary]
				return state.Fence.GetCause() == wire.Fence_HANDOVER || state.Remote.GetFence().GetCause() == wire.Fence_HANDOVER
			}
			var cutTime time.Duration
			heal := s.dropMessages(func(from, to *machine, message wire.Message) bool {
				if cutTime == 0 && isCut() {
					cutTime = s.now
				}
				return cutTime != 0 && isBetweenSites(from, to, message)
			})
			s.faults.hasChangedRoles = true
			s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true})
			s.waitForCondition(p, "the offer", func() bool { return cutTime != 0 })
			if s.requireService(p, primary); s.now-cutTime > 5*time.Second {
				s.fail("availability", "the first write came %v after the link had failed", s.now-cutTime)
			}
			s.requireNoService(p, getOtherSite(primary))
			if s.tryPut(p, s.listMachines(primary)[0], formatKey(paddingPrefix, 0)) {
				s.fail("P6 lag", "site %s acknowledges a write %v after the link has failed", primary, s.now-cutTime)
			}
			if procedure := s.machines[0].getStatus().SiteProcedure; procedure.State == pb.Procedure_RUNNING && !procedure.AwaitsOperator {
				s.fail("procedure", "the command still waits for {%v}", procedure)
			}
			heal()
			s.waitForCondition(p, "the return of the standby", func() bool {
				return s.monitor.siteStates[getOtherSite(primary)].Mode.Role == wire.Role_ROLE_STANDBY && s.monitor.siteStates[primary].IsLimitEnforced()
			})
			s.requireService(p, primary)
		})
	}
}

// The standby has the offer and reaches nobody, so the primary withdraws it first.
func TestStandbyTakesNoWithdrawnHandover(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.faults.hasChangedRoles = true
		s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true})
		healWitness := s.cutLocations(west, witnessLocation)
		s.dropMessages(func(from, to *machine, message wire.Message) bool {
			return isBetweenSites(from, to, message) && s.monitor.siteStates[west].Remote.GetFence().GetCause() == wire.Fence_HANDOVER
		})
		s.waitForCondition(p, "the withdrawal", func() bool { return s.monitor.siteStates[east].GetArbiterRecord().GetCancelledHandover() != 0 })
		s.requireDecision(p, east, newSuspension())
		sendUnixMs := s.commitInEast(p)
		healWitness()
		s.waitForCondition(p, "the end of the takeover", func() bool { return s.monitor.siteStates[west].Mode.Role == wire.Role_ROLE_STANDBY })
		s.isolateSite(east)
		s.requireInWindow(s.requireDecision(p, west, newPromotion()).LossWindow, sendUnixMs)
		s.requireNoService(p, east)
	})
}

func TestWitnessIsRemovedAndAddedWhileRunning(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		getFailureCount, address := s.startReaders(east), s.monitor.siteStates[east].Witness
		s.requireDecision(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_WITNESS})
		if count := getFailureCount(); count > 0 {
			s.fail("availability", "%d reads of the primary have failed", count)
		}
		heal := s.cutLinkPastLagLimit(p)
		s.requireOverrideRefusal(p, east, newSuspension())
		heal()
		s.requireDecision(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_WITNESS, Witness: address})
		s.cutLinkPastLagLimit(p)
		s.requireDecision(p, east, newSuspension())
		s.requireService(p, east)
	})
}

func TestAutoSuspensionNeedsVoteOfWitness(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		setAutoSuspendDelay(p, autoSuspendDelay, s.listBothSites()...)
		s.isolateSite(east)
		p.sleep(s.getLeaseExpiryTime())
		s.requireLimitLifted(false, "without both other arbiters")
		s.requireBound(s.requireDecision(p, west, newPromotion()).LossWindow, pb.LossWindow_LAG_LIMIT)
		s.requireNoService(p, east)
	})
	// The witness answers until the site has proposed the lift.
	runArbiterScript(t, true, func(s *simulation, p *process) {
		setAutoSuspendDelay(p, autoSuspendDelay, s.listBothSites()...)
		hasProposed := func() bool { return s.monitor.siteStates[east].Arbitration.GetProposal() != nil }
		s.cutWitnessLinks(func(m *machine) bool { return m.settings.Site == east && hasProposed() })
		s.cutLocations(east, west)
		s.waitForCondition(p, "the proposal", hasProposed)
		p.sleep(s.getLeaseExpiryTime())
		s.requireLimitLifted(false, "with an unanswered proposal")
	})
}

// Both overrides are true when they are given. The first one's promotion is still running when its site stops.
func TestOverrideEndsWithRestartOfSite(t *testing.T) {
	runArbiterScript(t, false, func(s *simulation, p *process) {
		s.requireDecision(p, east, newSuspension())
		restartEast := s.stopWholeSite(east)
		s.dropMessages(isVoteOrGrant)
		s.startProcedure(west, addOverride(newPromotion()))
		s.waitForCondition(p, "the promotion", func() bool { return s.monitor.siteStates[west].Mode.Role == wire.Role_ROLE_FENCED_STANDBY })
		restartWest := s.stopWholeSite(west)
		restartEast()
		s.requireDecision(p, east, addOverride(newSuspension()))
		restartWest()
		p.sleep(3 * timing.ProcedureReadinessTimeout)
		if state := s.monitor.siteStates[west]; !state.Mode.Role.IsStandby() {
			s.fail("arbiter's consent", "the restarted site has the role %v", state.Mode.Role)
		}
	})
}

func TestOverrideReplacesNoPrimaryThatIsHeard(t *testing.T) {
	runArbiterScript(t, false, func(s *simulation, p *process) {
		s.requireDecision(p, east, newSuspension())
		s.dropMessages(func(from, to *machine, _ wire.Message) bool {
			return from.settings.Site == west && to.settings.Site == east
		})
		s.startProcedure(west, addOverride(newPromotion()))
		p.sleep(3 * timing.ProcedureReadinessTimeout)
		if role := s.monitor.siteStates[west].Mode.Role; role != wire.Role_ROLE_FENCED_STANDBY {
			s.fail("arbiter's consent", "the standby has the role %v beside a primary that it hears", role)
		}
		s.stopWholeSite(east)
		s.waitForCondition(p, "the takeover", func() bool { return s.monitor.siteStates[west].Mode.Role == wire.Role_ROLE_PRIMARY })
	})
}

func TestOverrideEndsUnansweredRemovalOfWitness(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.dropMessages(func(from, to *machine, message wire.Message) bool {
			return isBetweenSites(from, to, message) && s.monitor.siteStates[east].Arbitration.Proposal != nil
		})
		s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_WITNESS})
		s.waitForCondition(p, "the proposal", func() bool { return s.monitor.siteStates[east].Arbitration.Proposal != nil })
		s.stopWholeSite(west)
		p.sleep(2 * timing.ProcedureReadinessTimeout)
		s.requireOverrideRefusal(p, east, newSuspension())
		s.requireDecision(p, east, addOverride(newSuspension()))
		s.requireService(p, east)
	})
}
