package sim

import (
	"errors"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// orderRecovery sends request to the running ones of machines. If one asks for the override, the operator sets it for the next attempt.
func (s *simulation) orderRecovery(machines []*machine, request *pb.ReformGroupsRequest) {
	s.sendRecoveryOrder(machines, request, func(m *machine, err error) {
		if _, needsOverride := errors.AsType[failover.OverrideError](err); needsOverride {
			request.AllowUnreportedLoss = true
		} else if !strings.Contains(err.Error(), silentStandbyCause) {
			s.fail("procedure", "node %d refuses to recover: %v", m.settings.ID, err)
		}
	})
}

func (s *simulation) sendRecoveryOrder(machines []*machine, request *pb.ReformGroupsRequest, handleRefusal func(*machine, error)) {
	for _, m := range machines {
		if i := m.instance; i != nil {
			i.loops[actor.Agent].Post(func() {
				if _, err := i.node.Agent.ReformGroups(request); err != nil {
					m.logger.Info("the recovery is refused", "error", err)
					handleRefusal(m, err)
				}
			})
		}
	}
}

// runRecovery does what `node recover` does, until the site has a new timeline or has refused for good. It returns the promotion.
func (s *simulation) runRecovery(p *process, survivors []*machine, order *pb.ReformGroupsRequest) *pb.Procedure {
	timelineCount := len(s.monitor.siteStates[east].Timelines)
	for deadline := s.now + recoveryTimeout; s.now < deadline; p.sleep(5 * pollInterval) {
		state := s.monitor.siteStates[east]
		switch procedure := state.SiteProcedure; {
		case len(state.Timelines) > timelineCount && state.Fence == nil && procedure.State != pb.Procedure_RUNNING:
			return procedure
		case state.Fence.FollowsRecovery() && procedure.GetState() != pb.Procedure_RUNNING:
			// The site's own promotion has failed. Or a deposed control leader that has survived has logged a fence of its own.
			procedure = s.requestPromotion(p, survivors[0], order.AllowUnreportedLoss)
			if order.AllowUnreportedLoss = order.AllowUnreportedLoss || procedure.GetNeedsOverride(); s.checkRecoveryRefusal(procedure) {
				return procedure
			}
		}
		s.orderRecovery(survivors, order)
	}
	s.logStatuses()
	s.fail("progress of recovery", "the state is {%v}", s.monitor.siteStates[east])
	return nil
}

// requestPromotion returns the first reply of m, or nil if m is down or crashes.
func (s *simulation) requestPromotion(p *process, m *machine, allowsUnreportedLoss bool) *pb.Procedure {
	i := m.instance
	if i == nil {
		return nil
	}
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: true, AllowUnreportedLoss: allowsUnreportedLoss}
	return awaitResult(p, 2*timing.ProcedureReadinessTimeout, func(complete func(*pb.Procedure)) {
		i.loops[actor.Agent].Post(func() {
			i.node.Agent.StartProcedure(request, func(procedure *pb.Procedure, _ error) { complete(procedure) })
		})
	})
}
