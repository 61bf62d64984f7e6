package sim

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const slowWriteLatency = 200 * time.Millisecond

func (m *machine) getStatus() *pb.SiteStatus { return m.instance.node.Agent.GetStatus() }

func (m *machine) countLeaderships() (count int) {
	status := m.getStatus()
	if status.ControlLeader == uint32(m.settings.ID) {
		count++
	}
	for _, shard := range status.Shards {
		if shard.Leader == uint32(m.settings.ID) {
			count++
		}
	}
	return count
}

// requireNoElection runs for duration, in which no node of east may win an election.
func (s *simulation) requireNoElection(p *process, duration time.Duration) {
	listElectionCounts := func() (counts []uint64) {
		for _, node := range s.machines[0].getStatus().Nodes {
			counts = append(counts, node.ElectionCount)
		}
		return counts
	}
	before := listElectionCounts()
	p.sleep(duration)
	if after := listElectionCounts(); !slices.Equal(before, after) {
		s.fail("stable leaders", "the election counts went from %v to %v", before, after)
	}
}

func TestSlowDiskHandsOverUntilItRecovers(t *testing.T) {
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		m := s.machines[0]
		p.sleep(4 * time.Second)
		initialCount := m.countLeaderships()
		m.extraDiskLatency = slowWriteLatency
		p.sleep(3 * time.Second)
		if initialCount < 2 || m.countLeaderships() > 0 {
			s.fail("handover", "node 1 led %d groups, and has the status {%v}", initialCount, m.getStatus())
		}
		s.requireNoElection(p, 10*time.Second)
		m.extraDiskLatency = 0
		p.sleep(7 * time.Second)
		if m.countLeaderships() != initialCount {
			s.fail("rebalancing", "node 1 led %d groups, and has the status {%v}", initialCount, m.getStatus())
		}
	})
}

func TestSharedSlowDiskMovesNoLeader(t *testing.T) {
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		p.sleep(4 * time.Second)
		for _, latency := range []time.Duration{slowWriteLatency, 0, 4 * slowWriteLatency, 0} {
			for _, m := range s.machines {
				m.extraDiskLatency = latency
			}
			s.requireNoElection(p, 4*time.Second)
		}
	})
}
