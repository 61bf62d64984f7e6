package sim

import (
	"math"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// runOnIdleSites runs script on several deployments that have had no request for 15 s.
func runOnIdleSites(t *testing.T, script func(*simulation, *process)) {
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		s.faults.clientsPausedUntil = math.MaxInt64
		s.scenario.deployment.LagLimit.Duration = timing.DefaultLagLimit
		for _, m := range s.machines {
			if m.instance != nil {
				m.crash(true)
				m.start()
			}
		}
		p.sleep(15 * time.Second)
		script(s, p)
		s.faults.clientsPausedUntil = 0
	})
}

func TestFirstCommitOfIdleSiteReachesTheStandby(t *testing.T) {
	runOnIdleSites(t, func(s *simulation, p *process) {
		if pin := s.machines[0].getStatus().Standby.PinningCause; pin != "" {
			s.fail("idleness", "the idle site reports the pin %q", pin)
		}
		c := &client{sim: s, process: p, primarySite: east, knowsMembers: true}
		if !c.commit(&pb.CommitRequest{Mutations: []*pb.Mutation{newPut(formatKey(paddingPrefix, 0), nil)}}) {
			s.fail("idleness", "the first commit failed")
		}
		committed := c.lastMachine.instance.node.Gateway.GetEpoch().Timestamp()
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
		if status := survivors[0].getStatus(); !status.Available {
			s.fail("failover", "the status is {%v}", status)
		}
		failed.start()
	})
}
