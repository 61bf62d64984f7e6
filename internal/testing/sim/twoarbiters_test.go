package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// These tests require that one site serves while two arbiters can talk, and that a refused command changes nothing.

func newSwitchover() *pb.ProcedureRequest {
	return &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true}
}

// cutWitnessExceptFollower leaves one node of site in contact with the witness. It is not the control leader, unless it is alone.
func (s *simulation) cutWitnessExceptFollower(site string) (heal func()) {
	members := s.listMembers(site)
	spared := members[0]
	// A new primary holds an election, during which the previous leader counts.
	leader := s.monitor.siteContact.sites[site].leader.machine
	if slices.ContainsFunc(members, (*machine).isControlLeader) {
		leader = s.findControlLeader(site)
	}
	if spared == leader {
		spared = members[len(members)-1]
	}
	return s.cutWitnessLinks(func(m *machine) bool { return m.settings.Site == site && m != spared })
}

// requireUnchangedRecord requires that site has no proposal, and the record from before the refused command.
func (s *simulation) requireUnchangedRecord(site string, expected *wire.ArbiterRecord) {
	if arbitration := s.monitor.siteStates[site].Arbitration; arbitration.Proposal != nil || arbitration.Record.Generation != expected.Generation {
		s.fail("procedure", "site %s has {%v} after a refused command, expected only the record {%v}", site, arbitration, expected)
	}
}

func TestPrimaryReachesWitnessThroughFollower(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.stopWholeSite(west)
		s.requireDecision(p, east, newSuspension())
		getFailureCount := s.startReaders(east)
		s.cutWitnessExceptFollower(east)
		p.sleep(s.getLeaseExpiryTime())
		if s.requireService(p, east); getFailureCount() > 0 {
			s.fail("availability", "%d reads of the primary have failed", getFailureCount())
		}
	})
}

// The primary of each run is lost while the standby is armed, in half of them during a switchover. All usual checks follow its return.
func TestSeedsWithLossOfArmedPrimary(t *testing.T) {
	options := Options{hasWitness: true, standbyShapes: leaseShapes, autoFailoverDelay: timing.MinAutoFailoverDelay}
	runSeeds(t, options, func(s *simulation, p *process) {
		s.faults.hasChangedRoles = true
		p.sleep(2 * time.Second)
		s.waitUntilArmed(p, west)
		lostSite := east
		if s.drawChance(0.5) {
			lostSite = drawElement(s, east, west, west)
			s.startProcedure(east, newSwitchover())
			s.waitForCondition(p, "the fence", func() bool { return s.monitor.siteStates[east].Fence != nil })
			p.sleep(s.drawDuration(0, 10*s.scenario.linkLatency))
		}
		survivor := getOtherSite(lostSite)
		if s.drawChance(0.5) {
			defer s.cutWitnessExceptFollower(survivor)()
		}
		defer drawElement(s, s.isolateSite, s.stopWholeSite)(lostSite)()
		deadline := s.now + timing.MinAutoFailoverDelay + timing.HandoverTimeout
		s.waitForCondition(p, "the takeover", func() bool { return s.monitor.siteStates[survivor].Mode.Role == wire.Role_ROLE_PRIMARY })
		if s.now > deadline {
			s.fail("availability", "site %s has become the primary %v after the deadline", survivor, s.now-deadline)
		}
		if s.monitor.siteStates[survivor].IsLimitEnforced() {
			// The switchover has ended without a promotion, and the site has no standby.
			s.requireDecision(p, survivor, newSuspension())
		}
		s.requireService(p, survivor)
	}, 24, autoFailoverCountName)
}

func TestOldPrimaryTakesOverFromLostSwitchoverTarget(t *testing.T) {
	for name, isDue := range map[string]func(s *simulation) bool{
		"claim":    func(s *simulation) bool { return s.monitor.siteStates[west].Arbitration.Proposal != nil },
		"timeline": func(s *simulation) bool { return len(s.monitor.siteStates[west].Timelines) > 1 },
		"standby":  func(s *simulation) bool { return s.monitor.siteStates[east].Mode.Role == wire.Role_ROLE_STANDBY },
	} {
		runArmedScript(t, name, siteShape{3, 3}, func(s *simulation, p *process) {
			healLink := s.dropMessages(func(from, to *machine, _ wire.Message) bool {
				return name != "standby" && from.settings.Site == west && to.settings.Site == east && s.monitor.siteStates[west].Arbitration.ClaimId != 0
			})
			s.startProcedure(east, newSwitchover())
			if s.waitForCondition(p, "the "+name, func() bool { return isDue(s) }); name == "timeline" {
				s.requireService(p, west)
			}
			heal, lossUnixMs := s.isolateSite(west), wallClockStart.Add(s.getClock()).UnixMilli()
			s.requireService(p, east)
			window := s.monitor.siteStates[east].GetLastAutoFailover().GetLossWindow()
			s.requireBound(window, pb.LossWindow_LAG_LIMIT)
			s.requireInWindow(window, lossUnixMs)
			s.requireNoService(p, west)
			heal()
			healLink()
			s.waitUntilArmed(p, west)
		})
	}
}

// West has taken the handover, and returns when east has claimed the record, whose decision east does not hear.
func TestSwitchoverTargetReturnsDuringAutoFailover(t *testing.T) {
	runArmedScript(t, "return", siteShape{3, 3}, func(s *simulation, p *process) {
		states := s.monitor.siteStates
		healLink := s.dropMessages(func(from, to *machine, message wire.Message) bool {
			return isBetweenSites(from, to, message) && states[west].Arbitration.ClaimId != 0
		})
		s.startProcedure(east, newSwitchover())
		s.waitForCondition(p, "the timeline", func() bool { return len(states[west].Timelines) > 1 })
		healWitness := s.cutLocations(west, witnessLocation)
		s.waitForCondition(p, "the claim", func() bool { return states[east].Arbitration.Proposal.GetParentTimeline() != 0 })
		healEast := s.cutLocations(east, witnessLocation)
		healLink()
		healWitness()
		p.sleep(2 * time.Second)
		healEast()
		s.waitForCondition(p, "a primary with a standby", func() bool {
			return states[east].Mode.Role == wire.Role_ROLE_STANDBY && states[west].Mode.Role == wire.Role_ROLE_PRIMARY ||
				states[west].Mode.Role == wire.Role_ROLE_STANDBY && states[east].Mode.Role == wire.Role_ROLE_PRIMARY
		})
	})
}

func TestHandoverIsWithdrawnAfterOneWayCut(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.faults.hasChangedRoles = true
		hasOffered := false
		s.dropMessages(func(from, to *machine, _ wire.Message) bool {
			hasOffered = hasOffered || s.monitor.siteStates[east].Fence.GetCause() == wire.Fence_HANDOVER
			return hasOffered && from.settings.Site == east && to.settings.Site == west
		})
		s.startProcedure(east, newSwitchover())
		s.waitForCondition(p, "the offer", func() bool { return hasOffered })
		s.requireService(p, east)
	})
}

// A shard of west loses its only replica between the claim and its decision.
func TestStandbyReturnsHandoverThatItCannotUse(t *testing.T) {
	for _, isLinkCut := range []bool{false, true} {
		runArmedScript(t, fmt.Sprint("cut=", isLinkCut), siteShape{3, 1}, func(s *simulation, p *process) {
			hasClaimed := func() bool { return s.monitor.siteStates[west].Arbitration.GetProposal() != nil }
			heal := s.dropMessages(func(from, to *machine, _ wire.Message) bool {
				return hasClaimed() && from.settings.Site != west && to.settings.Site == west
			})
			s.startProcedure(east, newSwitchover())
			s.waitForCondition(p, "the claim", hasClaimed)
			s.findMachineByID(s.monitor.siteStates[west].ListLocalNodes()[0]).crash(true)
			p.sleep(700 * time.Millisecond)
			if heal(); isLinkCut {
				s.cutLocations(east, west)
			}
			s.waitForCondition(p, "the end of the fence", func() bool { return s.monitor.siteStates[east].Fence == nil })
			s.requireDecision(p, east, newSuspension())
			s.requireService(p, east)
		})
	}
}

// West learns of east's claim before it learns that the offer has ended.
func TestClaimOfOldPrimaryEndsItsHandoverOffer(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.faults.hasChangedRoles = true
		states := s.monitor.siteStates
		s.dropMessages(func(from, to *machine, message wire.Message) bool {
			heartbeat, _ := message.(*wire.CrossSiteHeartbeat)
			isOffer, hasClaim := heartbeat.GetSummary().GetFence().GetCause() == wire.Fence_HANDOVER, heartbeat.GetSummary().GetVote().GetProposal().GetParentTimeline() != 0
			isOtherSummary := heartbeat != nil && from.settings.Site == east && (isOffer && !hasClaim || len(heartbeat.Summary.Timelines) > 1)
			return isOtherSummary && to.settings.Site == west
		})
		s.startProcedure(east, newSwitchover())
		s.waitForCondition(p, "the offer", func() bool { return states[east].Fence.GetCause() == wire.Fence_HANDOVER })
		offerID := states[east].Fence.Id
		s.startProcedure(east, newPromotion())
		s.waitForCondition(p, "the claim", func() bool { return states[east].GetArbiterRecord().GetParentTimeline() != 0 })
		// A standby of 4ec7aff2 has no other evidence that the offer has ended.
		if record := states[east].GetArbiterRecord(); record.CancelledHandover != offerID {
			s.fail("arbiter's consent", "the claim {%v} does not withdraw the offer %d", record, offerID)
		}
		if p.sleep(timing.HandoverTimeout); states[west].Mode.Role != wire.Role_ROLE_STANDBY {
			s.fail("arbiter's consent", "west has taken a handover from a primary that has claimed a new timeline")
		}
		s.requireService(p, east)
	})
}

// West is lost while its claim is in flight, after east has fenced itself.
func TestPrimaryEndsPromotionOfLostStandby(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.requireDecision(p, east, newSuspension())
		hasClaimed := func() bool { return s.monitor.siteStates[west].Arbitration.GetProposal() != nil }
		s.dropMessages(func(from, to *machine, _ wire.Message) bool {
			return from.settings.Site == west && to.settings.Site != west && hasClaimed()
		})
		s.startProcedure(west, newPromotion())
		s.waitForCondition(p, "the claim and the fence", func() bool { return hasClaimed() && s.monitor.siteStates[east].Fence.GetDrained() })
		s.stopWholeSite(west)
		s.requireService(p, east)
	})
}

// The link fails from west to east, and west's shards stall until east has resumed. West still has the summary with the drained fence.
func TestEndedPromotionReliesOnNoFence(t *testing.T) {
	runArmedScript(t, "stalled", siteShape{3, 1}, func(s *simulation, p *process) {
		s.requireDecision(p, east, newSuspension())
		states, leader := s.monitor.siteStates, s.findControlLeader(west)
		s.dropMessages(func(from, to *machine, message wire.Message) bool {
			heartbeat, _ := message.(*wire.CrossSiteHeartbeat)
			hasResumed := heartbeat.GetSite() == east && heartbeat.Summary.Role == wire.Role_ROLE_PRIMARY && states[west].Remote.Fence != nil
			return isBetweenSites(from, to, message) && (hasResumed || from.settings.Site == west && states[east].Fence != nil)
		})
		heal := s.dropMessages(func(_, to *machine, message wire.Message) bool {
			_, isReport := message.(*wire.NodeReports)
			return isReport && to == leader && states[west].Mode.Role == wire.Role_ROLE_FENCED_STANDBY
		})
		s.startProcedure(west, newPromotion())
		s.waitForCondition(p, "the fence", func() bool { return states[east].Fence != nil })
		s.requireService(p, east)
		heal()
		if p.sleep(2 * time.Second); states[west].Mode.Role != wire.Role_ROLE_STANDBY {
			s.fail("P7 loss window", "west has continued {%v}, although east has ended the fence for it", states[west].SiteProcedure)
		}
	})
}

func TestRefusedCommandLeavesNoProposal(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * time.Second} {
		t.Run(fmt.Sprint("removal after ", delay), func(t *testing.T) {
			runArbiterScript(t, true, func(s *simulation, p *process) {
				s.requireDecision(p, east, newSuspension())
				record := s.monitor.siteStates[east].GetArbiterRecord()
				s.network.addRule(newRouteCut([][2]string{{east, west}}))
				p.sleep(delay)
				s.runExactRequest(p, s.listMachines(east)[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_WITNESS})
				s.requireUnchangedRecord(east, record)
				s.requireService(p, east)
			})
		})
		runArmedScript(t, fmt.Sprint("suspension after ", delay), siteShape{1, 1}, func(s *simulation, p *process) {
			record := s.monitor.siteStates[east].GetArbiterRecord()
			s.cutLocations(east, west)
			s.dropMessages(func(from, to *machine, _ wire.Message) bool { return from.isWitness() && to.settings.Site == east })
			p.sleep(delay)
			s.requireOverrideRefusal(p, east, newSuspension())
			s.requireUnchangedRecord(east, record)
			s.stopWholeSite(east)
			s.requireService(p, west)
		})
	}
}

func TestPromotionThatNobodyHearsIsRefused(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		record := s.monitor.siteStates[west].GetArbiterRecord()
		s.network.addRule(newRouteCut([][2]string{{west, east}, {west, witnessLocation}}))
		p.sleep(2 * timing.LinkTimeout)
		if procedure := s.runExactRequest(p, s.listMachines(west)[0], newPromotion()); procedure.GetState() != pb.Procedure_FAILED {
			s.fail("procedure", "the promotion is {%v}, expected a refusal", procedure)
		}
		s.requireUnchangedRecord(west, record)
	})
}

func TestAutoSuspensionOutlastsChangeOfWitnessBesideDeadNode(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		setAutoSuspendDelay(p, autoSuspendDelay, s.listBothSites()...)
		address := s.monitor.siteStates[east].Witness
		s.listMachines(east)[2].crash(true)
		s.requireDecision(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_WITNESS})
		if s.listMachines(east)[0].getStatus().Standby.AutoSuspensionEnabled {
			s.fail("status", "the status reports automatic suspension without a witness")
		}
		s.requireDecision(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_WITNESS, Witness: address})
		s.cutLinkPastLagLimit(p)
		s.requireLimitLifted(true, "with the link cut")
	})
}

func TestSplitVoteLeavesStandbyArmed(t *testing.T) {
	runArmedScript(t, "split vote", siteShape{3, 3}, func(s *simulation, p *process) {
		s.stopWholeSite(east)
		var failedTerm uint64
		// The vote requests of the first term are lost.
		s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			vote, _ := message.(*wire.Raft)
			if raftpb.MessageType(vote.GetType()) != raftpb.MsgVote || kv.ShardID(vote.Shard) != kv.ControlGroup {
				return false
			}
			failedTerm = cmp.Or(failedTerm, vote.Term)
			return vote.Term == failedTerm
		})
		s.findControlLeader(west).crash(true)
		s.waitForCondition(p, "the takeover", func() bool { return s.monitor.siteStates[west].Mode.Role == wire.Role_ROLE_PRIMARY })
		if failedTerm == 0 {
			s.fail("setup", "no election of the control group has failed")
		}
	})
}

// The primary enrolls the second process, which stops before it has learned of that.
func TestPrimaryEnrollsWitnessAfterUnenrolledProcess(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.stopWholeSite(west)
		s.requireDecision(p, east, newSuspension())
		getSession := func() uint64 { return s.monitor.siteStates[east].GetArbiterRecord().WitnessSession }
		firstSession := getSession()
		heal := s.dropMessages(func(_, to *machine, _ wire.Message) bool { return to.isWitness() && getSession() != firstSession })
		s.witness.stopInOrder(p)
		s.witness.start()
		s.waitForCondition(p, "the enrollment", func() bool { return getSession() != firstSession })
		s.witness.stopInOrder(p)
		heal()
		s.witness.start()
		p.sleep(s.getLeaseExpiryTime())
		s.requireService(p, east)
	})
}

func TestStatusReportsNoVoteOfEndedWitness(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.witness.crash(true)
		p.sleep(2 * s.scenario.linkLatency)
		for _, m := range s.listBothSites() {
			if status := m.instance.node.Agent.GetStatus().Witness; health.IsWitnessVoting(status) {
				s.fail("witness status", "node %d reports {%v} after its connection has closed", m.settings.ID, status)
			}
		}
	})
}
