package client

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestCommitGoesToShardLeaderWithEpochAndTimeline(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	for shard := range 2 {
		result, err := commitPut(newTestContext(t), db, findKeyOfShard(shard))
		require.NoError(t, err)
		request := cluster.listRequests(isCommit)[shard]
		requireEqual(t, "node ID", request.node.topology.NodeId, uint32(shard+1))
		id, _ := kv.DecodeTxnID(request.Commit.TransactionId)
		requireEqual(t, "ID epoch", id.Epoch(), fakeEpoch)
		requireEqual(t, "timeline", request.Commit.ReadPoint.Timeline, firstTimeline)
		requireEqual(t, "result", result, Result{
			CommitTimestamp: fakeCommitTimestamp, TransactionID: TransactionID(request.Commit.TransactionId), Timeline: firstTimeline, AttemptCount: 1,
		})
	}
}

func TestRetryHasNewIDAndSamePriority(t *testing.T) {
	for _, code := range []pb.Error_Code{pb.Error_CONFLICT, pb.Error_THROTTLED, pb.Error_UNAVAILABLE, pb.Error_WRONG_SITE, pb.Error_SNAPSHOT_EXPIRED} {
		t.Run(code.String(), func(t *testing.T) {
			failTwice := failCommits(2, &pb.Error{Code: code})
			cluster, db := startScriptedClient(t, func(node *fakeNode, request *pb.Request) *pb.Response {
				node.epoch++
				return failTwice(node, request)
			})
			result, err := commitPut(newTestContext(t), db, []byte("key"))
			require.NoError(t, err)
			requireEqual(t, "AttemptCount", result.AttemptCount, 3)
			ids := make(map[string]bool)
			for _, request := range cluster.listRequests(isCommit) {
				ids[string(request.Commit.TransactionId)] = true
				requireEqual(t, "priority", request.Commit.Priority, fakeEpoch<<16)
			}
			requireEqual(t, "distinct ID count", len(ids), 3)
		})
	}
}

func TestFinalErrorsAreNotRetried(t *testing.T) {
	for code, kind := range map[pb.Error_Code]error{
		pb.Error_CONDITION_FAILED:  ErrConditionFailed,
		pb.Error_LIMIT_EXCEEDED:    ErrLimitExceeded,
		pb.Error_INVALID_ARGUMENT:  ErrInvalidArgument,
		pb.Error_PERMISSION_DENIED: ErrPermissionDenied,
	} {
		_, db := startScriptedClient(t, failCommits(1, &pb.Error{Code: code, Key: []byte("cause")}))
		_, err := commitPut(newTestContext(t), db, []byte("key"))
		requireEqual(t, "Error.Key", string(requireErrorKind(t, err, kind).Key), "cause")
	}
}

// lossModes lists the ways in which a node can lose the reply to a commit.
var lossModes = map[string]func(*fakeNode) *pb.Response{
	"broken stream":   func(node *fakeNode) *pb.Response { node.breakStream = true; return noResponse },
	"silence":         func(node *fakeNode) *pb.Response { node.silent = true; return noResponse },
	"unknown outcome": func(*fakeNode) *pb.Response { return newErrorResponse(pb.Error_OUTCOME_UNKNOWN) },
	"unknown code":    func(*fakeNode) *pb.Response { return newErrorResponse(99) },
}

// loseFirstCommit returns a script that loses one reply, and answers Resolve with
// resolutions in order. The last one repeats.
func loseFirstCommit(lose func(*fakeNode) *pb.Response, resolutions ...*pb.Response) script {
	lost := false
	return func(node *fakeNode, request *pb.Request) *pb.Response {
		switch {
		case request.Commit != nil && !lost:
			lost = true
			return lose(node)
		case request.Resolve != nil:
			response := &pb.Response{Resolve: resolutions[0].Resolve, Error: resolutions[0].Error}
			resolutions = resolutions[min(1, len(resolutions)-1):]
			return response
		}
		return nil
	}
}

func TestLostReplyIsResolvedAndNeverResent(t *testing.T) {
	for name, lose := range lossModes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, db := startScriptedClient(t, loseFirstCommit(lose,
				newErrorResponse(pb.Error_UNAVAILABLE), newErrorResponse(pb.Error_OUTCOME_UNKNOWN), newErrorResponse(pb.Error_THROTTLED),
				&pb.Response{Resolve: &pb.ResolveResponse{Committed: true, CommitTimestamp: 77}}))
			result, err := commitPut(newTestContext(t), db, findKeyOfShard(0))
			require.NoError(t, err)
			requireEqual(t, "CommitTimestamp", result.CommitTimestamp, 77)
			commits := cluster.listRequests(isCommit)
			requireEqual(t, "commit count", len(commits), 1)
			resolve := cluster.listRequests(isResolve)[0]
			requireEqual(t, "resolving node ID", resolve.node.topology.NodeId, 2)
			requireEqual(t, "resolved request", resolve.Resolve.Request.String(), commits[0].Commit.String())
		})
	}
}

func TestAbortedAttemptIsRetried(t *testing.T) {
	cluster, db := startScriptedClient(t, loseFirstCommit(lossModes["broken stream"], &pb.Response{Resolve: &pb.ResolveResponse{}}))
	result, err := commitPut(newTestContext(t), db, []byte("key"))
	require.NoError(t, err)
	requireEqual(t, "AttemptCount", result.AttemptCount, 2)
	commits := cluster.listRequests(isCommit)
	if bytes.Equal(commits[0].Commit.TransactionId, commits[1].Commit.TransactionId) {
		t.Fatal("the second attempt reused the transaction ID")
	}
}

func TestUnresolvableCommitReportsUnknownOutcome(t *testing.T) {
	for name, resolution := range map[string]*pb.Response{
		"permanent": {Error: &pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Permanent: true}},
		"expired":   newErrorResponse(pb.Error_SNAPSHOT_EXPIRED),
		"denied":    newErrorResponse(pb.Error_PERMISSION_DENIED),
	} {
		t.Run(name, func(t *testing.T) {
			cluster, db := startScriptedClient(t, loseFirstCommit(lossModes["broken stream"], resolution))
			_, err := commitPut(newTestContext(t), db, []byte("key"))
			commits := cluster.listRequests(isCommit)
			requireEqual(t, "commit count", len(commits), 1)
			requireEqual(t, "Error.TransactionID", requireErrorKind(t, err, ErrOutcomeUnknown).TransactionID[:], commits[0].Commit.TransactionId)
		})
	}
}

func TestInterruptedCommitReportsUnknownOutcome(t *testing.T) {
	for name, interrupt := range map[string]func(*Client, context.CancelFunc){
		"canceled context": func(_ *Client, cancel context.CancelFunc) { cancel() },
		"closed client":    func(db *Client, _ context.CancelFunc) { _ = db.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, db := startScriptedClient(t, func(*fakeNode, *pb.Request) *pb.Response { return noResponse })
			ctx, cancel := context.WithCancel(newTestContext(t))
			defer cancel()
			outcome := make(chan error)
			go func() { outcome <- db.Put(ctx, []byte("key"), nil) }()
			waitUntil(t, "the commit has arrived", func() bool { return len(cluster.listRequests(isCommit)) == 1 })
			interrupt(db, cancel)
			_ = requireErrorKind(t, <-outcome, ErrOutcomeUnknown)
		})
	}
}

func TestContextCanceledBeforeSendIsDefinite(t *testing.T) {
	_, db := startScriptedClient(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := db.Put(ctx, []byte("key"), nil); !errors.Is(err, context.Canceled) || errors.Is(err, ErrOutcomeUnknown) {
		t.Fatalf("got error %v, expected context.Canceled and a known outcome", err)
	}
}

func TestMissingEpochIsFetchedWithBegin(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.modify(func() { cluster.nodes[0].epoch = 0 })
	result, err := commitPut(newTestContext(t), cluster.openClient(t, Config{}), findKeyOfShard(0))
	require.NoError(t, err)
	id, _ := kv.DecodeTxnID(result.TransactionID[:])
	requireEqual(t, "ID epoch", id.Epoch(), kv.Timestamp(fakeReadTimestamp).Epoch())
}

func TestMaxAttemptsEndsRetries(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.modify(func() { cluster.script = failCommits(-1, &pb.Error{Code: pb.Error_THROTTLED}) })
	db := cluster.openClient(t, Config{MaxAttempts: 3})
	result, err := commitPut(newTestContext(t), db, []byte("key"))
	_ = requireErrorKind(t, err, ErrThrottled)
	requireEqual(t, "AttemptCount", result.AttemptCount, 3)
}

func TestLimitsAreCheckedBeforeSending(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	for limit, build := range map[int]func(*OneShot){
		MaxKeyBytes:   func(o *OneShot) { o.Delete(make([]byte, MaxKeyBytes+1)) },
		MaxValueBytes: func(o *OneShot) { o.Put([]byte("key"), make([]byte, MaxValueBytes+1)) },
		MaxTransactionBytes: func(o *OneShot) {
			for index := range byte(4) {
				o.Put([]byte{index}, make([]byte, MaxValueBytes))
			}
		},
		MaxTransactionKeys: func(o *OneShot) {
			for index := range MaxTransactionKeys + 1 {
				o.Delete([]byte(strconv.Itoa(index)))
			}
		},
	} {
		var transaction OneShot
		build(&transaction)
		_, err := db.Commit(newTestContext(t), &transaction)
		if message := requireErrorKind(t, err, ErrLimitExceeded).Message; !strings.Contains(message, strconv.Itoa(limit)) {
			t.Errorf("message %q does not name the limit %d", message, limit)
		}
	}
	requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 0)
}

func TestOneShotCopiesArgumentsAndResets(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	var transaction OneShot
	transaction.AddBounded([]byte("old"), 1, 0, 5)
	transaction.RequireAbsent([]byte("old"))
	transaction.Reset()
	buffer := []byte("new")
	transaction.Put(buffer, buffer)
	copy(buffer, "bad")
	_, err := db.Commit(newTestContext(t), &transaction)
	require.NoError(t, err)
	request := cluster.listRequests(isCommit)[0].Commit
	requireEqual(t, "condition count", len(request.Conditions), 0)
	requireEqual(t, "mutations", request.Mutations, []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte("new"), Value: []byte("new")}})
}

func TestCommitThatExpiredBeforeItArrivedIsRetried(t *testing.T) {
	_, db := startScriptedClient(t, failCommits(1, &pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Permanent: true, NotPrepared: true}))
	result, err := commitPut(newTestContext(t), db, []byte("key"))
	require.NoError(t, err)
	requireEqual(t, "attempt count", result.AttemptCount, 2)
}
