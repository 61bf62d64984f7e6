package client

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// testHandler stores its result and closes finished. A second Finish panics.
type testHandler struct {
	build    func(Value, *OneShot) error
	result   Result
	err      error
	finished chan struct{}
}

func (h *testHandler) Build(value Value, writes *OneShot) error { return h.build(value, writes) }

func (h *testHandler) Finish(result Result, err error) {
	h.result, h.err = result, err
	close(h.finished)
}

func submitAndWait(ctx context.Context, db *Client, key []byte, build func(Value, *OneShot) error) (Result, error) {
	handler := &testHandler{build: build, finished: make(chan struct{})}
	db.Submit(ctx, key, handler)
	<-handler.finished
	return handler.result, handler.err
}

func buildCopy(value Value, writes *OneShot) error {
	writes.RequireAbsent([]byte("marker"))
	writes.Put(findKeyOfShard(0), value.Data)
	writes.Add(findKeyOfShard(1), 1)
	return nil
}

func TestSubmitCommitsAtReadPoint(t *testing.T) {
	for _, conflictCount := range []int{0, 1, 3} {
		cluster, db := startScriptedClient(t, failCommits(conflictCount, &pb.Error{Code: pb.Error_CONFLICT}))
		cluster.modify(func() { cluster.rows = map[string]string{"source": "data"} })
		result, err := submitAndWait(newTestContext(t), db, []byte("source"), buildCopy)
		require.NoError(t, err)
		ids := make(map[string]bool)
		var last *pb.CommitRequest
		for _, request := range cluster.listRequests(isCommit) {
			last = request.Commit
			ids[string(last.TransactionId)] = true
			requireEqual(t, "read keys", last.ReadKeys, [][]byte{[]byte("source")})
			requireEqual(t, "read timestamp", last.ReadPoint.Timestamp, fakeReadTimestamp)
			requireEqual(t, "priority", last.Priority, fakeReadTimestamp)
			requireEqual(t, "condition key", string(last.Conditions[0].Key), "marker")
			requireEqual(t, "value", string(last.Mutations[0].Value), "data")
		}
		requireEqual(t, "distinct ID count", len(ids), conflictCount+1)
		requireEqual(t, "result", result, Result{
			CommitTimestamp: fakeCommitTimestamp, ReadTimestamp: fakeReadTimestamp, Timeline: firstTimeline,
			TransactionID: TransactionID(last.TransactionId), AttemptCount: conflictCount + 1,
		})
	}
}

func TestSubmitResolvesLostReplyWithWholeRequest(t *testing.T) {
	for name, lose := range lossModes {
		for _, key := range [][]byte{nil, []byte("source")} {
			t.Run(name+"/"+string(key), func(t *testing.T) {
				t.Parallel()
				cluster, db := startScriptedClient(t, loseFirstCommit(lose, &pb.Response{Resolve: &pb.ResolveResponse{Committed: true, CommitTimestamp: 77}}))
				result, err := submitAndWait(newTestContext(t), db, key, buildCopy)
				require.NoError(t, err)
				requireEqual(t, "CommitTimestamp", result.CommitTimestamp, 77)
				commits := cluster.listRequests(isCommit)
				requireEqual(t, "commit count", len(commits), 1)
				requireEqual(t, "resolved request", cluster.listRequests(isResolve)[0].Resolve.Request.String(), commits[0].Commit.String())
			})
		}
	}
}

// A large commit keeps its update, and a small one has it restored from the request.
func TestSubmitLocksTheOverwrittenKeyAfterAConflict(t *testing.T) {
	for _, valueBytes := range []int{1, maxSmallCommitBytes} {
		key := []byte("source")
		cluster, db := startScriptedClient(t, failCommits(1, &pb.Error{Code: pb.Error_CONFLICT, Key: key}))
		result, err := submitAndWait(newTestContext(t), db, key, func(_ Value, writes *OneShot) error {
			writes.Put(key, make([]byte, valueBytes))
			return nil
		})
		require.NoError(t, err)
		requireEqual(t, "AttemptCount", result.AttemptCount, 2)
		commits := cluster.listRequests(isCommit)
		requireEqual(t, "the retry has a lock", commits[1].Commit.LockOwner != 0, true)
		requireEqual(t, "priority of the retry", commits[1].Commit.Priority, commits[0].Commit.Priority)
	}
}

func TestSubmitRetriesAbortedAttemptOnly(t *testing.T) {
	cluster, db := startScriptedClient(t, loseFirstCommit(lossModes["broken stream"], &pb.Response{Resolve: &pb.ResolveResponse{}}))
	result, err := submitAndWait(newTestContext(t), db, nil, buildCopy)
	require.NoError(t, err)
	requireEqual(t, "AttemptCount", result.AttemptCount, 2)
	requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 2)

	cluster, db = startScriptedClient(t, failCommits(1, &pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Permanent: true}))
	result, err = submitAndWait(newTestContext(t), db, nil, buildCopy)
	requireEqual(t, "TransactionID", requireErrorKind(t, err, ErrOutcomeUnknown).TransactionID, result.TransactionID)
	requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 1)
}

func TestSubmitSendsNoCommitWithoutValidWrites(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	ctx, errBuild := newTestContext(t), errors.New("build failed")
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	for _, test := range []struct {
		ctx      context.Context
		key      []byte
		build    func(Value, *OneShot) error
		expected error
	}{
		{ctx, []byte("key"), func(Value, *OneShot) error { return nil }, nil},
		{ctx, []byte("key"), func(value Value, writes *OneShot) error { return errors.Join(buildCopy(value, writes), errBuild) }, errBuild},
		{ctx, nil, func(_ Value, writes *OneShot) error {
			return buildCopy(Value{Data: make([]byte, MaxValueBytes+1)}, writes)
		}, ErrLimitExceeded},
		{ctx, make([]byte, MaxKeyBytes+1), buildCopy, ErrLimitExceeded},
		{canceled, nil, buildCopy, context.Canceled},
	} {
		if _, err := submitAndWait(test.ctx, db, test.key, test.build); !errors.Is(err, test.expected) {
			t.Errorf("Submit finished with %v, expected %v", err, test.expected)
		}
	}
	requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 0)
}
