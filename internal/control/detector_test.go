package control

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

func TestConnectionLossCountsAtOnce(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.route(1, 1, &wire.ConnectionLost{Node: 3})
	s.settle()
	s.requireDead(s.nodes[0], 3)
	s.advance(heartbeatInterval)
	s.requireDead(s.nodes[0])
}

func TestPausedNodeIsSuspectedButSuspectsNobody(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	paused := s.nodes[2]
	paused.isPaused, paused.received = true, nil
	s.advance(silenceTimeout - heartbeatInterval - maxClockStep)
	s.requireDead(s.nodes[0])
	s.advance(heartbeatInterval + maxClockStep)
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

func TestOneWayPartitionIsDetectedAtBothEnds(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.drops = func(from, to kv.NodeID) bool { return from == 1 && to == 2 }
	s.advance(silenceTimeout + heartbeatInterval + unheardTimeout)
	s.requireDead(s.nodes[0], 2)
	s.requireDead(s.nodes[1], 1)
	s.requireDead(s.nodes[2])
	s.drops = nil
	s.advance(2 * heartbeatInterval)
	s.requireDead(s.nodes[0])
	s.requireDead(s.nodes[1])
}

func TestStalledDiskDrainsUnlessStallIsShared(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	stall := func(nodes ...*testNode) {
		for elapsed := time.Duration(0); elapsed < 2*stallThreshold; elapsed += heartbeatInterval {
			for _, n := range nodes {
				n.log.Stats.SyncStall = elapsed
			}
			s.advance(heartbeatInterval)
		}
		for _, n := range nodes {
			n.log.Stats.SyncStall = 0
		}
	}
	stall(s.nodes...)
	if liveness := getLast[*wire.Liveness](s.nodes[0]); liveness.Draining || len(liveness.DrainingPeers) > 0 {
		t.Fatalf("a shared stall gave %v", liveness)
	}
	stall(s.nodes[0])
	if peers := getLast[*wire.Liveness](s.nodes[1]).DrainingPeers; !slices.Equal(peers, []uint32{1}) || s.getLeader().id == 1 {
		t.Fatalf("draining peers are %v and node %d leads, expected node 1 to hand over", peers, s.getLeader().id)
	}
	s.advance(stallHoldTime + heartbeatInterval)
	if getLast[*wire.Liveness](s.nodes[0]).Draining {
		t.Fatal("node 1 still drains after its disk has recovered")
	}
}
