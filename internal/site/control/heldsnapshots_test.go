package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestRemovalWaitsForLastCopyOfSnapshot(t *testing.T) {
	setSnapshot := func(n *testNode, timestamp uint64, shards ...uint32) {
		n.agent.config.ListHeldSnapshots = func() []*wire.HeldSnapshot { return []*wire.HeldSnapshot{{Timestamp: timestamp, Shards: shards}} }
	}
	for name, endWait := range map[string]func(s *testSite){
		"release":      func(s *testSite) { setSnapshot(s.nodes[3], 10) },
		"another copy": func(s *testSite) { setSnapshot(s.nodes[1], 10, 1) },
		"death":        func(s *testSite) { s.nodes[3].isPaused = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, config.Standby, 4)
			first := s.nodes[0].agent
			runMoves := func() *pb.Procedure {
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
			setSnapshot(s.nodes[3], 10, 0, 1)
			setSnapshot(s.nodes[0], 10, 0)
			setSnapshot(s.nodes[2], 20, 1)
			first.StartProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: 4}}}, func(*pb.Procedure, error) {})
			require.Contains(t, runMoves().GetMessage(), "snapshots that only node 4 holds")
			endWait(s)
			require.Equal(t, pb.Procedure_SUCCEEDED, runMoves().GetState())
		})
	}
}
