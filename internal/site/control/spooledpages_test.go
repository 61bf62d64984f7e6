package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestRemovalOfDeadSpoolHolderNeedsForce(t *testing.T) {
	s := newSite(t, config.Primary, 5)
	s.nodes[3].agent.config.GetCounters = func() Counters { return Counters{SpooledPageCount: 2} }
	s.requestRemoval(4)
	require.Contains(t, s.runMoves().GetMessage(), "node 4 to export 2 spooled pages")
	s.nodes[3].isPaused = true
	require.Contains(t, s.runMoves().GetMessage(), "`plimsoll node remove 4 --force`")

	var reply *pb.Procedure
	repeatRemoval := func(isForced bool) pb.Procedure_State {
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: 4}}, Force: isForced}
		s.nodes[0].agent.StartProcedure(request, func(procedure *pb.Procedure, _ error) { reply = procedure })
		return s.runMoves().GetState()
	}
	require.Equal(t, pb.Procedure_RUNNING, repeatRemoval(false))
	require.Contains(t, reply.GetMessage(), "pass --force")
	require.Equal(t, pb.Procedure_SUCCEEDED, repeatRemoval(true))
}

func TestRestartedSiteRemembersDeadSpoolHolder(t *testing.T) {
	s := newSite(t, config.Primary, 5)
	holder := s.nodes[3]
	holder.agent.config.GetCounters = func() Counters { return Counters{SpooledPageCount: 2} }
	s.advance(time.Second)
	for _, n := range s.nodes {
		s.restart(n)
	}
	holder.isPaused = true
	s.advance(5 * time.Second)
	require.Positive(t, s.getLeader().agent.GetStatus().UnmergedLostBatchCount)
	refusal := s.sendRemovalRequest(holder, false)
	s.advance(time.Second)
	require.Contains(t, refusal.Message, "node 4 is down, and may hold commits")
	s.sendRemovalRequest(holder, true)
	require.Equal(t, pb.Procedure_SUCCEEDED, s.runMoves().GetState())
	require.Zero(t, s.getLeader().agent.GetStatus().UnmergedLostBatchCount)
}

func TestRemovalWaitsUntilStartedNodeHasComparedItsReplicas(t *testing.T) {
	s := newSite(t, config.Primary, 5)
	isUncompared := true
	s.nodes[3].agent.config.GetCounters = func() Counters { return Counters{HasUncomparedReplicas: isUncompared} }
	s.requestRemoval(4)
	require.Contains(t, s.runMoves().GetMessage(), "node 4 to report that it holds no commits")
	isUncompared = false
	require.Equal(t, pb.Procedure_SUCCEEDED, s.runMoves().GetState())
}
