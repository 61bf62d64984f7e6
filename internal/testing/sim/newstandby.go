package sim

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// hasNewRemoteInstance reports whether the record of state names the site, but not its attached instance.
func hasNewRemoteInstance(state *wire.SiteState) bool {
	return state.GetArbiterRecord() != nil && arbiter.NamesInstance(state.GetArbiterRecord(), state.InstanceId) && !arbiter.AreSitesArbiters(state)
}

// maybeAdmitNewStandby starts an operator who follows the advice of `status` for a standby that has lost all of its disks.
func (s *simulation) maybeAdmitNewStandby(state *wire.SiteState) {
	monitor, site := &s.monitor.arbitration, state.Site
	if monitor.isAdmissionBlocked || !hasNewRemoteInstance(state) || state.Mode.Role != wire.Role_ROLE_PRIMARY {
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
			if hasSuspended && state.LimitState == wire.LimitState_LIMIT_SUSPENDED && !hasNewRemoteInstance(state) {
				s.startProcedure(site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY})
			} else if !hasNewRemoteInstance(state) {
				break
			} else if slices.ContainsFunc(s.listMachines(site), isAdvised) {
				s.counts["override for a new standby"]++
				hasSuspended, s.faults.mayExceedLagLimit = true, true
				s.faults.hasOverriddenWitness = s.faults.hasOverriddenWitness || state.GetArbiterRecord().HasEnrolledWitness()
				s.startProcedure(site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true})
			}
		}
		monitor.isAdmissionBlocked = false
	})
}
