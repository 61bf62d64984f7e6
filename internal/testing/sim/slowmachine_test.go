package sim

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// reportCPUWaits gives slow, unless it is nil, a long wait for a core, and every other node a short one.
func (s *simulation) reportCPUWaits(p *process, duration time.Duration, slow *machine) {
	for end := s.now + duration; s.now < end; p.sleep(timing.NodeHeartbeatInterval) {
		for _, m := range s.machines {
			wait := s.drawDuration(50*time.Microsecond, 150*time.Microsecond)
			if m == slow {
				wait *= 30
			}
			if i := m.instance; i != nil && i.pauseCount == 0 {
				i.loops[actor.Agent].Post(func() { i.node.Agent.RecordCPUWait(wait, uint64(m.settings.ID)) })
			}
		}
	}
}

func TestSlowMachineHandsOverWithinASecondAndReturnsGradually(t *testing.T) {
	runSeeds(t, Options{primaryNodeCount: 4, shardCount: 32, standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
		slow := s.machines[0]
		requireLeaderCount := func(phase string, lowest, highest int64) {
			if count := slow.instance.node.ShardStats.LeaderCount.Load(); count < lowest || count > highest {
				s.fail("slow machine", "%s, node 1 leads %d shards, expected %d to %d", phase, count, lowest, highest)
			}
		}
		s.reportCPUWaits(p, 2*time.Second, nil)
		requireLeaderCount("at the start", 8, 8)
		s.reportCPUWaits(p, time.Second, slow)
		requireLeaderCount("after a slow second", 0, 0)
		if leader := s.machines[1].getStatus().ControlLeader; leader != 2 {
			s.fail("slow machine", "after a slow second, node %d leads the control group, expected node 2", leader)
		}
		s.reportCPUWaits(p, timing.MinSlowHoldTime+timing.SlowNodeReturnTime/2, nil)
		requireLeaderCount("halfway through the return", 1, 6)
		s.reportCPUWaits(p, timing.SlowNodeReturnTime, nil)
		requireLeaderCount("after the return", 8, 8)
	}, 4)
}

func TestSeedsWithSlowMachines(t *testing.T) {
	runSeeds(t, Options{hasLargePrimary: true}, func(s *simulation, p *process) {
		reporter := s.startProcess(func(p *process) {
			for {
				s.reportCPUWaits(p, s.drawDuration(0, 3*time.Second), s.drawTarget())
			}
		})
		s.injectFaults(p)
		reporter.stop()
		s.reportCPUWaits(p, 2*time.Second, nil)
	}, 16)
}
