package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestStatusAndPromotionAgreeOnTheCut(t *testing.T) {
	s := newSite(t, config.Standby, 3)
	s.advance(time.Second)
	for _, timestamp := range []uint64{0, 100} {
		var result *pb.Procedure
		s.report(timestamp, timestamp, nil)
		s.nodes[0].agent.StartProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, DryRun: true, AllowUnreportedLoss: true}, func(p *pb.Procedure, _ error) { result = p })
		s.advance(200 * time.Millisecond)
		expected := ""
		if timestamp == 0 {
			expected = result.GetMessage()
			require.Contains(t, expected, "no complete cut")
		} else {
			require.Equal(t, pb.Procedure_PLANNED, result.GetState())
		}
		for _, n := range s.nodes {
			require.Equal(t, expected, n.agent.GetStatus().PromotionObstacle, "node %d", n.id)
		}
	}
}

func TestStatusNamesDifferingSettings(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	require.Empty(t, s.nodes[0].agent.GetStatus().DifferingSettings)
	settings := s.nodes[2].agent.settings
	settings.RereplicationDelayMs, settings.RefillBytesPerSecond = 1000, 1000
	s.advance(time.Second)
	differences := map[string][]uint32{}
	for _, setting := range s.nodes[1].agent.GetStatus().DifferingSettings {
		differences[setting.Name] = setting.Nodes
	}
	require.Equal(t, map[string][]uint32{"rereplication_delay": {3}, "refill_rate": {3}}, differences)
}

func TestStatusNamesNodeThatAloneHasLostOtherSite(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	for range 30 {
		s.nodes[0].agent.detector.RecordOtherSite()
		s.nodes[1].agent.detector.RecordOtherSite()
		s.advance(100 * time.Millisecond)
	}
	for _, n := range s.nodes {
		for _, node := range n.agent.GetStatus().Nodes {
			require.Equal(t, node.Id == 3, node.LostOtherSite, "node %d as seen by node %d", node.Id, n.id)
		}
	}
}

func TestCanceledProcedureDoesNotStartWhenMajorityReturns(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		// Without a delay, the survivor is still Raft's leader.
		for _, delay := range []time.Duration{0, 2 * time.Second} {
			s := newSiteAtVersion(t, config.Primary, 3, version.Latest)
			survivor := s.getLeader()
			s.drops = func(_, _ kv.NodeID) bool { return true }
			for _, n := range s.nodes {
				if n.isPaused = n != survivor; n.isPaused {
					survivor.agent.Receive(survivor.id, &wire.ConnectionLost{Node: uint32(n.id)})
				}
			}
			s.advance(delay)
			cancel := survivor.agent.StartProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true}, func(*pb.Procedure, error) {})
			if s.advance(100 * time.Millisecond); isCanceled {
				cancel()
			}
			// With only one other node, an entry in the survivor's log wins the election.
			s.nodes[int(survivor.id)%len(s.nodes)].isPaused, s.drops = false, nil
			s.advance(5 * time.Second)
			require.Equal(t, isCanceled, s.getLeader().agent.GetState().IsLimitEnforced(), "canceled: %t, delay: %v", isCanceled, delay)
		}
	}
}
