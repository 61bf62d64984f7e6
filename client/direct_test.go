package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// startFanOutClient returns a cluster whose primary nodes have a replica of both shards, and accept fan-out.
func startFanOutClient(t *testing.T, responses script) (*fakeCluster, *Client) {
	t.Helper()
	cluster := startFakeCluster(t)
	cluster.modify(func() {
		cluster.script = responses
		for _, node := range cluster.nodes[:2] {
			node.acceptsFanOut, node.topology.ReplicaShards = true, []uint32{0, 1}
		}
	})
	db := cluster.openClient(t, Config{MaxAttempts: 1})
	// A connection has its routes before it has recorded the flags of the same message.
	waitUntil(t, "the leaders accept a fan-out", func() bool {
		return !slices.ContainsFunc(db.pool.routes.Load().primary.connections, func(conn *connection) bool { return !conn.acceptsFanOut.Load() })
	})
	return cluster, db
}

func TestDirectReadNeedsNewerReportWithoutHigherTerm(t *testing.T) {
	const leaderID, followerID, term = 1, 2, 5
	cluster, db := startFanOutClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		if !request.Get.GetDirect() {
			return nil
		}
		return &pb.Response{Get: &pb.GetResponse{Values: []*pb.Value{{Found: true}}, Voters: []uint64{leaderID, followerID, 3}, Leader: leaderID, Term: term}}
	})
	newTerms := func(replicaID, term uint64) *pb.ReplicaTerms {
		return &pb.ReplicaTerms{ReplicaIds: []uint64{replicaID}, Terms: []uint64{term}}
	}
	for _, test := range []struct {
		name     string
		terms    *pb.ReplicaTerms
		isDirect bool
	}{
		{"the same term", newTerms(followerID, term), true},
		{"only an earlier report", nil, false},
		{"a higher term", newTerms(followerID, term+1), false},
		{"a replica that is no voter", newTerms(4, term), false},
	} {
		cluster.modify(func() { cluster.nodes[1].terms = test.terms })
		// A report can miss confirmationTimeoutTicks on a busy machine, but no read may be accepted wrongly.
		waitUntil(t, "a read is confirmed", func() bool {
			value, err := db.Get(newTestContext(t), findKeyOfShard(0))
			if require.NoError(t, err); value.Found && !test.isDirect {
				t.Fatalf("the direct read was accepted with %s", test.name)
			}
			return value.Found == test.isDirect
		})
	}
}

func TestCommitSentToAllLeadersSurvivesSilentLeader(t *testing.T) {
	cluster, db := startFanOutClient(t, func(node *fakeNode, request *pb.Request) *pb.Response {
		switch {
		case isCommit(request):
			node.silent = slices.Contains(request.Commit.VoteShards, 1)
			return &pb.Response{Commit: &pb.CommitResponse{HighestVote: 7}}
		case isResolve(request):
			return &pb.Response{Resolve: &pb.ResolveResponse{Committed: true, CommitTimestamp: 9}}
		}
		return nil
	})
	result, err := db.UpdateWithResult(newTestContext(t), updateBothShards)
	require.NoError(t, err)
	requireEqual(t, "CommitTimestamp", result.CommitTimestamp, 9)
	requireEqual(t, "count of Commit requests", len(cluster.listRequests(isCommit)), 2)
	requireEqual(t, "node of the first Resolve request", cluster.listRequests(isResolve)[0].node.address, cluster.nodes[0].address)
}

func updateBothShards(txn *Txn) error {
	_, err := txn.GetForUpdate(findKeyOfShard(0))
	txn.Put(findKeyOfShard(1), nil)
	return err
}

func TestCommitSentToAllLeaders(t *testing.T) {
	newVote := func(vote uint64) *pb.Response { return &pb.Response{Commit: &pb.CommitResponse{HighestVote: vote}} }
	newRefusal := func(code pb.Error_Code) *pb.Response {
		return &pb.Response{Error: &pb.Error{Code: code, Aborted: true}}
	}
	throttled := newErrorResponse(pb.Error_THROTTLED)
	for name, test := range map[string]struct {
		responses    [2]*pb.Response
		timestamp    Timestamp
		kind         error
		resolveCount int
	}{
		"all votes":               {[2]*pb.Response{newVote(7), newVote(9)}, 9, nil, 0},
		"one outcome":             {[2]*pb.Response{throttled, {Commit: &pb.CommitResponse{CommitTimestamp: 8}}}, 8, nil, 0},
		"a vote and a refusal":    {[2]*pb.Response{newVote(7), newRefusal(pb.Error_CONFLICT)}, 0, ErrConflict, 0},
		"a refusal with a reason": {[2]*pb.Response{newRefusal(pb.Error_CONFLICT), newRefusal(pb.Error_CONDITION_FAILED)}, 0, ErrConditionFailed, 0},
		"no node has started":     {[2]*pb.Response{throttled, throttled}, 0, ErrThrottled, 0},
		"one node has started":    {[2]*pb.Response{newVote(7), throttled}, 0, ErrThrottled, 1},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, db := startFanOutClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
				if request.Commit == nil {
					return nil
				}
				return test.responses[request.Commit.VoteShards[0]].CloneVT()
			})
			result, err := db.UpdateWithResult(newTestContext(t), updateBothShards)
			if test.kind != nil {
				_ = requireErrorKind(t, err, test.kind)
			}
			requireEqual(t, "CommitTimestamp", result.CommitTimestamp, test.timestamp)
			requireEqual(t, "count of Resolve requests", len(cluster.listRequests(isResolve)), test.resolveCount)
		})
	}
}

func TestCommitWithoutLockOwnerIsSentToOneLeader(t *testing.T) {
	cluster, db := startFanOutClient(t, nil)
	require.NoError(t, db.Update(newTestContext(t), func(txn *Txn) error {
		_, err := txn.Get(findKeyOfShard(0))
		txn.Put(findKeyOfShard(1), nil)
		return err
	}))
	commits := cluster.listRequests(isCommit)
	require.Len(t, commits, 1)
	require.Empty(t, commits[0].Commit.VoteShards)
}
