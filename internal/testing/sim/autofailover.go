package sim

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const autoFailoverCountName = "automatic failover"

// siteLossKinds last about as long as Options.autoFailoverDelay, so that some end just before a failover and some during it.
var siteLossKinds = []faultKind{
	{"primary site loss", (*simulation).losePrimarySite},
	{"long partition of locations", (*simulation).partitionLocationsForDelay},
}

// injectSiteLosses is the first phase of a run with automatic failover. The usual faults run beside it.
func (s *simulation) injectSiteLosses(p *process) {
	s.faults.hasChangedRoles = true
	s.scenario.faultTime += 6 * s.options.autoFailoverDelay
	s.scenario.maxFaultGap *= 3
	s.startProcess(func(p *process) {
		for p.sleep(time.Second); s.now < s.scenario.faultTime; p.sleep(s.drawDuration(time.Second, 4*s.options.autoFailoverDelay)) {
			s.injectFault(drawElement(s, siteLossKinds...))
		}
	})
	s.injectFaults(p)
}

func (s *simulation) scheduleUndoNearFailover(undo func()) {
	s.scheduleUndoAfter(s.options.autoFailoverDelay+s.drawDuration(-100*time.Millisecond, drawElement(s, 400*time.Millisecond, 4*time.Second)), undo)
}

func (s *simulation) losePrimarySite() bool {
	site, isFound := s.findSite(wire.Role_ROLE_PRIMARY)
	if isFound {
		s.scheduleUndoNearFailover(drawElement(s, s.isolateSite, s.stopWholeSite)(site))
	}
	return isFound
}

func (s *simulation) partitionLocationsForDelay() bool {
	s.scheduleUndoNearFailover(s.network.addRule(newRouteCut(s.drawCutRoutes())))
	return true
}

// checkAutoFailover runs when state has started a timeline.
func (s *simulation) checkAutoFailover(state *wire.SiteState) {
	failover := state.GetLastAutoFailover()
	if failover == nil {
		return
	}
	s.counts[autoFailoverCountName]++
	replaced := s.monitor.siteStates[failover.ReplacedSite]
	hasContinuedAlone := replaced.Mode.Role == wire.Role_ROLE_PRIMARY && !replaced.IsLimitEnforced() && !s.monitor.arbitration.hasFalseOverride
	if hasContinuedAlone || failover.LossWindow.Bound == pb.LossWindow_OPEN_ENDED {
		s.fail("P7 automatic failover", "{%v} has replaced a primary with the limit %v", failover, replaced.LimitState)
	}
}
