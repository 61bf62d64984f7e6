package gateway

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// testRecordLimit is the limit of every caller, also of one with testBytesPerSecond.
const testBytesPerSecond, testRecordLimit = 128, minAbortRecordLimit

// answerQueries gives every query the vote state, and returns their number.
func (h *harness) answerQueries(state wire.TxnState) int {
	queries := actortest.Take[*wire.Query](h.env)
	for _, sent := range queries {
		query := sent.Message
		h.deliverVote(transactionKey{query.TxnID(), kv.Fingerprint(query.Fingerprint)}, query.Shard, state, uint64(h.epoch.Timestamp()))
	}
	// Take scans all messages that are left, so thousands of decisions must not accumulate.
	actortest.Take[*wire.Decide](h.env)
	return len(queries)
}

// resolveNewIDs sends count resolutions with four participants, and returns the number of queries and the last reply.
func (h *harness) resolveNewIDs(options CallOptions, count int, state wire.TxnState) (queryCount int, last *reply) {
	for range count {
		_, commit := h.newCommit(0, 1, 2, 3)
		last = h.submitWithOptions(newResolve(commit), options)
		queryCount += h.answerQueries(state)
	}
	return queryCount, last
}

func TestResolveIsChargedToItsCaller(t *testing.T) {
	h := newHarness(t)
	expectedCount := testRecordLimit
	for _, options := range []CallOptions{
		{Caller: h.gateway.GetCallers().GetCaller("customs"), MaxBytesPerSecond: testBytesPerSecond},
		{Caller: h.gateway.GetCallers().GetCaller("billing")},
		{},
	} {
		queryCount, last := h.resolveNewIDs(options, testRecordLimit/4+1, aborted)
		require.Equal(t, expectedCount, queryCount)
		h.requireError(last, pb.Error_THROTTLED, "abort records")
		expectedCount /= 2
	}

	key, _ := h.newCommit(0, 1)
	h.deliver(2, &wire.InDoubt{
		IdHigh: key.id.High, IdLow: key.id.Low, Fingerprint: uint64(key.fingerprint), Timeline: testTimeline, Participants: kv.ShardList{}.Append(0).Append(1),
	})
	require.Equal(t, 2, h.answerQueries(aborted), "queries for an in-doubt transaction")
}

func TestAbortRecordLimitCountsOnlyRecentAborts(t *testing.T) {
	h := newHarness(t)
	options := CallOptions{Caller: h.gateway.GetCallers().GetCaller("customs"), MaxBytesPerSecond: testBytesPerSecond}
	queryCount, _ := h.resolveNewIDs(options, testRecordLimit/2, committed)
	require.Equal(t, 2*testRecordLimit, queryCount, "queries for committed transactions")
	for _, expectedCount := range []float64{testRecordLimit, testRecordLimit * (1 - 1/math.E)} {
		queryCount, _ = h.resolveNewIDs(options, testRecordLimit/2, aborted)
		require.InDelta(t, expectedCount, queryCount, 4)
		h.advance(timing.OutcomeRetention)
	}
}

func TestAbortRecordsOfManyCallersLeaveRoomForAnother(t *testing.T) {
	h, totalCount := newHarness(t), 0
	resolve := func(name string, count int) (queryCount int, last *reply) {
		return h.resolveNewIDs(CallOptions{Caller: h.gateway.GetCallers().GetCaller(name)}, count, aborted)
	}
	for elapsed := time.Duration(0); elapsed < timing.OutcomeRetention; elapsed += timing.OutcomeRetention / 5 {
		for index := range 8 {
			queryCount, _ := resolve(fmt.Sprint("team", index), 1000)
			totalCount += queryCount
		}
		queryCount, _ := resolve("billing", 100)
		require.Equal(t, 400, queryCount)
		h.advance(timing.OutcomeRetention / 5)
	}
	require.Less(t, totalCount, 4*testRecordLimit)
}

func TestThrottledCommitsAreChargedForTheirAbortRecords(t *testing.T) {
	h := newHarness(t)
	options := CallOptions{Caller: h.gateway.GetCallers().GetCaller("customs"), MaxBytesPerSecond: testBytesPerSecond}
	h.requirePending(h.submitWithOptions(h.newSizedCommit(10_000), options))
	for index := range testRecordLimit / 4 {
		_, commit := h.newCommit(0, 1, 2, 3)
		commit.Commit.Repeatable = true
		result := h.submitWithOptions(commit, options)
		if queryCount := h.answerQueries(aborted); 4*index < testRecordLimit/2 {
			require.Equal(t, 4, queryCount)
			h.requireError(result, pb.Error_THROTTLED, "bytes per second")
		} else {
			require.Zero(t, queryCount)
			h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "abort records")
			require.False(t, result.Error.Aborted, "an abort without a record")
		}
	}
	queryCount, _ := h.resolveNewIDs(options, testRecordLimit/2, aborted)
	require.Equal(t, testRecordLimit/2, queryCount, "the half that is left for Resolve")
}

func TestCommitsAreChargedOnlyWhileOutcomeMemoryIsLow(t *testing.T) {
	const commitCount, admittedCount = 1100, minAbortRecordLimit / 2 / lowMemoryRecordWeight / 4
	h := newHarness(t)
	countAdmitted := func(name string) (count int) {
		for range commitCount {
			key, commit := h.newCommit(0, 1, 2, 3)
			result := h.submitWithOptions(commit, CallOptions{Caller: h.gateway.GetCallers().GetCaller(name)})
			for _, sent := range actortest.Take[*wire.Prepare](h.env) {
				h.deliverVote(key, sent.Message.Shard, prepared, uint64(h.epoch.Timestamp()))
			}
			if actortest.Take[*wire.Decide](h.env); result.Error == nil {
				count++
			}
		}
		return count
	}
	require.Equal(t, commitCount, countAdmitted("customs"))
	h.deliver(2, &wire.Leaders{Shards: []uint32{3}, Terms: []uint64{1}, IsOutcomeMemoryLow: true})
	require.Equal(t, []int{admittedCount, 0, admittedCount / 4 * 3}, []int{countAdmitted("customs"), countAdmitted("customs"), countAdmitted("billing")})
}
