package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

const snapshotWaitMessage = "snapshots that only node 4 holds"

func setSnapshots(n *testNode, snapshots ...*wire.HeldSnapshot) {
	n.agent.config.ListHeldSnapshots = func() []*wire.HeldSnapshot { return snapshots }
}

func newHeldSnapshot(timestamp uint64, shards ...uint32) *wire.HeldSnapshot {
	return &wire.HeldSnapshot{Timestamp: timestamp, Shards: shards}
}

func (s *testSite) requestRemoval(nodes ...uint32) {
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES}
	for _, node := range nodes {
		request.Nodes = append(request.Nodes, &pb.NodeDescription{Id: node})
	}
	s.nodes[0].agent.StartProcedure(request, func(*pb.Procedure, error) {})
}

// runMoves reports for 3 s that every shard has carried out its placement, and returns the membership procedure.
func (s *testSite) runMoves() *pb.Procedure {
	first := s.nodes[0].agent
	for range 30 {
		var reports []*wire.ShardReport
		for shard, placement := range first.GetState().Shards {
			reports = append(reports, &wire.ShardReport{Shard: uint32(shard), Term: 1, ModeVersion: 1, Voters: placement.Nodes})
		}
		s.route(1, 1, &wire.ShardReports{Reports: reports})
		s.advance(100 * time.Millisecond)
	}
	return first.GetStatus().MembershipProcedure
}

// startWaitingRemoval removes node 4 of 5, which has the last copy of shard 1 at timestamp 10. Node 5 has that of shard 3.
func startWaitingRemoval(t *testing.T) *testSite {
	s := newSite(t, config.Standby, 5)
	setSnapshots(s.nodes[0], newHeldSnapshot(10, 0, 2))
	setSnapshots(s.nodes[2], newHeldSnapshot(20, 1))
	setSnapshots(s.nodes[3], newHeldSnapshot(10, 0, 1))
	setSnapshots(s.nodes[4], newHeldSnapshot(10, 3))
	s.requestRemoval(4)
	require.Contains(t, s.runMoves().GetMessage(), snapshotWaitMessage)
	return s
}

func TestRemovalWaitsForLastCopyOfSnapshot(t *testing.T) {
	for name, endWait := range map[string]func(s *testSite){
		"release":               func(s *testSite) { setSnapshots(s.nodes[3], newHeldSnapshot(10)) },
		"another copy":          func(s *testSite) { setSnapshots(s.nodes[1], newHeldSnapshot(10, 1)) },
		"loss of another shard": func(s *testSite) { setSnapshots(s.nodes[4]) },
		"removal of the dead holder of another shard": func(s *testSite) {
			s.nodes[4].isPaused = true
			require.Contains(s.t, s.runMoves().GetMessage(), snapshotWaitMessage)
			s.requestRemoval(5)
		},
		"repeated removal after death": func(s *testSite) {
			s.nodes[3].isPaused = true
			s.runMoves()
			s.requestRemoval(4)
		},
		"release after death": func(s *testSite) {
			s.nodes[3].isPaused = true
			s.runMoves()
			setSnapshots(s.nodes[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWaitingRemoval(t)
			endWait(s)
			require.Equal(t, pb.Procedure_SUCCEEDED, s.runMoves().GetState())
		})
	}
}

func TestRemovalWaitsForSilentHolderOfSnapshot(t *testing.T) {
	s := startWaitingRemoval(t)
	s.nodes[3].isPaused = true
	require.Contains(t, s.runMoves().GetMessage(), "repeat `plimsoll node remove 4`")
	s.nodes[3].isPaused = false
	require.Contains(t, s.runMoves().GetMessage(), snapshotWaitMessage)
}

func TestRemovalWaitsWhileHolderOfSnapshotReplaysItsLog(t *testing.T) {
	s := startWaitingRemoval(t)
	setSnapshots(s.nodes[1], &wire.HeldSnapshot{Timestamp: 10, PendingShards: []uint32{1}})
	setSnapshots(s.nodes[3], &wire.HeldSnapshot{Timestamp: 10, PendingShards: []uint32{0, 1}})
	setSnapshots(s.nodes[4], &wire.HeldSnapshot{Timestamp: 10, PendingShards: []uint32{3}})
	require.Contains(t, s.runMoves().GetMessage(), snapshotWaitMessage)
}

func TestEmptyNodeGetsNoShardWhileItHoldsSnapshot(t *testing.T) {
	s := newSiteAtVersion(t, config.Standby, 3, version.Latest, func(state *wire.SiteState) {
		state.ReplicaCount = 1
		for shard, group := range state.Shards {
			group.Nodes = []uint32{uint32(shard%2 + 1)}
		}
	})
	setSnapshots(s.nodes[2], newHeldSnapshot(10, 0))
	s.advance(time.Second)
	for _, n := range s.nodes {
		n.agent.settings.RereplicationDelayMs = 1000
	}
	s.runMoves()
	require.Nil(t, s.runMoves(), "the site moves shards to the holder of a snapshot")
	setSnapshots(s.nodes[2], newHeldSnapshot(10))
	require.Equal(t, pb.ProcedureKind_REREPLICATE, s.runMoves().GetKind())
}
