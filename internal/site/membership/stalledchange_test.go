package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// startChange starts request with re-replication off, and returns the moves before any copy.
func (test *rereplicationTest) startChange(request *pb.ProcedureRequest) (moves []groupMove) {
	state, _, err := startMembershipChange(test.state, request, nil)
	require.NoError(test, err)
	test.state, test.delay, test.disk.SpareBytes = state, 0, 1e13
	targets := append(slices.Clone(state.MembershipTarget.Shards), state.MembershipTarget.Control)
	for index, group := range append(slices.Clone(state.Shards), state.Control) {
		moves = append(moves, groupMove{current: group, target: targets[index], voters: group.Nodes})
	}
	return moves
}

func newRemovalRequest(node uint32) *pb.ProcedureRequest {
	return &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: node}}}
}

func TestStalledChangeCopiesNothingToDeadNode(t *testing.T) {
	for _, dead := range []kv.NodeID{3, 4} {
		test := newRereplicationTest(t, 5)
		moves := test.startChange(newRemovalRequest(1))
		test.expectPlan(false, timing.StalledChangeTimeout-time.Second, dead)
		require.Nil(t, test.redirectCopies(test.state, moves, false, test.now))
		next := test.redirectCopies(test.state, moves, false, test.now+time.Second)
		require.NotNil(t, next, test.obstacle)
		require.Equal(t, test.state.MembershipProcedure.Id, next.MembershipProcedure.Id)
		for index, group := range append(next.MembershipTarget.Shards, next.MembershipTarget.Control) {
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(group.Nodes))), 3)
			require.NotContains(t, group.Nodes, uint32(1))
			require.NotContains(t, placement.Subtract(group.Nodes, moves[index].voters), uint32(dead), "group %d", index)
		}
	}
}

func TestStalledChangeWithoutOtherNodeReportsObstacle(t *testing.T) {
	const address = "node.invalid:1"
	addition := &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_NODES, Nodes: []*pb.NodeDescription{
		{Id: 5, Site: "east", PeerAddress: address, CrossSitePeerAddress: address, ClientAddress: address},
	}}
	for dead, request := range map[kv.NodeID]*pb.ProcedureRequest{4: newRemovalRequest(1), 5: addition} {
		test := newRereplicationTest(t, 4)
		moves := test.startChange(request)
		test.expectPlan(false, timing.StalledChangeTimeout, dead)
		require.Nil(t, test.redirectCopies(test.state, moves, false, test.now))
		require.Contains(t, test.obstacle, fmt.Sprintf("nodes [%d] are dead", dead))
	}
}

func TestTwoReplicasSpreadOnlyWhileTheirNodesWork(t *testing.T) {
	test := newRereplicationTest(t, 6)
	test.state.ReplicaCount, test.disk.SpareBytes = 2, 1e13
	PlaceGroups(test.state, len(test.state.Shards))
	test.expectPlan(false, time.Hour, 1)
	for index, member := range test.state.Members {
		member.FailureDomain = fmt.Sprint("rack-", index/2)
	}
	test.expectPlan(false, time.Hour, 1)
	test.expectPlan(true, time.Second)
	require.False(t, slices.ContainsFunc(test.state.MembershipTarget.Shards, func(group *wire.Placement) bool {
		return (group.Nodes[0]+1)/2 == (group.Nodes[1]+1)/2
	}))
}
