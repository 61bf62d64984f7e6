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

func (s *testSite) sendProcedureRequest(request *pb.ProcedureRequest) (result *pb.Procedure) {
	s.t.Helper()
	s.nodes[0].agent.StartProcedure(request, func(procedure *pb.Procedure, _ error) { result = procedure })
	s.advance(time.Second)
	require.NotNil(s.t, result)
	return result
}

func TestRepeatedRequestDoesNotUndoLaterProcedure(t *testing.T) {
	s := newSiteAtVersion(t, config.Primary, 3, version.Latest)
	s.advance(time.Second)
	suspension := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true, RequestId: 1}
	require.Equal(t, pb.Procedure_SUCCEEDED, s.sendProcedureRequest(suspension).State)
	require.Equal(t, pb.Procedure_SUCCEEDED, s.sendProcedureRequest(&pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY, RequestId: 2}).State)
	require.Equal(t, pb.Procedure_SUCCEEDED, s.sendProcedureRequest(suspension).State)
	require.NotEqual(t, wire.LimitState_LIMIT_SUSPENDED, s.getLeader().agent.GetState().LimitState)
}

func TestReplacedProcedureKeepsItsResult(t *testing.T) {
	for _, kind := range []pb.ProcedureKind{pb.ProcedureKind_SWITCHOVER, pb.ProcedureKind_REMOVE_NODES} {
		s := newSite(t, config.Primary, 4)
		s.advance(time.Second)
		addSucceededProcedure := func(requestID uint64) *pb.Procedure {
			leader := s.getLeader().agent.leader
			next := leader.state.CloneSuccessor()
			procedure := &pb.Procedure{Id: next.Version, Kind: kind, RequestId: requestID, State: pb.Procedure_SUCCEEDED}
			if isMembershipChange(kind) {
				next.MembershipProcedure = procedure
			} else {
				next.SiteProcedure = procedure
			}
			leader.proposeState(next)
			s.advance(100 * time.Millisecond)
			return &pb.Procedure{Id: procedure.Id, Kind: kind, RequestId: requestID, State: pb.Procedure_RUNNING}
		}
		first := addSucceededProcedure(1)
		addSucceededProcedure(2)
		followed, err := s.nodes[1].agent.GetProcedure(first)
		require.NoError(t, err)
		require.Equal(t, pb.Procedure_SUCCEEDED, followed.State)
		request := &pb.ProcedureRequest{Kind: kind, RequestId: 1, Nodes: []*pb.NodeDescription{{Id: 4}}}
		require.Equal(t, first.Id, s.sendProcedureRequest(request).Id)

		for index := range uint64(maxPastProcedureCount) {
			addSucceededProcedure(3 + index)
		}
		state := s.getLeader().agent.GetState()
		require.Len(t, state.PastProcedures, maxPastProcedureCount)
		request.ProcedureId = first.Id
		require.True(t, s.sendProcedureRequest(request).ResultUnknown)
		require.Equal(t, state.Version, s.getLeader().agent.GetState().Version)
	}
}

func TestForgottenRequestDoesNotRunAgain(t *testing.T) {
	s := newSiteAtVersion(t, config.Primary, 3, version.Latest)
	s.advance(time.Second)
	newRequest := func(kind pb.ProcedureKind, requestID uint64) *pb.ProcedureRequest {
		return &pb.ProcedureRequest{Kind: kind, AllowUnreportedLoss: true, RequestId: requestID, KnownProcedureCount: s.nodes[0].agent.GetStatus().ProcedureCount}
	}
	first := newRequest(pb.ProcedureKind_SUSPEND_STANDBY, 1)
	require.Equal(t, pb.Procedure_SUCCEEDED, s.sendProcedureRequest(first).State)
	for index := range uint64(maxPastProcedureCount + 1) {
		require.Equal(t, index >= maxPastProcedureCount, s.sendProcedureRequest(first).ResultUnknown, "after %d later procedures", index)
		kind := []pb.ProcedureKind{pb.ProcedureKind_RESUME_STANDBY, pb.ProcedureKind_SUSPEND_STANDBY}[index%2]
		require.Equal(t, pb.Procedure_SUCCEEDED, s.sendProcedureRequest(newRequest(kind, 2+index)).State)
	}
	require.True(t, s.sendProcedureRequest(first).ResultUnknown)
	require.NotEqual(t, wire.LimitState_LIMIT_SUSPENDED, s.getLeader().agent.GetState().LimitState)
}
