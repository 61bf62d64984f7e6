package control

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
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
	s.receiveInBursts(flappingSilenceCount + 1)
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
