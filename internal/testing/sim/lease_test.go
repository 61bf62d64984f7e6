package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

var leaseShapes = []siteShape{{1, 1}, {2, 1}, {3, 3}}

// callOnce returns nil if m does not answer in time.
func (s *simulation) callOnce(p *process, m *machine, request *pb.Request) *pb.Response {
	return awaitResult(p, 2*timing.GatewayCallTimeout, func(complete func(*pb.Response)) { s.submit(m, request, complete) })
}

func newFreshRead() *pb.Request {
	return &pb.Request{Get: &pb.GetRequest{Keys: [][]byte{[]byte("absent")}, ReadPoint: &pb.ReadPoint{}}}
}

// startReaders keeps reading each machine of site, directly too, and returns the number of reads that have failed.
func (s *simulation) startReaders(site string) (getFailureCount func() int) {
	failureCount, isStopped := 0, false
	for _, m := range s.listMachines(site) {
		var read func()
		read = func() {
			request := newFreshRead()
			request.Get.Direct = s.drawChance(0.5)
			request.Get.BindToLeader = request.Get.Direct
			s.submit(m, request, func(response *pb.Response) {
				if !request.Get.Direct && response.GetGet() == nil {
					failureCount++
				}
			})
			if !isStopped {
				s.schedule(20*time.Millisecond, read)
			}
		}
		read()
	}
	return func() int {
		isStopped = true
		return failureCount
	}
}

// promoteAndWrite promotes west, and returns once it has acknowledged a write.
func (s *simulation) promoteAndWrite(p *process) {
	s.faults.hasChangedRoles = true
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: true}
	old := s.monitor.timelines[s.monitor.siteStates[east].Mode.Timeline]
	if procedure := s.runRequest(p, s.listMachines(west)[0], request); procedure.GetState() != pb.Procedure_SUCCEEDED {
		s.fail("procedure", "the promotion ended as {%v}", procedure)
	}
	s.waitForCondition(p, "a write on the new primary", func() bool { return old.isReplaced })
}

func (s *simulation) waitForCondition(p *process, name string, holds func() bool) {
	for deadline := s.now + recoveryTimeout; !holds(); p.sleep(time.Millisecond) {
		if s.now > deadline {
			s.fail("setup", "timeout of %v expired before %s", recoveryTimeout, name)
		}
	}
}

// startWriter sends writes to west only, so that its first commit follows the end of its wait closely.
func (s *simulation) startWriter() (stop func()) {
	isStopped := false
	c := &client{sim: s}
	c.process = s.startProcess(func(p *process) {
		for ; !isStopped; p.sleep(10 * time.Millisecond) {
			if c.primarySite = west; s.monitor.siteStates[west].Mode.Role == wire.Role_ROLE_PRIMARY && s.monitor.siteStates[west].LeaseWaitMs == 0 {
				c.updateFlag()
			}
		}
	})
	return func() { isStopped = true }
}

// failOverUnderReads promotes west while east is being read. checkReadLease checks the answers.
func (s *simulation) failOverUnderReads(p *process) {
	defer s.startWriter()()
	defer s.startReaders(east)()
	s.promoteAndWrite(p)
	p.sleep(time.Second)
}

// restartWithSettings restarts machines one at a time.
func restartWithSettings(p *process, machines []*machine, change func(*startSettings)) {
	for _, m := range machines {
		change(&m.startSettings)
		m.crash(true)
		m.start()
		p.sleep(time.Second)
	}
	p.sleep(3 * time.Second)
}

func (s *simulation) listBothSites() []*machine {
	return append(s.listMachines(east), s.listMachines(west)...)
}

func TestCutOffPrimaryServesNoStaleRead(t *testing.T) {
	for _, shape := range leaseShapes {
		runOnDeployments(t, 2, shape, func(s *simulation, p *process) {
			defer s.dropMessages(isBetweenSites)()
			s.failOverUnderReads(p)
		})
	}
}

// The standby hears the primary's requests for a lease and for nothing else, and the primary gets only the grants.
func TestPromotionEndsLeaseThatStillReachesPrimary(t *testing.T) {
	for _, shape := range leaseShapes {
		runOnDeployments(t, 1, shape, func(s *simulation, p *process) {
			defer s.dropMessages(func(from, to *machine, message wire.Message) bool {
				_, isRequest := message.(*wire.LeaseRequest)
				_, isGrant := message.(*wire.LeaseGrant)
				return isBetweenSites(from, to, message) && !isRequest && !isGrant
			})()
			p.sleep(s.scenario.deployment.LagLimit.Duration + time.Second)
			s.failOverUnderReads(p)
		})
	}
}

// Only the second node of the standby reaches the primary, and the first one leads its control group.
func TestPromotionWaitsForLeaseOfAnotherNode(t *testing.T) {
	runOnDeployments(t, 3, siteShape{2, 1}, func(s *simulation, p *process) {
		leader := s.findControlLeader(west)
		defer s.dropMessages(func(from, to *machine, message wire.Message) bool {
			_, isRequest := message.(*wire.LeaseRequest)
			_, isGrant := message.(*wire.LeaseGrant)
			return isBetweenSites(from, to, message) && (!isRequest && !isGrant || to == leader)
		})()
		p.sleep(s.scenario.deployment.LagLimit.Duration + time.Second)
		s.failOverUnderReads(p)
	})
}

func (m *machine) isControlLeader() bool {
	return m.instance != nil && m.instance.node.Agent.GetStatus().ControlLeader == uint32(m.settings.ID)
}

func (s *simulation) findControlLeader(site string) *machine {
	for _, m := range s.listMachines(site) {
		if m.isControlLeader() {
			return m
		}
	}
	s.fail("setup", "site %s has no control leader", site)
	return nil
}

// The standby's control leader is cut off from its site and not from the primary.
func TestDeposedLeaderOfStandbyGrantsNoLease(t *testing.T) {
	runOnDeployments(t, 2, siteShape{3, 3}, func(s *simulation, p *process) {
		leader := s.findControlLeader(west)
		defer s.dropMessages(func(from, to *machine, _ wire.Message) bool {
			isOnPrimarySide := func(m *machine) bool { return m == leader || m.settings.Site == east }
			return isOnPrimarySide(from) != isOnPrimarySide(to)
		})()
		p.sleep(timing.NodeFailureTimeout + time.Second)
		defer s.startWriter()()
		defer s.startReaders(east)()
		old := s.monitor.timelineOrder[0]
		for _, m := range s.listMachines(west) {
			if m != leader {
				s.requireProcedure(p, m, pb.ProcedureKind_PROMOTE)
			}
		}
		s.waitForCondition(p, "a write on the new primary", func() bool { return old.isReplaced })
		p.sleep(time.Second)
	})
}

func TestRestartOfPromotedSiteKeepsLeaseWait(t *testing.T) {
	runOnDeployments(t, 2, siteShape{1, 1}, func(s *simulation, p *process) {
		defer s.dropMessages(isBetweenSites)()
		defer s.startWriter()()
		defer s.startReaders(east)()
		s.faults.hasChangedRoles = true
		s.startProcedure(west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: true})
		s.waitForCondition(p, "the wait for the lease", func() bool { return s.monitor.siteStates[west].LeaseWaitMs != 0 })
		m := s.listMachines(west)[0]
		m.crash(true)
		m.start()
		s.requireSuccess(p, m, &pb.ProcedureRequest{Kind: suspendKind, AllowUnreportedLoss: true})
		s.waitForCondition(p, "a write on the new primary", func() bool { return s.monitor.timelineOrder[0].isReplaced })
		p.sleep(time.Second)
	})
}

// The standby's nodes get a lower lag_limit during the outage, of which the primary knows nothing.
func TestPromotionWaitsForLimitOfPrimary(t *testing.T) {
	runOnDeployments(t, 2, siteShape{1, 1}, func(s *simulation, p *process) {
		restartWithSettings(p, s.listBothSites(), func(settings *startSettings) { settings.lagLimit = 15 * time.Second })
		defer s.dropMessages(isBetweenSites)()
		restartWithSettings(p, s.listMachines(west), func(settings *startSettings) { settings.lagLimit = time.Second })
		s.failOverUnderReads(p)
	})
}

// A node has seen the limit lifted, and then gets no state until after the promotion.
func TestNodeThatMissedReturnOfLimitServesNoStaleRead(t *testing.T) {
	runOnDeployments(t, 16, siteShape{1, 1}, func(s *simulation, p *process) {
		leader := s.findControlLeader(east)
		s.runRequest(p, leader, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY})
		p.sleep(time.Second)
		defer s.dropMessages(func(_, to *machine, message wire.Message) bool {
			update, _ := message.(*wire.SiteUpdate)
			return to.settings.Site == east && update.GetState() != nil && to == s.findOutdatedNode(leader)
		})()
		defer s.dropMessages(func(from, to *machine, message wire.Message) bool {
			// The shards keep their messages, because the limit returns only if the cut advances (D2).
			raft, _ := message.(*wire.Raft)
			return to == s.findOutdatedNode(leader) && from != to && raft.GetShard() == uint32(kv.ControlGroup)
		})()
		s.runRequest(p, leader, &pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY})
		s.waitForCondition(p, "the return of the limit", func() bool { return s.monitor.siteStates[east].RequiresReadLease() })
		if s.findOutdatedNode(leader).instance.gatewayState.RequiresReadLease() {
			s.fail("setup", "the node has learned that the limit is in force")
		}
		defer s.dropMessages(isBetweenSites)()
		s.failOverUnderReads(p)
	})
}

// findOutdatedNode returns a machine of east other than leader.
func (s *simulation) findOutdatedNode(leader *machine) *machine {
	machines := s.listMachines(east)
	if last := machines[len(machines)-1]; last != leader {
		return last
	}
	return machines[0]
}

func TestReadsOutlastFaultsOfStandby(t *testing.T) {
	for name, test := range map[string]struct {
		shape  siteShape
		inject func(s *simulation, p *process) (heal func())
	}{
		"dead leader of two nodes":   {siteShape{2, 1}, killStandbyLeader},
		"dead leader of three nodes": {siteShape{3, 3}, killStandbyLeader},
		"stalled streams":            {siteShape{1, 1}, func(s *simulation, _ *process) func() { return s.dropMessages(isChangeBatch) }},
		"restart": {siteShape{1, 1}, func(s *simulation, p *process) func() {
			restartWithSettings(p, s.listMachines(west), func(*startSettings) {})
			return func() {}
		}},
		"empty disk": {siteShape{2, 1}, func(s *simulation, _ *process) func() {
			s.wipeDisks(s.listMachines(west)[0])
			return func() {}
		}},
		"suspension": {siteShape{1, 1}, func(s *simulation, p *process) func() {
			s.runRequest(p, s.listMachines(east)[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY})
			return s.dropMessages(isBetweenSites)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnDeployments(t, 2, test.shape, func(s *simulation, p *process) {
				getFailureCount := s.startReaders(east)
				defer test.inject(s, p)()
				p.sleep(s.scenario.deployment.LagLimit.Duration + 2*timing.LeaseWaitTimeout)
				if count := getFailureCount(); count > 0 {
					s.fail("availability", "%d reads of the primary have failed", count)
				}
			})
		})
	}
}

func killStandbyLeader(s *simulation, _ *process) (heal func()) {
	m := s.findControlLeader(west)
	m.crash(true)
	return m.start
}

func TestIsolatedPrimaryWithLiftedLimitServesNoStaleRead(t *testing.T) {
	runWitnessScript(t, siteShape{1, 1}, func(s *simulation, p *process) {
		s.requireDecision(p, east, newSuspension())
		defer s.isolateSite(east)()
		s.failOverUnderReads(p)
		s.requireNoService(p, east)
	})
	runArbiterScript(t, false, func(s *simulation, p *process) {
		s.requireDecision(p, east, newSuspension())
		s.isolateSite(east)
		s.requireOverrideRefusal(p, west, newPromotion())
		s.requireService(p, east)
	})
}

// The old primary hears of no takeover, so it stays fenced and does not become the standby.
func TestNewPrimaryOfSwitchoverGetsLeaseFromFencedSite(t *testing.T) {
	runOnDeployments(t, 2, siteShape{3, 3}, func(s *simulation, p *process) {
		s.faults.hasChangedRoles = true
		s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true})
		s.waitForCondition(p, "the handover", func() bool { return s.monitor.siteStates[west].Mode.Role == wire.Role_ROLE_FENCED_STANDBY })
		defer s.dropMessages(func(from, to *machine, message wire.Message) bool {
			_, isHeartbeat := message.(*wire.CrossSiteHeartbeat)
			return isHeartbeat && to.settings.Site == east
		})()
		m := s.listMachines(west)[0]
		s.waitForCondition(p, "the takeover", func() bool { return m.instance.gatewayState.Mode.Role == wire.Role_ROLE_PRIMARY })
		for startTime := s.now; s.callOnce(p, m, newFreshRead()).GetGet() == nil; p.sleep(10 * time.Millisecond) {
			if s.now-startTime > time.Second {
				s.fail("availability", "the new primary has served no read for %v", s.now-startTime)
			}
		}
		if role := s.monitor.siteStates[east].Mode.Role; role != wire.Role_ROLE_FENCED_PRIMARY {
			s.fail("setup", "the old primary has the role %v", role)
		}
	})
}

// The link fails after the new primary of a switchover has its lease, and the operator promotes the old one.
func TestPromotionAfterHandoverWaitsForLease(t *testing.T) {
	runOnDeployments(t, 2, siteShape{3, 3}, func(s *simulation, p *process) {
		s.faults.hasChangedRoles, s.faults.mayExceedLagLimit = true, true
		s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true})
		s.waitForCondition(p, "the handover", func() bool { return s.monitor.siteStates[west].Mode.Role == wire.Role_ROLE_FENCED_STANDBY })
		defer s.dropMessages(func(from, to *machine, message wire.Message) bool {
			_, isGrant := message.(*wire.LeaseGrant)
			_, isRequest := message.(*wire.LeaseRequest)
			return isBetweenSites(from, to, message) && !isGrant && !isRequest
		})()
		p.sleep(s.scenario.deployment.LagLimit.Duration + 2*time.Second)
		m := s.listMachines(west)[0]
		if response := s.callOnce(p, m, newFreshRead()); response.GetGet() == nil {
			s.fail("setup", "the new primary has answered {%v}", response)
		}
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true}
		if procedure := s.runRequest(p, s.listMachines(east)[0], request); procedure.GetState() != pb.Procedure_SUCCEEDED {
			s.fail("procedure", "the promotion ended as {%v}", procedure)
		}
		if response := s.callOnce(p, m, newFreshRead()); response.GetGet() != nil {
			s.fail("P4 stale read", "the other site answered {%v} after the promotion had finished", response)
		}
	})
}

// A drained fence ends the new primary's wait while a paused node's lease is valid. That node then receives only epochs.
func TestNodeThatMissedFenceServesNoStaleRead(t *testing.T) {
	for index := range 3 {
		runOnDeployments(t, 2, siteShape{3, 3}, func(s *simulation, p *process) {
			m := s.listMachines(east)[index]
			defer s.dropMessages(func(from, to *machine, message wire.Message) bool {
				_, isEpoch := message.(*wire.EpochResponse)
				return to == m && from != m && !isEpoch
			})()
			resume := s.startAbsenceOfKind(m, "paused")
			defer s.startWriter()()
			s.promoteAndWrite(p)
			s.submit(m, &pb.Request{Begin: &pb.BeginRequest{}}, func(*pb.Response) {})
			defer s.startReaders(east)()
			resume()
			p.sleep(time.Second)
		})
	}
}
