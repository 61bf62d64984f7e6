package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// runOnIdleSites runs script on several deployments once all their members are idle.
func runOnIdleSites(t *testing.T, script func(*simulation, *process)) {
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		s.faults.clientsPausedUntil = math.MaxInt64
		s.scenario.deployment.LagLimit.Duration = config.DefaultLagLimit
		for _, m := range s.machines {
			if m.instance != nil {
				m.crash(true)
				m.start()
			}
		}
		p.sleep(15 * time.Second)
		s.requireTickInterval(actor.IdleTickInterval, slices.Concat(s.listMembers(east), s.listMembers(west)))
		script(s, p)
		s.faults.clientsPausedUntil = 0
	})
}

func (s *simulation) requireTickInterval(expected time.Duration, machines []*machine) {
	for _, m := range machines {
		if m.instance.tickInterval != expected {
			s.fail("idleness", "node %d ticks every %v, expected %v", m.settings.ID, m.instance.tickInterval, expected)
		}
	}
}

func TestFirstCommitWakesIdleSites(t *testing.T) {
	runOnIdleSites(t, func(s *simulation, p *process) {
		if pin := s.machines[0].getStatus().Standby.PinningCause; pin != "" {
			s.fail("idleness", "the idle site reports the pin %q", pin)
		}
		c := &client{sim: s, process: p, primarySite: east, knowsMembers: true}
		if !c.commit(&pb.CommitRequest{Mutations: []*pb.Mutation{newPut(formatKey(paddingPrefix, 0), nil)}}) {
			s.fail("idleness", "the first commit failed")
		}
		s.requireTickInterval(actor.TickInterval, s.listMembers(east))
		committed := c.lastMachine.instance.node.Gateway.GetEpoch().Timestamp()
		// An idle site would take up to 300 ms to close the timestamp, and 50 ms for each further step.
		p.sleep(s.scenario.linkLatency*5/4 + 200*time.Millisecond)
		for _, m := range s.listMembers(west) {
			if visibleCut := m.instance.node.Agent.GetProgress().VisibleCut; visibleCut <= uint64(committed) {
				s.fail("lag", "node %d has the visible cut %d, expected one above %d", m.settings.ID, visibleCut, committed)
			}
		}
	})
}

func TestIdleSiteReplacesASilentLeader(t *testing.T) {
	runOnIdleSites(t, func(s *simulation, p *process) {
		failed, survivors := s.machines[0], s.listMembers(east)[1:]
		failed.crash(false)
		p.sleep(1200 * time.Millisecond)
		s.requireTickInterval(actor.TickInterval, survivors)
		if status := survivors[0].getStatus(); !status.Available {
			s.fail("failover", "the status is {%v}", status)
		}
		failed.start()
	})
}
