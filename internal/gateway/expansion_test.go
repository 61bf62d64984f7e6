package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newRangeDelete(start, end string) *pb.Mutation {
	return &pb.Mutation{Kind: pb.Mutation_DELETE_RANGE, Range: &pb.KeyRange{Start: []byte(start), End: []byte(end)}}
}

func (h *harness) newRangeDeleteCommit(start, end string) *pb.Request {
	_, request := h.newCommit()
	request.Commit.Mutations = []*pb.Mutation{newRangeDelete(start, end)}
	return request
}

// answerKeyPage answers the only pending read.
func (h *harness) answerKeyPage(page *wire.ReadResult) {
	read := takeMessages[*wire.Read](h, 1)[0]
	page.Shard, page.RequestId = read.Message.Shard, read.Message.RequestId
	h.deliver(read.To, page)
}

func TestRangeDeleteInvolvesShardsWithoutRows(t *testing.T) {
	h := newHarness(t, withDeploymentVersion(version.V4))
	request := h.newRangeDeleteCommit("a", "b")
	h.submit(request)
	h.answerReads([]*pb.Row{{Key: []byte("a1")}, {Key: []byte("b")}})
	prepares := takeMessages[*wire.Prepare](h, testShardCount)
	for _, sent := range prepares {
		var expected kv.Mutations
		if kv.ShardID(sent.Message.Shard) == kv.ShardOfKey([]byte("a1"), testShardCount) {
			expected = expected.Append(kv.Mutation{Kind: kv.Delete, Key: []byte("a1")})
		}
		require.Equal(t, expected, kv.Mutations(sent.Message.Mutations))
		require.Len(t, sent.Message.ReadRanges, 1)
	}

	resolver := newHarness(t, withDeploymentVersion(version.V4))
	resolver.submit(newResolve(request))
	query := takeMessages[*wire.Query](resolver, testShardCount)[0].Message
	require.Equal(t, prepares[0].Message.Fingerprint, query.Fingerprint)
}

func TestResentRangeDeleteReportsItsCommitAfterTheRangeHasGrown(t *testing.T) {
	h := newHarness(t, withDeploymentVersion(version.V4))
	request := h.newRangeDeleteCommit("{a}0", "{a}9")
	request.Commit.Repeatable = true
	result := h.submit(request)
	h.answerKeyPage(&wire.ReadResult{Rows: slices.Repeat([]*pb.Row{{Key: []byte("{a}1")}}, kv.MaxTransactionKeys+1)})
	h.requirePending(result)
	query := takeMessages[*wire.Query](h, 1)[0].Message
	h.deliverVote(transactionKey{query.TxnID(), kv.Fingerprint(query.Fingerprint)}, query.Shard, committed, 9)
	h.answerEpochFetch()
	requireEqual(t, "commit timestamp", result.GetCommit().GetCommitTimestamp(), 9)
}

func TestRangeDeleteThatJoinsItsDuplicateChecksTheFailedCondition(t *testing.T) {
	h := newHarness(t, withDeploymentVersion(version.V4))
	request := h.newRangeDeleteCommit("a", "b")
	request.Commit.Conditions = []*pb.Condition{{Kind: pb.Condition_PRESENT, Key: findKey(0)}}
	first := h.submit(request)
	h.answerReads(nil)
	key := getTransactionKey(takeMessages[*wire.Prepare](h, testShardCount)[0].Message)
	duplicate := h.submit(request.CloneVT())
	h.deliverRefusal(key, 0, wire.Failure_FAILURE_CONDITION, findKey(0))
	for _, check := range takeMessages[*wire.Read](h, 2*(testShardCount-1)) {
		h.deliver(check.To, &wire.ReadResult{Shard: check.Message.Shard, RequestId: check.Message.RequestId, Check: &wire.Vote{}})
	}
	h.requireError(first, pb.Error_CONDITION_FAILED, "does not hold")
	h.requireError(duplicate, pb.Error_CONDITION_FAILED, "does not hold")
}

func TestExpandedCommitCountsAsLargeWrite(t *testing.T) {
	h := newHarness(t, withDeploymentVersion(version.V4))
	calls := h.gateway.calls
	result := h.submit(h.newRangeDeleteCommit("{a}0", "{a}9"))
	h.answerKeyPage(&wire.ReadResult{Rows: slices.Repeat([]*pb.Row{{Key: make([]byte, 1<<10)}}, minLargeWriteBytes>>10)})
	h.advance(timing.TickInterval)
	prepare := takeMessages[*wire.Prepare](h, 1)[0].Message
	require.Greater(t, min(calls.overload.byteCount, calls.largeWrites.usedBytes), minLargeWriteBytes)
	h.deliverVote(getTransactionKey(prepare), prepare.Shard, committed, 9)
	require.NotNil(t, result.GetCommit())
	require.Zero(t, [...]int{calls.overload.byteCount, calls.largeWrites.usedBytes, calls.reads.speculativeBytes, calls.reads.largeBytes})
}

func TestRangeDeleteIsValidatedFromItsReadPoint(t *testing.T) {
	h := newHarness(t)
	request := h.newRangeDeleteCommit("{a}0", "{a}9")
	id, _ := kv.DecodeTxnID(request.Commit.TransactionId)
	readTimestamp := uint64(id.Epoch().Timestamp()) + 1
	request.Commit.ReadPoint = &pb.ReadPoint{Timestamp: readTimestamp, Timeline: testTimeline}
	h.submit(request)
	h.answerKeyPage(&wire.ReadResult{})
	require.Equal(t, readTimestamp, takeMessages[*wire.Prepare](h, 1)[0].Message.StartTimestamp)
}

func TestRangeDeleteIsListedAtTheFinalTimestampOfADirectRead(t *testing.T) {
	h := newHarness(t)
	request := h.newRangeDeleteCommit("{a}0", "{a}9")
	id, _ := kv.DecodeTxnID(request.Commit.TransactionId)
	lowerBound, finalTimestamp := uint64(id.Epoch().Timestamp()), uint64((id.Epoch() + 5).Timestamp())
	binding := &pb.LeaderBinding{Shard: uint32(kv.ShardOfKey([]byte("{a}"), testShardCount)), LeaderToken: testLeaderToken, PendingFetch: 3}
	request.Commit.ReadKeys = [][]byte{[]byte("{a}")}
	request.Commit.ReadPoint = &pb.ReadPoint{Timestamp: lowerBound, Timeline: testTimeline, Binding: binding}
	h.submit(request)
	query := takeMessages[*wire.Read](h, 1)[0]
	require.Equal(t, binding.PendingFetch, query.Message.PendingFetch)
	h.deliver(query.To, &wire.ReadResult{Shard: binding.Shard, RequestId: query.Message.RequestId, Timestamp: finalTimestamp})
	h.answerKeyPage(&wire.ReadResult{})
	prepare := takeMessages[*wire.Prepare](h, 1)[0].Message
	require.Equal(t, [3]uint64{finalTimestamp, testLeaderToken, 0}, [3]uint64{prepare.StartTimestamp, prepare.LeaderToken, prepare.PendingFetch})
}
