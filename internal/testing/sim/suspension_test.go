package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const autoSuspendDelay = time.Second

// setAutoSuspendDelay restarts machines one at a time.
func setAutoSuspendDelay(p *process, delay time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.startSettings.autoSuspendDelay = delay
		m.crash(true)
		m.start()
		p.sleep(time.Second)
	}
	p.sleep(3 * time.Second)
}

func (s *simulation) requireLimitLifted(expected bool, situation string) {
	if reason := s.monitor.siteStates[east].LimitLiftedReason; reason != "" != expected {
		s.fail("lag limit", "%s, the reason for lifting the limit is %q; expected one: %t", situation, reason, expected)
	}
}

func (s *simulation) cutLinkPastLagLimit(p *process) (heal func()) {
	heal = s.dropMessages(isBetweenSites)
	p.sleep(s.scenario.deployment.LagLimit.Duration + 2*time.Second)
	return heal
}

func TestAutoSuspensionNeedsEveryNode(t *testing.T) {
	runWitnessScript(t, siteShape{2, 1}, func(s *simulation, p *process) {
		setAutoSuspendDelay(p, autoSuspendDelay, append(s.listMachines(east), s.listMachines(west)[1:]...)...)
		defer s.cutLinkPastLagLimit(p)()
		s.requireLimitLifted(false, "with the setting off on a standby node")
	})
}

// The standby's nodes lose the setting during the outage, so only the arbiter record keeps the window true.
func TestLossWindowCoversAutoSuspension(t *testing.T) {
	runWitnessScript(t, siteShape{2, 1}, func(s *simulation, p *process) {
		setAutoSuspendDelay(p, autoSuspendDelay, append(s.listMachines(east), s.listMachines(west)...)...)
		defer s.cutLinkPastLagLimit(p)()
		s.requireLimitLifted(true, "with the link cut")
		setAutoSuspendDelay(p, 0, s.listMachines(west)...)
		s.requireProcedure(p, s.listMachines(west)[0], pb.ProcedureKind_PROMOTE)
		if window := s.monitor.siteStates[west].SiteProcedure.LossWindow; window.Bound != pb.LossWindow_OPEN_ENDED {
			s.fail("P7 loss window", "the window is {%v}, although the old primary still acknowledges commits", window)
		}
	})
}

func TestSuspensionForNodeLastsUntilItsRefillHasEnded(t *testing.T) {
	runOnDeployments(t, 2, siteShape{2, 1}, func(s *simulation, p *process) {
		m := s.listMachines(west)[0]
		s.runRequest(p, s.listMachines(east)[0], &pb.ProcedureRequest{
			Kind: pb.ProcedureKind_SUSPEND_STANDBY, Nodes: []*pb.NodeDescription{{Id: uint32(m.settings.ID)}},
		})
		s.cutLinkPastLagLimit(p)()
		p.sleep(5 * time.Second)
		s.requireLimitLifted(true, "after an outage of the link")
		heal := s.dropMessages(func(_, to *machine, message wire.Message) bool {
			_, isBatch := message.(*wire.ChangeBatch)
			return isBatch && to == m
		})
		s.wipeDisks(m)
		p.sleep(5 * time.Second)
		s.requireLimitLifted(true, "before the refill")
		heal()
		p.sleep(10 * time.Second)
		s.requireLimitLifted(false, "after the refill")
	})
}
