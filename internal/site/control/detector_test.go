package control

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
)

func TestConnectionLossCountsAtOnce(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.route(1, 1, &wire.ConnectionLost{Node: 3})
	s.settle()
	s.requireDead(s.nodes[0], 3)
	s.advance(timing.NodeHeartbeatInterval)
	s.requireDead(s.nodes[0])
}

func TestPausedNodeIsSuspectedButSuspectsNobody(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	paused := s.nodes[2]
	paused.isPaused, paused.received = true, nil
	s.advance(timing.NodeSilenceTimeout - timing.NodeHeartbeatInterval - detector.MaxTickDelay - timing.TickInterval)
	s.requireDead(s.nodes[0])
	s.advance(timing.NodeHeartbeatInterval + detector.MaxTickDelay + timing.TickInterval)
	s.requireDead(s.nodes[0], 3)
	s.advance(5 * time.Second)
	// The first tick comes before the queued heartbeats, which say that the node is not heard.
	paused.isPaused = false
	s.advance(time.Second)
	s.requireDead(s.nodes[0])
	if liveness := getLast[*wire.Liveness](paused); liveness != nil {
		t.Fatalf("the paused node published %v", liveness)
	}
}

func TestOneEndOfPartialPartitionWithdraws(t *testing.T) {
	for _, test := range []struct {
		nodeCount int
		lostPeers []kv.NodeID
		expected  []kv.NodeID
	}{
		{3, []kv.NodeID{2}, []kv.NodeID{2}},
		{5, []kv.NodeID{2, 4}, []kv.NodeID{1}},
		{3, []kv.NodeID{2, 3}, nil},
		{3, nil, nil},
	} {
		s := newSite(t, config.Primary, test.nodeCount)
		listWithdrawn := func() (nodes []kv.NodeID) {
			s.advance(3 * time.Second)
			for index, n := range s.nodes {
				if getLast[*wire.Liveness](n).Withdrawn {
					nodes = append(nodes, kv.NodeID(index+1))
				}
			}
			return nodes
		}
		s.drops = func(from, to kv.NodeID) bool { return from == 1 && slices.Contains(test.lostPeers, to) }
		if withdrawn := listWithdrawn(); !slices.Equal(withdrawn, test.expected) {
			t.Errorf("node 1 has lost %v: nodes %v withdrew, expected %v", test.lostPeers, withdrawn, test.expected)
		}
		if len(test.expected) > 0 && s.getLeader() != s.nodes[2] {
			t.Errorf("node 1 has lost %v: node 3, which reaches all nodes, does not lead the control group", test.lostPeers)
		}
		if s.drops = nil; len(listWithdrawn()) > 0 {
			t.Errorf("nodes %v are still withdrawn after the partition", listWithdrawn())
		}
	}
}

func TestOneWayPartitionIsDetectedAtBothEnds(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.drops = func(from, to kv.NodeID) bool { return from == 1 && to == 2 }
	s.advance(timing.NodeSilenceTimeout + timing.NodeHeartbeatInterval + timing.UnheardTimeout)
	s.requireDead(s.nodes[0], 2)
	s.requireDead(s.nodes[1], 1)
	s.requireDead(s.nodes[2])
	s.drops = nil
	s.advance(2 * timing.NodeHeartbeatInterval)
	s.requireDead(s.nodes[0])
	s.requireDead(s.nodes[1])
}

func TestLargeSiteSendsFewerHeartbeatsBetweenDistantNodes(t *testing.T) {
	// Node 5 shares a shard with node 4 and none with node 60.
	const nodeCount, paused, neighbor, distant = 64, 5, 4, 60
	s := newSite(t, config.Primary, nodeCount)
	counts := map[kv.NodeID]int{}
	s.drops = func(from, to kv.NodeID) bool {
		if from == paused {
			counts[to]++
		}
		return false
	}
	s.advance(4 * time.Second)
	if counts[neighbor] != 40 || counts[distant] != 10 {
		t.Fatalf("%d heartbeats to the neighbor and %d to the distant node, expected 40 and 10", counts[neighbor], counts[distant])
	}
	s.requireDead(s.nodes[distant-1])
	s.nodes[paused-1].isPaused = true
	s.advance(timing.NodeSilenceTimeout)
	s.requireDead(s.nodes[neighbor-1], paused)
	s.advance(timing.MaxDistantHeartbeatInterval - timing.NodeHeartbeatInterval)
	s.requireDead(s.nodes[distant-1], paused)
}

func TestPartitionBetweenDistantNodesWithdrawsOne(t *testing.T) {
	const remaining, withdrawing = 20, 50
	s := newSite(t, config.Primary, 64)
	requireWithdrawn := func(expected kv.NodeID) {
		t.Helper()
		for _, n := range s.nodes {
			if isWithdrawn := getLast[*wire.Liveness](n).Withdrawn; isWithdrawn != (n.id == expected) {
				t.Fatalf("node %d: withdrawn is %t, expected it only for node %d", n.id, isWithdrawn, expected)
			}
		}
	}
	s.drops = func(from, to kv.NodeID) bool { return from == remaining && to == withdrawing }
	s.advance(1400 * time.Millisecond)
	requireWithdrawn(withdrawing)
	s.drops = nil
	s.advance(time.Second)
	requireWithdrawn(0)
}
