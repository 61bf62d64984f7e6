package sim

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// endFenceAfterLastSummary cuts the link once west has a summary with east's drained fence and its proposal, and returns when east has ended that fence.
// West does not reach the witness meanwhile, and gets no earlier summary with a drained fence.
func (s *simulation) endFenceAfterLastSummary(p *process, startEast func()) {
	s.faults.hasChangedRoles = true
	states := s.monitor.siteStates
	hasLastSummary := func() bool {
		return states[west].Remote.GetFence().GetDrained() && states[west].Remote.GetVote().GetProposal() != nil
	}
	heal := s.dropMessages(func(from, to *machine, message wire.Message) bool {
		heartbeat, _ := message.(*wire.CrossSiteHeartbeat)
		switch summary := heartbeat.GetSummary(); {
		case from.settings.Site == to.settings.Site || states[east].Fence == nil && !hasLastSummary():
			return false
		case from.settings.Site == west:
			return states[east].Fence.GetDrained() || hasLastSummary()
		case to.isWitness():
			return states[east].Arbitration.GetProposal() != nil && !hasLastSummary()
		default:
			return summary != nil && summary.GetVote().GetProposal() == nil
		}
	})
	startEast()
	s.waitForCondition(p, "the summary with east's proposal", hasLastSummary)
	s.cutLocations(east, west)
	s.waitForCondition(p, "the end of east's fence", func() bool { return states[east].Fence == nil })
	heal()
}

// requireDistrustedFence waits for west's timeline, whose loss window and lease wait must not rely on east's fence.
func (s *simulation) requireDistrustedFence(p *process, expected pb.LossWindow_Bound) {
	states := s.monitor.siteStates
	s.waitForCondition(p, "west's timeline", func() bool { return states[west].Mode.Role == wire.Role_ROLE_PRIMARY })
	if window := states[west].SiteProcedure.LossWindow; window.Bound != expected {
		s.fail("P7 loss window", "west reports the window {%v} after east has ended its fence, expected the bound %v", window, expected)
	}
	s.waitForCondition(p, "the end of the lease wait", func() bool { return states[west].LeaseWaitMs == 0 })
	s.requireNoService(p, east)
}

func TestPromotionTrustsNoFenceThatAClaimHasEnded(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.endFenceAfterLastSummary(p, func() {
			s.startProcedure(west, newPromotion())
			s.waitForCondition(p, "east's drained fence", func() bool { return s.monitor.siteStates[east].Fence.GetDrained() })
			s.startProcedure(east, newPromotion())
		})
		s.requireDistrustedFence(p, pb.LossWindow_OPEN_ENDED)
	})
}

func TestPromotionTrustsNoWithdrawnHandover(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.endFenceAfterLastSummary(p, func() { s.startProcedure(east, newSwitchover()) })
		s.startProcedure(west, newPromotion())
		s.requireDistrustedFence(p, pb.LossWindow_LAG_LIMIT)
	})
}
