package sim

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// startProcedure sends request to a random node of site, as an operator who does not wait for the result.
func (s *simulation) startProcedure(site string, request *pb.ProcedureRequest) bool {
	i := s.drawMachine(site).instance
	if i == nil {
		return false
	}
	request.RequestId = s.random.Uint64() | 1
	s.maybeAllowFewerReplicas(site, request)
	s.observeRequest(site, request)
	i.machine.logger.Info("requesting a procedure", "request", request)
	i.pendingRequestCount++
	checkPromotion := s.newPromotionCheck(site)
	i.loops[actor.Agent].Post(func() {
		i.node.Agent.StartProcedure(request, func(procedure *pb.Procedure, err error) {
			i.pendingRequestCount--
			checkPromotion(procedure)
			i.machine.logger.Info("procedure reply", "procedure", procedure, "error", err)
			if procedure.GetNeedsOverride() {
				s.checkOverrideDemand(i.machine, procedure)
			}
			if procedure.GetAnnouncementId() == 0 && procedure.GetNeedsOverride() && s.drawChance(0.5) {
				state := s.monitor.siteStates[site]
				s.faults.mayExceedLagLimit = s.faults.mayExceedLagLimit || state.Mode.Role.IsPrimary()
				s.faults.hasOverriddenWitness = s.faults.hasOverriddenWitness || state.GetArbiterRecord().HasEnrolledWitness()
				s.startProcedure(site, addOverride(request))
			} else if procedure.GetAnnouncementId() != 0 {
				status := i.node.Agent.GetStatus()
				s.startProcess(func(p *process) { s.recordSuspension(p, status, request, procedure) })
			}
		})
	})
	return true
}

// maybeAllowFewerReplicas lets the promotion of a site with fewer replicas than the old primary start writes at once.
func (s *simulation) maybeAllowFewerReplicas(site string, request *pb.ProcedureRequest) {
	if state := s.monitor.siteStates[site]; state != nil && request.Kind == pb.ProcedureKind_PROMOTE && !s.options.waitsForReplicas {
		request.AllowFewerReplicas = request.AllowFewerReplicas || failover.FindRequiredReplicaCount(state) > 0
	}
}

func (s *simulation) checkRequestsAnswered() error {
	for _, m := range s.machines {
		if m.instance != nil && m.instance.pendingRequestCount > 0 {
			return fmt.Errorf("node %d has not answered %d requests", m.settings.ID, m.instance.pendingRequestCount)
		}
	}
	return nil
}

// findSite returns a site whose newest replicated state has one of roles.
func (s *simulation) findSite(roles ...wire.Role) (site string, isFound bool) {
	first := s.drawSite()
	for _, site := range []string{first, getOtherSite(first)} {
		if slices.Contains(roles, s.monitor.siteStates[site].GetMode().GetRole()) {
			return site, true
		}
	}
	return "", false
}

func (s *simulation) startSiteProcedure(kind pb.ProcedureKind, roles ...wire.Role) bool {
	site, isFound := s.findSite(roles...)
	s.faults.hasChangedRoles = s.faults.hasChangedRoles || kind == pb.ProcedureKind_PROMOTE || kind == pb.ProcedureKind_SWITCHOVER
	return s.hasStandby() && isFound && s.startProcedure(site, &pb.ProcedureRequest{Kind: kind, Force: true})
}

func (s *simulation) toggleSuspension() bool {
	kind := drawElement(s, pb.ProcedureKind_SUSPEND_STANDBY, pb.ProcedureKind_SUSPEND_STANDBY, pb.ProcedureKind_RESUME_STANDBY)
	return s.startSiteProcedure(kind, wire.Role_ROLE_PRIMARY)
}

func (s *simulation) switchOver() bool {
	return s.startSiteProcedure(pb.ProcedureKind_SWITCHOVER, wire.Role_ROLE_PRIMARY)
}

// forceFailover usually cuts the link first, so that the primary has a tail to lose.
func (s *simulation) forceFailover() bool {
	if s.drawChance(0.7) {
		s.cutLink()
	}
	s.scheduleFault(func(s *simulation) bool {
		return s.startSiteProcedure(pb.ProcedureKind_PROMOTE, wire.Role_ROLE_STANDBY, drawElement(s, wire.Role_ROLE_STANDBY, wire.Role_ROLE_FENCED_PRIMARY))
	})
	return s.hasStandby()
}

func (s *simulation) rejoinSite() bool {
	return s.startSiteProcedure(pb.ProcedureKind_REJOIN, wire.Role_ROLE_FENCED_PRIMARY)
}

func (s *simulation) changeMembership() bool {
	site := s.drawSite()
	m := drawElement(s, slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.settings.Site != site })...)
	request := &pb.ProcedureRequest{Nodes: m.describe()}
	switch state := s.monitor.siteStates[site]; {
	case state == nil:
		return false
	case !slices.Contains(state.ListLocalNodes(), m.settings.ID):
		request.Kind = pb.ProcedureKind_ADD_NODES
		m.start()
	case state.ReplicaCount < safeReplicaCount && s.drawChance(0.5):
		request.Kind, request.ReplicaCount = pb.ProcedureKind_SET_REPLICA_COUNT, state.ReplicaCount+1
	case !s.faults.mayLackRedundancy[site] && s.drawChance(0.3):
		s.faults.mayLackRedundancy[site] = true
		request.Kind, request.ReplicaCount = pb.ProcedureKind_SET_REPLICA_COUNT, drawElement[uint32](s, 1, 2)
	default:
		request.Kind = pb.ProcedureKind_REMOVE_NODES
	}
	s.faults.hasChangedMembers[site] = true
	return s.startProcedure(site, request)
}

// describe returns m as the node list of a procedure request.
func (m *machine) describe() []*pb.NodeDescription {
	return []*pb.NodeDescription{{
		Id: uint32(m.settings.ID), Site: m.settings.Site, PeerAddress: m.settings.PeerAddress, ClientAddress: m.settings.ClientAddress,
		CrossSitePeerAddress: m.settings.PeerAddress,
	}}
}
