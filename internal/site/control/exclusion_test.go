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

func (s *testSite) reportDataStall(from, to kv.NodeID) {
	s.route(from, from, &wire.ConnectionLost{Node: uint32(to), IsDataStall: true})
	s.settle()
}

func TestDataStallMakesBothEndsCountAsDeadUntilItStops(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.advance(timing.SameSiteAckTimeout)
	for range 5 {
		s.reportDataStall(1, 2)
		s.reportDataStall(3, 2)
		s.advance(2 * timing.SameSiteAckTimeout)
		s.requireDead(s.nodes[0], 2)
		s.requireDead(s.nodes[1], 1, 3)
		s.requireDead(s.nodes[2], 2)
	}
	s.advance(timing.DataStallHoldTime)
	for _, n := range s.nodes {
		s.requireDead(n)
	}
}

func TestDataStallAfterPauseExcludesNobody(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.nodes[1].isPaused = true
	s.advance(timing.SameSiteAckTimeout)
	s.reportDataStall(1, 2)
	s.nodes[1].isPaused = false
	s.advance(timing.NodeSilenceTimeout)
	s.reportDataStall(1, 2)
	s.requireDead(s.nodes[0])
}

// receiveInBursts lets node 2 receive only for a moment after each gap.
func (s *testSite) receiveInBursts(burstCount int) {
	const gap = 480 * time.Millisecond
	for range burstCount {
		s.nodes[1].isInboxHeld = true
		s.advance(gap)
		s.nodes[1].isInboxHeld = false
		s.settle()
	}
}

func TestNodeThatReceivesInBurstsCountsAsDead(t *testing.T) {
	s := newSite(t, config.Primary, 5)
	s.receiveInBursts(detector.FlappingSilenceCount + 1)
	for range 10 {
		s.receiveInBursts(1)
		s.requireDead(s.nodes[0], 2)
	}
	s.advance(timing.FlappingInterval + 2*timing.NodeHeartbeatInterval)
	s.requireDead(s.nodes[0])
}

func TestNodeThatReceivesInBurstsStaysIfMajorityNeedsIt(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.nodes[2].isPaused = true
	s.receiveInBursts(10)
	s.advance(timing.NodeHeartbeatInterval)
	s.requireDead(s.nodes[0], 3)
}

func TestDataStallExcludesNoPeerThatMajorityNeeds(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.nodes[1].isPaused = true
	s.advance(timing.SameSiteAckTimeout)
	s.reportDataStall(1, 3)
	s.requireDead(s.nodes[0], 2)
}

func TestExclusionEndsWhenMajorityNeedsPeer(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.advance(timing.SameSiteAckTimeout)
	s.reportDataStall(1, 3)
	s.requireDead(s.nodes[0], 3)
	s.nodes[1].isPaused = true
	s.advance(2 * timing.NodeSilenceTimeout)
	s.requireDead(s.nodes[0], 2)
	s.requireDead(s.nodes[2], 2)
}

// Node 5 is dead, and the link between nodes 3 and 4 flaps. Both keep a majority of the site without that link.
func TestFlappingLinkIsExcludedUnlessGroupNeedsIt(t *testing.T) {
	healthy, degraded := &wire.Placement{Nodes: []uint32{1, 3, 4}}, &wire.Placement{Nodes: []uint32{3, 4, 5}}
	moving := &wire.Placement{Nodes: healthy.Nodes, PreviousVoters: degraded.Nodes}
	for name, test := range map[string]struct {
		shard, control *wire.Placement
		expectedDead   []uint32
	}{
		"no group":        {healthy, healthy, []uint32{4, 5}},
		"shard":           {degraded, healthy, []uint32{5}},
		"control group":   {healthy, degraded, []uint32{5}},
		"previous voters": {moving, healthy, []uint32{5}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, config.Primary, 5)
			s.nodes[4].isPaused = true
			for range 2 * detector.FlappingSilenceCount {
				for _, n := range s.nodes {
					n.agent.detector.SetPeers(n.agent.localNodes, &wire.SiteState{Shards: []*wire.Placement{test.shard}, Control: test.control})
				}
				s.drops = func(from, to kv.NodeID) bool { return min(from, to) == 3 && max(from, to) == 4 }
				s.advance(timing.NodeSilenceTimeout + timing.NodeHeartbeatInterval)
				s.drops = nil
				s.advance(3 * timing.NodeHeartbeatInterval)
			}
			s.requireDead(s.nodes[2], test.expectedDead...)
		})
	}
}

func TestPausingNodeStaysIfMajorityNeedsIt(t *testing.T) {
	s := newSite(t, config.Primary, 5)
	shard := s.initial.Shards[0].Nodes
	dead, pausing := s.nodes[shard[0]-1], s.nodes[shard[1]-1]
	dead.isPaused = true
	s.advance(2 * timing.NodeSilenceTimeout)
	for range 2 * detector.FlappingSilenceCount {
		pausing.isPaused = true
		s.advance(timing.NodeSilenceTimeout + timing.NodeHeartbeatInterval)
		pausing.isPaused = false
		s.advance(3 * timing.NodeHeartbeatInterval)
		for _, n := range s.nodes {
			if n != dead {
				s.requireDead(n, uint32(dead.id))
			}
		}
	}
}

func TestNodeWithStalledLinksDrainsIfMajorityNeedsIt(t *testing.T) {
	s := newSite(t, config.Primary, 5)
	s.nodes[1].isPaused = true
	s.advance(timing.SameSiteAckTimeout)
	requireDraining := func(expected ...uint32) {
		t.Helper()
		s.advance(timing.NodeSilenceTimeout)
		s.requireDead(s.nodes[0], 2)
		if liveness := getLast[*wire.Liveness](s.nodes[0]); liveness.Draining || !slices.Equal(liveness.DrainingPeers, expected) || !slices.Equal(liveness.StalledPeers, expected) {
			t.Fatalf("the liveness of node 1 is %v, expected only the draining and stalled peers %v", liveness, expected)
		}
	}
	s.reportDataStall(1, 3)
	requireDraining()
	s.reportDataStall(4, 3)
	requireDraining(3)
	s.advance(timing.DataStallHoldTime)
	requireDraining()
}
