package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// submitPayment submits a commit that has read a key of shard 0, adds to one of shard 1, and overwrites one of shard 2.
func (h *harness) submitPayment() (transactionKey, *reply) {
	key, request := h.newCommit(2)
	commit := request.Commit
	commit.ReadPoint.Timestamp, commit.ReadKeys = uint64(h.epoch.Timestamp()), [][]byte{findKey(0)}
	commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: findKey(1), Amount: -1, Minimum: new(int64(0))})
	key.fingerprint = planning.ComputeFingerprint(commit)
	return key, h.submit(request)
}

func TestValueFailureIsFinalOnlyAfterValidReads(t *testing.T) {
	for failure, code := range map[wire.Failure]pb.Error_Code{
		wire.Failure_FAILURE_OUT_OF_BOUNDS: pb.Error_CONDITION_FAILED,
		wire.Failure_FAILURE_OVERFLOW:      pb.Error_INVALID_ARGUMENT,
		wire.Failure_FAILURE_NOT_INTEGER:   pb.Error_INVALID_ARGUMENT,
	} {
		for name, test := range map[string]struct {
			verdict *wire.Vote
			code    pb.Error_Code
		}{
			"valid reads": {&wire.Vote{}, code},
			"stale read":  {&wire.Vote{Failure: wire.Failure_FAILURE_CONFLICT, Key: findKey(0)}, pb.Error_CONFLICT},
			"no verdict":  {nil, pb.Error_CONFLICT},
		} {
			t.Run(failure.String()+"/"+name, func(t *testing.T) {
				h := newHarness(t)
				key, result := h.submitPayment()
				read := h.refuseAndTakeCheck(key, failure, 2)
				// Late votes do not replace the check.
				h.deliverVote(key, 1, aborted, 0)
				h.deliverVote(key, 0, prepared, 9)
				h.deliverVote(key, 2, prepared, 9)
				h.requirePending(result)
				h.deliver(2, &wire.ReadResult{RequestId: read.RequestId, Check: test.verdict})
				h.requireError(result, test.code, "")
				requireEqual(t, "aborted", result.Error.Aborted, true)
			})
		}
	}
}

func TestAbortCarriesTimestampOfRefusal(t *testing.T) {
	h := newHarness(t)
	key, _ := h.submitPayment()
	h.deliverVote(key, 0, prepared, 9)
	h.deliverVote(key, 2, prepared, 9)
	refusal := newVote(key, 1, aborted, 50)
	refusal.Failure, refusal.Key = wire.Failure_FAILURE_OUT_OF_BOUNDS, findKey(1)
	h.deliver(2, refusal)
	for _, decision := range takeMessages[*wire.Decide](h, 2) {
		requireEqual(t, "refusal timestamp", decision.Message.RefusalTimestamp, 50)
		requireEqual(t, "commit timestamp", decision.Message.CommitTimestamp, 0)
	}
}

func TestCommitThatJoinsResolutionGetsNoValueFailure(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(0, 1)
	h.deliver(1, newInDoubt(key))
	result := h.submit(request)
	h.deliverRefusal(key, 1, wire.Failure_FAILURE_CONDITION, findKey(1))
	h.requireError(result, pb.Error_CONFLICT, "")
}

func TestFirstFailureInRequestOrderIsReported(t *testing.T) {
	type refusal struct {
		shard      kv.ShardID
		failure    wire.Failure
		occurrence uint32
	}
	const condition, overflow = wire.Failure_FAILURE_CONDITION, wire.Failure_FAILURE_OVERFLOW
	for _, test := range []struct{ later, earlier refusal }{
		{refusal{1, overflow, 0}, refusal{0, condition, 0}},
		{refusal{0, condition, 0}, refusal{1, condition, 0}},
		{refusal{1, condition, 1}, refusal{0, condition, 0}},
		{refusal{0, overflow, 0}, refusal{1, overflow, 0}},
		{refusal{1, overflow, 1}, refusal{0, overflow, 0}},
	} {
		h := newHarness(t)
		key, request := h.newCommit()
		for _, shard := range []kv.ShardID{1, 0, 1} {
			request.Commit.Conditions = append(request.Commit.Conditions, &pb.Condition{Kind: pb.Condition_PRESENT, Key: findKey(shard)})
			request.Commit.Mutations = append(request.Commit.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: findKey(shard), Amount: 1})
		}
		key.fingerprint = planning.ComputeFingerprint(request.Commit)
		result := h.submit(request)
		newRefusal := func(refused refusal) *wire.Vote {
			vote := newVote(key, uint32(refused.shard), aborted, uint64(h.epoch.Timestamp())+7)
			vote.Failure, vote.Key, vote.KeyOccurrence = refused.failure, findKey(refused.shard), refused.occurrence
			return vote
		}
		h.deliver(2, newRefusal(test.later))
		h.requirePending(result)
		read := takeMessages[*wire.Read](h, 1)[0].Message
		requireEqual(t, "checked shard", read.Shard, uint32(test.earlier.shard))
		h.deliver(2, &wire.ReadResult{Shard: read.Shard, RequestId: read.RequestId, Check: newRefusal(test.earlier)})
		requireEqual(t, "key", string(result.GetError().GetKey()), string(findKey(test.earlier.shard)))
	}
}
