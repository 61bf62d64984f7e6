package sim

import (
	"slices"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// restoreWatchSeconds exceeds the time from the last fault to the advice for a restored primary.
const restoreWatchSeconds = 15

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
		isNewStandby := recordedID != 0 && state.GetInstanceId() != 0 && state.InstanceId != recordedID && state.Mode.Role.IsStandby() &&
			s.followsLostControlDisks(m.settings.Site, state.InstanceId)
		return m.settings.Site == getOtherSite(site) && m.instance != nil && !isNewStandby
	})
}

func hasUnrecordedStandby(state *wire.SiteState) bool {
	recordedID, attachedID := findRecordedRemoteInstance(state), state.Attachment.GetInstanceId()
	return recordedID != 0 && attachedID != 0 && attachedID != recordedID && state.Mode.Role == wire.Role_ROLE_PRIMARY
}

// maybeAdmitNewStandby starts an operator who follows the advice of `status` for a site that has lost its vote, if the manual requires the override.
// Any other stop fails a check of progress.
func (s *simulation) maybeAdmitNewStandby(state *wire.SiteState) {
	monitor, site := &s.monitor.arbitration, state.Site
	lacksVote := func(state *wire.SiteState) bool {
		return hasUnrecordedStandby(state) || state.GetMode().GetRole() == wire.Role_ROLE_PRIMARY && (state.HasCopiedVote || s.isRestoreOverrideAdvised(site))
	}
	if monitor.isAdmissionBlocked || !lacksVote(state) {
		return
	}
	monitor.isAdmissionBlocked = true
	s.startProcess(func(p *process) {
		hasSuspended := false
		for p.sleep(time.Second); s.monitor.siteStates[site].Mode.Role == wire.Role_ROLE_PRIMARY; p.sleep(time.Second) {
			state := s.monitor.siteStates[site]
			if hasSuspended && state.LimitState == wire.LimitState_LIMIT_SUSPENDED && !lacksVote(state) {
				s.startProcedure(site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY})
			} else if !lacksVote(state) {
				break
			} else if s.maybeOverrideLostVote(state) {
				hasSuspended = true
			}
		}
		monitor.isAdmissionBlocked = false
	})
}

// watchRestoredPrimaries covers a restored primary that awaits the override without publishing a new state.
func (s *simulation) watchRestoredPrimaries() {
	for _, site := range []string{east, west} {
		if s.hasLostMostControlDisks(site) {
			s.startProcess(func(p *process) {
				for range restoreWatchSeconds {
					p.sleep(time.Second)
					s.maybeAdmitNewStandby(s.monitor.siteStates[site])
				}
			})
		}
	}
}

func (s *simulation) isAdvised(site string, advises func(*pb.SiteStatus) bool) bool {
	return slices.ContainsFunc(s.listMachines(site), func(m *machine) bool { return m.instance != nil && advises(m.instance.node.Agent.GetStatus()) })
}

func (s *simulation) isRestoreOverrideAdvised(site string) bool {
	return s.hasLostMostControlDisks(site) && s.isAdvised(site, func(status *pb.SiteStatus) bool {
		return strings.Contains(status.FenceReason, wire.FormatOverrideCommand("standby suspend"))
	})
}

// maybeOverrideLostVote reports whether it has requested a suspension of the primary with state.
func (s *simulation) maybeOverrideLostVote(state *wire.SiteState) bool {
	site := state.Site
	switch {
	case s.faults.healTime != 0 && s.needsOverrideForRestoredPrimary(state) && s.isRestoreOverrideAdvised(site):
		// Every arbiter answers.
		s.counts["override for a restored primary"]++
	case !hasUnrecordedStandby(state) || !s.isAdvised(site, func(status *pb.SiteStatus) bool { return status.GetStandby().GetLacksVote() }):
		return false
	case !s.followsLostControlDisks(getOtherSite(site), state.Attachment.InstanceId):
		s.fail("needless override", "site %s gives its standby no vote, although most of its control nodes have their disks", site)
	case s.mayWitnessVote(state) || !s.isRemoteStopped(site):
		return false
	default:
		s.counts["override for a new standby"]++
		if s.witness != nil && s.witness.instance != nil {
			// The next process has no vote either, so it may start at once.
			s.witness.crash(true)
			defer s.witness.start()
		}
	}
	// The statement is true, so the override suspends no check.
	falseOverrideSites := s.monitor.arbitration.falseOverrideSites
	s.startProcedure(site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true})
	s.monitor.arbitration.falseOverrideSites = falseOverrideSites
	return true
}
