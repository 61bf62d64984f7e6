package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// The shards vote at different timestamps, and a no vote holds no lock, so the votes together describe no state.
// A value failure is exact at its own timestamp, though. If it depends on other shards, the gateway aborts the
// transaction and then reads their verdicts at that timestamp. The result is that of one snapshot (C9).

// startFailureCheck follows the abort of the commit for failure, which is not self-contained.
func (commit *commitOperation) startFailureCheck(s *services, call *Call, failure *valueFailure) {
	t, start, binding := &commit.transaction, call.timestamp, getBinding(call.readPoint)
	var shards planning.ShardSet
	for _, element := range t.elements[:failure.index] {
		if element.MayFail {
			shards = shards.AddShard(element.Shard)
		}
	}
	for index := range commit.prepares {
		if prepare := &commit.prepares[index]; len(prepare.ReadKeys)+len(prepare.ReadRanges) > 0 {
			shards = shards.AddShard(kv.ShardID(prepare.Shard))
		}
	}
	shards = slices.DeleteFunc(shards, func(shard kv.ShardID) bool { return shard == failure.shard })

	commit.firstFailure = failure
	call.timestamp, call.readPoint, call.mayHaveCommitted = failure.timestamp, &pb.ReadPoint{Timeline: call.readPoint.GetTimeline()}, false
	call.allocateRequests(shards)
	for index := range commit.prepares {
		prepare := &commit.prepares[index]
		if requestIndex, isChecked := slices.BinarySearch(shards, kv.ShardID(prepare.Shard)); isChecked {
			read := &wire.Read{Check: newCheck(prepare, start)}
			if binding.GetShard() == prepare.Shard {
				read.LeaderToken = binding.GetLeaderToken()
			}
			s.requests.startRead(&call.requests[requestIndex], read)
		}
	}
}

// newCheck returns the part of prepare that can fail. start is the timestamp of its reads.
func newCheck(prepare *wire.Prepare, start kv.Timestamp) *wire.Prepare {
	var adds kv.Mutations
	for mutation := range kv.Mutations(prepare.Mutations).All() {
		if mutation.Kind == kv.Add {
			adds = adds.Append(mutation)
		}
	}
	return &wire.Prepare{
		StartTimestamp: uint64(start), ReadKeys: prepare.ReadKeys, ReadRanges: prepare.ReadRanges,
		Conditions: prepare.Conditions, Mutations: adds, Steps: prepare.Steps, CheckedKeys: prepare.CheckedKeys,
	}
}

// handleVerdict takes one shard's verdict.
func (commit *commitOperation) handleVerdict(s *services, request *shardRequest, result *wire.ReadResult) {
	call, verdict := request.call, result.Check
	switch failure := verdict.GetFailure(); {
	case isValueFailure(failure):
		if next := commit.transaction.newValueFailure(request.shard, verdict); next.index < commit.firstFailure.index {
			commit.firstFailure = next
		}
	case verdict == nil || failure != wire.Failure_FAILURE_NONE:
		commit.reportError(s, call, markAborted(convertFailure(failure, verdict.GetKey())))
		return
	}
	if call.pendingCount == 0 {
		commit.reportError(s, call, commit.firstFailure.err)
	}
}
