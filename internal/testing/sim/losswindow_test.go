package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const suspendKind = pb.ProcedureKind_SUSPEND_STANDBY

// checkWindowScript runs script without clients, on a deployment whose standby has shape.
func checkWindowScript(shape siteShape, script func(*simulation, *process)) error {
	return checkScriptAlone(Options{standbyShapes: []siteShape{shape}}, script)
}

func (s *simulation) requireSuccess(p *process, m *machine, request *pb.ProcedureRequest) *pb.Procedure {
	procedure := s.runRequest(p, m, request)
	if procedure.GetState() != pb.Procedure_SUCCEEDED {
		s.fail("procedure", "{%v} on node %d ended as {%v}", request, m.settings.ID, procedure)
	}
	return procedure
}

// requireAnnouncementRefusal returns the ID with which east refuses request.
func (s *simulation) requireAnnouncementRefusal(p *process, request *pb.ProcedureRequest) uint64 {
	procedure := s.runRequest(p, s.machines[0], request)
	if procedure.GetAnnouncementId() == 0 || !s.monitor.siteStates[east].IsLimitEnforced() {
		s.fail("P7 loss window", "{%v} ended as {%v}, although the other site cannot know of it", request, procedure)
	}
	return procedure.AnnouncementId
}

func (s *simulation) promoteWest(p *process) *pb.LossWindow {
	s.faults.hasChangedRoles = true
	return s.requireSuccess(p, s.listMachines(west)[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: true}).LossWindow
}

// promoteWestWithOverride requires that west refuses its promotion without the override.
func (s *simulation) promoteWestWithOverride(p *process) *pb.LossWindow {
	s.requireOverrideRefusal(p, west, newPromotion())
	return s.requireDecision(p, west, addOverride(newPromotion())).LossWindow
}

func (s *simulation) requireBound(window *pb.LossWindow, expected pb.LossWindow_Bound) {
	if window.Bound != expected {
		s.fail("P7 loss window", "the window is {%v}, expected the bound %v", window, expected)
	}
}

// commitInEast returns the wall time in Unix milliseconds at which it sent a commit that east has acknowledged.
func (s *simulation) commitInEast(p *process) int64 {
	sendUnixMs := wallClockStart.Add(s.getClock()).UnixMilli()
	if !s.tryPut(p, s.machines[0], formatKey(paddingPrefix, 0)) {
		s.fail("progress", "east acknowledges no commit")
	}
	return sendUnixMs
}

func (s *simulation) requireInWindow(window *pb.LossWindow, sendUnixMs int64) {
	if window.Bound != pb.LossWindow_OPEN_ENDED && sendUnixMs > window.EndUnixMs {
		s.fail("P7 loss window", "a lost commit is outside the window with the bound %v", window.Bound)
	}
}

// newSuspensionRecord returns the request by which the command asks west for its vote.
func (s *simulation) newSuspensionRecord() *pb.ProcedureRequest {
	return &pb.ProcedureRequest{Kind: pb.ProcedureKind_RECORD_SUSPENSION, SuspendingInstanceId: s.monitor.siteStates[east].InstanceId}
}

// newRelayedSuspension returns the request that follows that vote.
func (s *simulation) newRelayedSuspension(announcementID uint64) *pb.ProcedureRequest {
	return &pb.ProcedureRequest{Kind: suspendKind, RecordedAnnouncementId: announcementID, ExpectedInstanceId: s.monitor.siteStates[west].InstanceId}
}

func TestSuspensionWithoutLinkNeedsRecordInStandby(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkWindowScript(siteShape{3, 3}, func(s *simulation, p *process) {
		s.cutLinkPastLagLimit(p)
		id := s.requireAnnouncementRefusal(p, &pb.ProcedureRequest{Kind: suspendKind})
		s.requireAnnouncementRefusal(p, s.newRelayedSuspension(id+1))
		s.requireProcedure(p, s.listMachines(west)[1], pb.ProcedureKind_RECORD_SUSPENSION)
		// The command of 4ec7aff2 does not say which instance has voted.
		s.requireAnnouncementRefusal(p, &pb.ProcedureRequest{Kind: suspendKind, RecordedAnnouncementId: id})
		s.requireSuccess(p, s.machines[0], s.newRelayedSuspension(id))
		sendUnixMs := s.commitInEast(p)
		s.requireInWindow(s.promoteWestWithOverride(p), sendUnixMs)
		if record := s.runProcedure(p, s.listMachines(west)[0], pb.ProcedureKind_RECORD_SUSPENSION); record.GetState() != pb.Procedure_FAILED {
			s.fail("P7 loss window", "a site that has reported its window answers a record with {%v}", record)
		}
	}))
}

// The link fails as soon as the suspension has succeeded, so only the announcement has reached the standby.
func TestSuspensionOverLinkOpensWindowFirst(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, deploymentVersion version.Deployment) {
		options := Options{initialBinaryVersion: deploymentVersion, standbyShapes: []siteShape{{1, 1}}}
		require.NoError(t, checkScriptAlone(options, func(s *simulation, p *process) {
			s.dropMessages(func(from, to *machine, message wire.Message) bool {
				return isBetweenSites(from, to, message) && !s.monitor.siteStates[east].IsLimitEnforced()
			})
			s.requireProcedure(p, s.machines[0], suspendKind)
			s.cutLinkPastLagLimit(p)
			sendUnixMs := s.commitInEast(p)
			s.requireInWindow(s.promoteWest(p), sendUnixMs)
		}))
	})
}

func TestWindowIsBoundedAgainAfterAbandonedSuspension(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkWindowScript(siteShape{1, 1}, func(s *simulation, p *process) {
		healLink := s.dropMessages(isBetweenSites)
		id := s.requireAnnouncementRefusal(p, &pb.ProcedureRequest{Kind: suspendKind})
		s.requireProcedure(p, s.listMachines(west)[0], pb.ProcedureKind_RECORD_SUSPENSION)
		healLink()
		p.sleep(timing.AnnouncementTimeout + 2*time.Second)
		s.cutLinkPastLagLimit(p)
		s.requireAnnouncementRefusal(p, s.newRelayedSuspension(id))
		s.requireBound(s.promoteWest(p), pb.LossWindow_LAG_LIMIT)
	}))
}

// The standby is down during the override, or its disks are restored to before the record.
func TestStandbyThatStartedDuringSilenceReportsOpenEnd(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		require.NoError(t, checkWindowScript(siteShape{1, 1}, func(s *simulation, p *process) {
			m := s.listMachines(west)[0]
			backup := m.disk.clone()
			if isRestored {
				s.requireProcedure(p, s.machines[0], suspendKind)
			}
			m.crash(true)
			s.cutLinkPastLagLimit(p)
			s.requireSuccess(p, s.machines[0], &pb.ProcedureRequest{Kind: suspendKind, AllowUnreportedLoss: true})
			if isRestored {
				s.faults.hasUndetectableStandbyRevert = true
				diskLoss{m, diskRolledBack, backup}.replaceDisk()
			}
			m.start()
			p.sleep(s.scenario.deployment.LagLimit.Duration + 3*time.Second)
			sendUnixMs := s.commitInEast(p)
			s.requireInWindow(s.promoteWest(p), sendUnixMs)
		}))
	}
}

func TestPausedStandbyReportsOpenEnd(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkWindowScript(siteShape{1, 1}, func(s *simulation, p *process) {
		s.cutLinkPastLagLimit(p)
		s.skipped += timing.LeadershipGapTimeout
		s.requireBound(s.promoteWestWithOverride(p), pb.LossWindow_OPEN_ENDED)
	}))
}

func TestWindowStaysBoundedIfStandbyLosesItsControlLeader(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkWindowScript(siteShape{3, 3}, func(s *simulation, p *process) {
		s.cutLinkPastLagLimit(p)
		leader := s.machines[s.listMachines(west)[0].getStatus().ControlLeader-1]
		leader.crash(true)
		p.sleep(2 * time.Second)
		leader.start()
		p.sleep(5 * time.Second)
		s.requireBound(s.promoteWest(p), pb.LossWindow_LAG_LIMIT)
	}))
}

// The restored standby hears the primary's heartbeats, and receives no commit.
func TestWindowOfRestoredStandbyIgnoresItsSlowClock(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkWindowScript(siteShape{1, 1}, func(s *simulation, p *process) {
		m := s.listMachines(west)[0]
		backup := m.disk.clone()
		p.sleep(s.scenario.deployment.LagLimit.Duration + 2*time.Second)
		sendUnixMs := s.commitInEast(p)
		m.crash(true)
		s.dropMessages(func(from, to *machine, message wire.Message) bool {
			_, isHeartbeat := message.(*wire.CrossSiteHeartbeat)
			return isBetweenSites(from, to, message) && !isHeartbeat
		})
		// A restart makes the primary forget the confirmed cut, with which the standby would refuse its promotion.
		s.faults.hasUndetectableStandbyRevert = true
		primaryMachines := s.listMachines(east)
		for _, m := range primaryMachines {
			m.crash(true)
		}
		p.sleep(pollInterval)
		startFromBackups(primaryMachines, diskRolledBack, s.copyDisks(p, primaryMachines, false))
		diskLoss{m, diskRolledBack, backup}.replaceDisk()
		s.shiftWallClocks(west, -time.Hour)
		m.start()
		p.sleep(3 * time.Second)
		s.cutLinkPastLagLimit(p)
		window := s.promoteWest(p)
		s.requireBound(window, pb.LossWindow_LAG_LIMIT)
		s.requireInWindow(window, sendUnixMs)
	}))
}

// One node of a two-node standby misses the updates of its control leader, which keeps its majority.
func TestRecordWithoutControlLeaderEndsItsLeadership(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkWindowScript(siteShape{2, 1}, func(s *simulation, p *process) {
		leader, follower := s.listMachines(west)[0], s.listMachines(west)[1]
		if leader.getStatus().ControlLeader != uint32(leader.settings.ID) {
			leader, follower = follower, leader
		}
		s.cutLinkPastLagLimit(p)
		id := s.requireAnnouncementRefusal(p, &pb.ProcedureRequest{Kind: suspendKind})
		heal := s.dropMessages(func(_, to *machine, message wire.Message) bool {
			_, isUpdate := message.(*wire.SiteUpdate)
			return isUpdate && to == follower
		})
		p.sleep(2 * timing.ControlLeaderTimeout)
		if record := s.requireSuccess(p, follower, s.newSuspensionRecord()); len(record.ControlVoters) != 2 {
			s.fail("procedure", "the record is {%v}, expected one by a node without a leader", record)
		}
		heal()
		s.requireSuccess(p, s.machines[0], s.newRelayedSuspension(id))
		sendUnixMs := s.commitInEast(p)
		p.sleep(3 * time.Second)
		s.requireInWindow(s.promoteWestWithOverride(p), sendUnixMs)
	}))
}

// checkSecondPromotion promotes west, and then the fenced east while the link is cut. East then commits if it can.
func checkSecondPromotion(usesOverride bool) error {
	return checkWindowScript(siteShape{1, 1}, func(s *simulation, p *process) {
		window := s.promoteWest(p)
		s.dropMessages(isBetweenSites)
		p.sleep(5 * time.Second)
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: usesOverride}
		if !s.runRequest(p, s.machines[0], request).GetNeedsOverride() {
			s.requireInWindow(window, s.commitInEast(p))
		} else if s.tryPut(p, s.machines[0], formatKey(paddingPrefix, 0)) {
			s.fail("P7 loss window", "east commits after its promotion was refused")
		}
	})
}

func TestFirstLossWindowCoversCommitsOfSitePromotedSecond(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSecondPromotion(false))
}

func TestRejoinReportsWindowOfAbandonedTimeline(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkWindowScript(siteShape{1, 1}, func(s *simulation, p *process) {
		s.promoteWest(p)
		healLink := s.dropMessages(isBetweenSites)
		p.sleep(5 * time.Second)
		s.requireSuccess(p, s.machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true})
		sendUnixMs := s.commitInEast(p)
		healLink()
		p.sleep(3 * time.Second)
		window := s.requireSuccess(p, s.machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN}).LossWindow
		if window.GetBound() != pb.LossWindow_OPEN_ENDED || window.StartUnixMs == 0 || window.StartUnixMs > sendUnixMs {
			s.fail("P7 loss window", "the rejoin reports {%v} for a commit that was sent at %d", window, sendUnixMs)
		}
	}))
}

// The override has no effect while the witness answers, whichever site asks it first.
func TestLossWindowCoversCommitsAfterOverride(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.cutLinkPastLagLimit(p)
		s.requireDecision(p, east, addOverride(newSuspension()))
		sendUnixMs := s.commitInEast(p)
		s.requireInWindow(s.requireDecision(p, west, newPromotion()).LossWindow, sendUnixMs)
		s.requireNoService(p, east)
	})
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.cutLinkPastLagLimit(p)
		s.requireBound(s.requireDecision(p, west, newPromotion()).LossWindow, pb.LossWindow_LAG_LIMIT)
		s.runExactRequest(p, s.machines[0], addOverride(newSuspension()))
		s.requireNoService(p, east)
	})
	// Without a witness, the standby that was stopped during the override cannot decide its promotion alone.
	runArbiterScript(t, false, func(s *simulation, p *process) {
		restartWest := s.stopWholeSite(west)
		s.dropMessages(isVoteOrGrant)
		s.requireDecision(p, east, addOverride(newSuspension()))
		restartWest()
		p.sleep(s.getLeaseExpiryTime())
		sendUnixMs := s.commitInEast(p)
		s.requireOverrideRefusal(p, west, newPromotion())
		s.stopWholeSite(east)
		s.requireInWindow(s.requireDecision(p, west, addOverride(newPromotion())).LossWindow, sendUnixMs)
	})
}
