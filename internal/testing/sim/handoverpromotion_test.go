package sim

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// startPromotionDuringHandover leaves east fenced for both. West does not hear of the offer, and no arbiter hears its claim until heal.
func (s *simulation) startPromotionDuringHandover(p *process) (heal func()) {
	s.faults.hasChangedRoles = true
	states := s.monitor.siteStates
	heal = s.dropMessages(func(from, to *machine, message wire.Message) bool {
		heartbeat, _ := message.(*wire.CrossSiteHeartbeat)
		isOffer := from.settings.Site == east && heartbeat.GetSummary().GetFence().GetCause() == wire.Fence_HANDOVER
		return isOffer || from.settings.Site == west && to.settings.Site != west && states[west].Arbitration.GetProposal() != nil
	})
	s.startProcedure(east, newSwitchover())
	s.waitForCondition(p, "the offer", func() bool { return states[east].Fence.GetCause() == wire.Fence_HANDOVER })
	s.startProcedure(west, newPromotion())
	s.waitForCondition(p, "the promotion's fence", func() bool { return states[east].Fence.GetPromotionId() != 0 })
	if fence := states[east].Fence; fence.Cause != wire.Fence_HANDOVER {
		s.fail("setup", "east has the fence {%v}, expected that of the handover", fence)
	}
	return heal
}

func TestHandoverEndsWithPromotionOfLostStandby(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.startPromotionDuringHandover(p)
		s.stopWholeSite(west)
		s.waitForCondition(p, "the end of the fence", func() bool { return s.monitor.siteStates[east].Fence == nil })
		s.requireDecision(p, east, newSuspension())
		s.requireService(p, east)
	})
}

// West keeps running behind a partition, with its claim pending, and returns after east has resumed.
func TestPromotionDuringEndedHandoverFails(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		states, healOffer := s.monitor.siteStates, s.startPromotionDuringHandover(p)
		healWest := s.isolateSite(west)
		s.waitForCondition(p, "the end of the fence", func() bool { return states[east].Fence == nil })
		healOffer()
		healWest()
		s.waitForCondition(p, "the standby's role", func() bool {
			return states[west].Mode.Role == wire.Role_ROLE_STANDBY && states[west].SiteProcedure.GetState() == pb.Procedure_FAILED
		})
		s.requireService(p, east)
	})
}
