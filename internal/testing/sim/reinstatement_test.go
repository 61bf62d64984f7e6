package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (s *simulation) waitForFailedPromotion(p *process) {
	s.waitForCondition(p, "the failure of the promotion", func() bool { return s.monitor.siteStates[west].SiteProcedure.GetState() == pb.Procedure_FAILED })
}

// The claim has waited in a connection that was cut.
func TestLateClaimFencesNoPrimary(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.cutLocations(east, west)
		var lateRequest *wire.ArbiterRequest
		heal := s.dropMessages(func(from, to *machine, message wire.Message) bool {
			if request, _ := message.(*wire.ArbiterRequest); lateRequest == nil && request.GetVote().GetProposal() != nil {
				lateRequest = request
			}
			return lateRequest != nil && from.settings.Site == west && to.isWitness()
		})
		s.startProcedure(west, newPromotion())
		s.waitForFailedPromotion(p)
		p.sleep(time.Second)
		modeVersion, loop := s.monitor.siteStates[east].Mode.Version, s.witness.instance.loops[actor.Agent]
		loop.Post(func() { loop.actor.Receive(s.listMachines(west)[0].settings.ID, lateRequest) })
		heal()
		if p.sleep(2 * time.Second); s.monitor.siteStates[east].Mode.Version != modeVersion {
			s.fail("availability", "the claim of a failed promotion has fenced the primary")
		}
	})
}

// failPromotionAfterFence leaves the primary fenced and the link cut. If reachesPrimary, the request to fence has crossed the link first.
func (s *simulation) failPromotionAfterFence(p *process, reachesPrimary bool) {
	s.faults.hasChangedRoles = true
	isFenced := func() bool { return s.monitor.siteStates[east].Fence != nil }
	hasBeenFenced := false
	s.dropMessages(func(from, to *machine, message wire.Message) bool {
		hasBeenFenced = hasBeenFenced || isFenced()
		return isBetweenSites(from, to, message) && (hasBeenFenced || !reachesPrimary)
	})
	defer s.dropMessages(func(from, to *machine, _ wire.Message) bool {
		return from.isWitness() && to.settings.Site == west || reachesPrimary && from.settings.Site == west && to.isWitness()
	})()
	s.startProcedure(west, newPromotion())
	s.waitForFailedPromotion(p)
	s.waitForCondition(p, "the fence", isFenced)
}

func TestFailedPromotionReinstatesPrimaryThroughWitness(t *testing.T) {
	for _, reachesPrimary := range []bool{false, true} {
		runArbiterScript(t, true, func(s *simulation, p *process) {
			s.requireDecision(p, east, newSuspension())
			s.failPromotionAfterFence(p, reachesPrimary)
			sendUnixMs := s.commitInEast(p)
			s.requireInWindow(s.requireDecision(p, west, newPromotion()).LossWindow, sendUnixMs)
			s.requireNoService(p, east)
		})
	}
}

// The witness accepts the reinstatement, and the operator repeats the command before the standby has heard of that.
func TestStandbyUsesNoClaimThatItHasReturned(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.failPromotionAfterFence(p, false)
		s.dropMessages(func(_, to *machine, message wire.Message) bool {
			reply, _ := message.(*wire.ArbiterReply)
			return to.settings.Site == west && reply.GetRecord().GetPrimarySite() == east
		})
		s.waitForCondition(p, "the reinstatement", func() bool { return s.monitor.siteStates[west].Arbitration.GetProposal().GetPrimarySite() == east })
		s.requireOverrideRefusal(p, west, newPromotion())
	})
}

// The last summary that east has shows west as its standby, although west has been promoted and has committed since.
func TestFailedPromotionOfReplacedPrimaryResumesNoOldTimeline(t *testing.T) {
	for _, lostRoute := range [][2]string{{witnessLocation, east}, {east, witnessLocation}} {
		runArbiterScript(t, true, func(s *simulation, p *process) {
			s.cutLocations(east, west)
			s.requireDecision(p, west, newPromotion())
			s.requireService(p, west)
			heal := s.network.addRule(newRouteCut([][2]string{lostRoute}))
			s.requireOverrideRefusal(p, east, newPromotion())
			heal()
			p.sleep(2 * time.Second)
			s.requireNoService(p, east)
			s.requireService(p, west)
		})
	}
}

// Both sites have a timeline of their own, and west's second promotion fails after the witness has accepted its claim.
func TestFailedPromotionOfSiblingNamesBothTimelines(t *testing.T) {
	for _, keptSite := range []string{east, west} {
		runArbiterScript(t, true, func(s *simulation, p *process) {
			states := s.monitor.siteStates
			healLink := s.cutLocations(east, west)
			for _, site := range []string{west, east} {
				s.requireDecision(p, site, newPromotion())
				s.requireService(p, site)
				s.waitForCondition(p, "the other site's fence", func() bool { return states[getOtherSite(site)].Fence != nil })
			}
			// A fenced east that reached the witness would be reinstated.
			healEastWitness := s.cutLocations(east, witnessLocation)
			healReplies := s.network.addRule(newRouteCut([][2]string{{witnessLocation, west}}))
			s.requireOverrideRefusal(p, west, newPromotion())
			healReplies()
			s.waitForCondition(p, "the unused claim", func() bool { return states[west].GetArbiterRecord().ParentTimeline == states[west].Mode.Timeline })
			healLink()
			s.waitForCondition(p, "the cause SIBLING in both sites", func() bool {
				return states[east].Fence.GetCause() == wire.Fence_SIBLING && states[west].Fence.GetCause() == wire.Fence_SIBLING
			})
			healEastWitness()
			s.requireProcedure(p, s.listMembers(getOtherSite(keptSite))[0], pb.ProcedureKind_REJOIN)
			s.requireService(p, keptSite)
		})
	}
}
