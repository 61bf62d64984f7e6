package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// refuseAndTakeCheck lets shard 1 refuse key with failure, and returns the only check, which must be for shard 0.
func (h *harness) refuseAndTakeCheck(key transactionKey, failure wire.Failure, decisionCount int) *wire.Read {
	h.Helper()
	timestamp := uint64(h.epoch.Timestamp()) + 7
	refusal := newVote(key, 1, aborted, timestamp)
	refusal.Failure, refusal.Key = failure, findKey(1)
	h.deliver(2, refusal)
	takeMessages[*wire.Decide](h, decisionCount)
	read := takeMessages[*wire.Read](h, 1)[0].Message
	requireEqual(h, "shard", read.Shard, 0)
	requireEqual(h, "timestamp", read.Timestamp, timestamp)
	return read
}

func TestEarlierConditionIsCheckedAtTimestampOfFailure(t *testing.T) {
	for failure, expectedShard := range map[wire.Failure]kv.ShardID{wire.Failure_FAILURE_NONE: 1, wire.Failure_FAILURE_CONDITION: 0} {
		h := newHarness(t)
		key, request := h.newCommit()
		for shard := range kv.ShardID(3) {
			request.Commit.Conditions = append(request.Commit.Conditions, &pb.Condition{Kind: pb.Condition_PRESENT, Key: findKey(shard)})
		}
		key.fingerprint = planning.ComputeFingerprint(request.Commit)
		result := h.submit(request)
		h.deliverVote(key, 0, prepared, 9)
		read := h.refuseAndTakeCheck(key, wire.Failure_FAILURE_CONDITION, 2)
		h.requirePending(result)
		h.deliver(2, &wire.ReadResult{RequestId: read.RequestId, Check: &wire.Vote{Failure: failure, Key: findKey(0)}})
		h.requireError(result, pb.Error_CONDITION_FAILED, "")
		requireEqual(t, "key", string(result.Error.Key), string(findKey(expectedShard)))
		requireEqual(t, "aborted", result.Error.Aborted, true)
	}
}

func TestReadsAreValidatedAtTimestampOfFailure(t *testing.T) {
	for name, test := range map[string]struct {
		result *wire.ReadResult
		code   pb.Error_Code
	}{
		"valid reads":    {&wire.ReadResult{Check: &wire.Vote{}}, pb.Error_CONDITION_FAILED},
		"stale read":     {&wire.ReadResult{Check: &wire.Vote{Failure: wire.Failure_FAILURE_CONFLICT, Key: findKey(0)}}, pb.Error_CONFLICT},
		"another leader": {&wire.ReadResult{Failure: wire.Failure_FAILURE_CONFLICT}, pb.Error_CONFLICT},
		"no verdict":     {&wire.ReadResult{}, pb.Error_CONFLICT},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			start := uint64(h.epoch.Timestamp())
			key, result := h.submitPayment()
			read := h.refuseAndTakeCheck(key, wire.Failure_FAILURE_OUT_OF_BOUNDS, 2)
			requireEqual(t, "start timestamp", read.Check.StartTimestamp, start)
			test.result.RequestId = read.RequestId
			h.deliver(2, test.result)
			h.requireError(result, test.code, "")
		})
	}
}
