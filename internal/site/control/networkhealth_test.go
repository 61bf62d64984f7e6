package control

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestNetworkDrainsOnlyIfSlowerThanMostPeers(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		sendDelays []time.Duration
		expected   []bool
	}{
		"one slow node":          {[]time.Duration{30 * ms, 0, 0}, []bool{true, false, false}},
		"one very slow node":     {[]time.Duration{250 * ms, 0, 0}, []bool{true, false, false}},
		"below the minimum":      {[]time.Duration{10 * ms, 0, 0}, []bool{false, false, false}},
		"two slow nodes of five": {[]time.Duration{50 * ms, 50 * ms, 0, 0, 0}, []bool{true, true, false, false, false}},
		"a slow majority":        {[]time.Duration{50 * ms, 50 * ms, 0}, []bool{false, false, false}},
		"a slow site":            {[]time.Duration{80 * ms, 50 * ms, 30 * ms}, []bool{false, false, false}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, config.Primary, len(test.sendDelays))
			for index, n := range s.nodes {
				n.sendDelay = test.sendDelays[index]
			}
			s.advance(4 * time.Second)
			for index, node := range s.nodes[2].agent.GetStatus().Nodes {
				if node.SlowNetwork != test.expected[index] || isDraining(s.nodes[index]) != test.expected[index] {
					t.Errorf("node 3 reports {%v}, expected SlowNetwork and draining to be %v", node, test.expected[index])
				}
			}
			if leader := s.getLeader().id; int(leader-1) != slices.Index(test.expected, false) {
				t.Fatalf("node %d leads the control group, expected the first node that is not slow", leader)
			}
			for _, n := range s.nodes {
				n.sendDelay = 0
			}
			s.advance(timing.MinSlowHoldTime + 3*time.Second)
			if slices.ContainsFunc(s.nodes, isDraining) || s.getLeader().id != 1 {
				t.Fatalf("after the recovery, a node drains or node %d leads, expected node 1", s.getLeader().id)
			}
		})
	}
}

func TestThrottledNodeDrainsWhateverThePhaseOfItsPauses(t *testing.T) {
	const pause = 60 * time.Millisecond
	for phase := time.Duration(0); phase < timing.NodeHeartbeatInterval; phase += timing.TickInterval {
		s := newSite(t, config.Primary, 3)
		s.advance(phase)
		for range 30 {
			s.nodes[0].isPaused = true
			s.advance(pause)
			s.nodes[0].isPaused = false
			s.advance(timing.NodeHeartbeatInterval - pause)
		}
		if peers := getLast[*wire.Liveness](s.nodes[1]).DrainingPeers; !slices.Equal(peers, []uint32{1}) {
			t.Errorf("at phase %v, the draining peers are %v, expected node 1", phase, peers)
		}
	}
}
