package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// newSingleReplicaStandby returns a site whose third node has the only replica of every shard.
func newSingleReplicaStandby(t *testing.T) (s *testSite, host *testNode) {
	s = newSite(t, config.Standby, 4)
	host, leader := s.nodes[2], s.getLeader().agent.leader
	next := leader.state.CloneSuccessor()
	next.ReplicaCount = 1
	for _, group := range next.Shards {
		group.Nodes = []uint32{uint32(host.id)}
	}
	leader.proposeState(next)
	s.advance(time.Second)
	return s, host
}

// sendRemovalRequest returns a procedure that is filled in when the leader replies.
func (s *testSite) sendRemovalRequest(n *testNode, isForced bool) *pb.Procedure {
	request, result := newRemovalRequest(uint32(n.id)), &pb.Procedure{}
	request.Force = isForced
	s.nodes[0].agent.StartProcedure(request, func(procedure *pb.Procedure, err error) {
		require.NoError(s.t, err)
		result.State, result.Message = procedure.State, procedure.Message
	})
	return result
}

func (s *testSite) listLostNodes() []uint32 {
	return s.nodes[0].agent.GetState().MembershipTarget.GetLost()
}

func TestRemovalWithoutRunningNodesKeepsDiskDuringShortSilence(t *testing.T) {
	s, host := newSingleReplicaStandby(t)
	host.isPaused = true
	s.advance(time.Second)
	result := s.sendRemovalRequest(host, false)
	s.advanceWithHeartbeats(timing.NodeRestartTimeout-2*time.Second, s.newPrimaryHeartbeat())
	require.Empty(t, s.listLostNodes())
	s.advanceWithHeartbeats(3*time.Second, s.newPrimaryHeartbeat())
	require.Equal(t, pb.Procedure_RUNNING, result.State, result.Message)
	require.Equal(t, []uint32{uint32(host.id)}, s.listLostNodes())
}

func TestRemovalGivesUpUnexportedCommitsOnlyWithForce(t *testing.T) {
	s, host := newSingleReplicaStandby(t)
	s.report(10, 10, func(shards []*wire.ShardReport) { shards[0].LostBatchCount = 1 })
	host.isPaused = true
	s.advance(timing.NodeRestartTimeout + time.Second)
	result := s.sendRemovalRequest(host, false)
	s.advance(time.Second)
	require.Contains(t, result.Message, "shards [0] on them may hold lost commits")
	require.Empty(t, s.listLostNodes())
	s.sendRemovalRequest(host, true)
	s.advance(time.Second)
	require.Equal(t, []uint32{uint32(host.id)}, s.listLostNodes())
}

func TestRemovalDuringRejoinExemptsOnlyShardsOfLostNodes(t *testing.T) {
	l := newSite(t, config.Standby, 4).getLeader().agent.leader
	// No shard has reported the new mode.
	l.state = l.state.CloneVT()
	l.state.Mode.Version++
	l.state.Mode.ForkTimestamp, l.state.Mode.ExportsPrepares = 10, true
	l.state.Remote = &wire.SiteSummary{Timelines: []*wire.Timeline{{Tombstones: wire.Timeline_RECORDING}}}
	l.state.SiteProcedure = &pb.Procedure{Kind: pb.ProcedureKind_REJOIN, State: pb.Procedure_RUNNING}
	l.state.Shards = []*wire.Placement{{Nodes: []uint32{3}}, {Nodes: []uint32{4}}}
	l.state.LostNodes = []uint32{4}
	require.Empty(t, l.getMembershipView().ListShardsWithUnexportedCommits([]uint32{4}))
	require.Equal(t, []uint32{0}, l.getMembershipView().ListShardsWithUnexportedCommits([]uint32{3, 4}))
}

func TestRemovalTrustsOnlySurvivorsWithALeader(t *testing.T) {
	s := newSite(t, config.Standby, 3)
	s.report(10, 10, func(shards []*wire.ShardReport) { shards[0].LostBatchCount = 1 })
	l := s.getLeader().agent.leader
	entry := &l.monitor.table[0]
	follower := []uint32{uint32(entry.leader)%3 + 1}
	require.Empty(t, l.getMembershipView().ListShardsWithUnexportedCommits(follower))
	// Of the other two voters, one may be outdated and one may have an empty disk.
	entry.receivedAt -= timing.ShardReportTimeout
	require.Equal(t, []uint32{0}, l.getMembershipView().ListShardsWithUnexportedCommits(follower))
}

func TestRemovalDistrustsReportsFromBeforeAnAwaitedFork(t *testing.T) {
	s, host := newSingleReplicaStandby(t)
	s.report(10, 10, nil)
	l, nodes := s.getLeader().agent.leader, []uint32{uint32(host.id)}
	l.state = l.state.CloneVT()
	l.state.Remote = &wire.SiteSummary{Timelines: l.state.CloneVT().Timelines}
	require.Empty(t, l.getMembershipView().ListShardsWithUnexportedCommits(nodes))
	l.state.Remote.Timelines = append(l.state.Remote.Timelines, &wire.Timeline{Id: l.state.Mode.Timeline + 1, ForkTimestamp: 5})
	require.Contains(t, l.getMembershipView().ListShardsWithUnexportedCommits(nodes), uint32(0))
}

func newRemovalRequest(node uint32) *pb.ProcedureRequest {
	return &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: node}}}
}
