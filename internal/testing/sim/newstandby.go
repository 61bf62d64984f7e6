package sim

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// findRecordedRemoteInstance returns the instance that the record of state names beside the site's own, or zero.
func findRecordedRemoteInstance(state *wire.SiteState) uint64 {
	switch record := state.GetArbiterRecord(); state.GetInstanceId() {
	case record.GetPrimaryInstanceId():
		return record.GetStandbyInstanceId()
	case record.GetStandbyInstanceId():
		return record.GetPrimaryInstanceId()
	default:
		return 0
	}
}

// isRemoteArbiterRunning reports whether a node of the other site runs, apart from those of a standby that the record of site does not name.
func (s *simulation) isRemoteArbiterRunning(site string) bool {
	recordedID := findRecordedRemoteInstance(s.monitor.siteStates[site])
	return slices.ContainsFunc(s.machines, func(m *machine) bool {
		state := s.monitor.nodeStates[m.settings.ID]
		isNewStandby := recordedID != 0 && state.GetInstanceId() != 0 && state.InstanceId != recordedID && state.Mode.Role.IsStandby()
		return m.settings.Site == getOtherSite(site) && m.instance != nil && !isNewStandby
	})
}

func hasUnrecordedStandby(state *wire.SiteState) bool {
	recordedID, attachedID := findRecordedRemoteInstance(state), state.Attachment.GetInstanceId()
	return recordedID != 0 && attachedID != 0 && attachedID != recordedID && state.Mode.Role == wire.Role_ROLE_PRIMARY
}

// maybeAdmitNewStandby starts an operator who follows the advice of `status` for a standby that has lost all of its disks.
// The override is always true, so it suspends no check, and a primary that distrusts its real standby fails the run.
func (s *simulation) maybeAdmitNewStandby(state *wire.SiteState) {
	monitor, site := &s.monitor.arbitration, state.Site
	if monitor.isAdmissionBlocked || !hasUnrecordedStandby(state) {
		return
	}
	monitor.isAdmissionBlocked = true
	s.startProcess(func(p *process) {
		isAdvised := func(m *machine) bool {
			return m.instance != nil && m.instance.node.Agent.GetStatus().GetStandby().GetLacksVote()
		}
		hasSuspended := false
		for p.sleep(time.Second); s.monitor.siteStates[site].Mode.Role == wire.Role_ROLE_PRIMARY; p.sleep(time.Second) {
			state := s.monitor.siteStates[site]
			if hasSuspended && state.LimitState == wire.LimitState_LIMIT_SUSPENDED && !hasUnrecordedStandby(state) {
				s.startProcedure(site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY})
			} else if !hasUnrecordedStandby(state) {
				break
			} else if slices.ContainsFunc(s.listMachines(site), isAdvised) && s.isRemoteStopped(site) {
				hasSuspended = true
				s.suspendWithTrueOverride(site)
			}
		}
		monitor.isAdmissionBlocked = false
	})
}

// suspendWithTrueOverride stops any witness first. Its next process has no vote, so it may start at once.
func (s *simulation) suspendWithTrueOverride(site string) {
	if s.witness != nil && s.witness.instance != nil {
		s.witness.crash(true)
		defer s.witness.start()
	}
	s.counts["override for a new standby"]++
	s.startProcedure(site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true})
}
