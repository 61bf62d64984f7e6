package planning

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func (p Planner) checkCommit(request *pb.CommitRequest) *pb.Error {
	id, hasID := kv.DecodeTxnID(request.TransactionId)
	readTimestamp := kv.Timestamp(request.ReadPoint.GetTimestamp())
	switch {
	case !hasID && len(request.TransactionId) > 0:
		return newMalformedIDError(request.TransactionId)
	case hasID && id.Epoch() == 0:
		return newError(pb.Error_INVALID_ARGUMENT, "transaction_id %v has the epoch 0; use the ID or epoch from Begin or GetTopology", id)
	case id.IsReserved() && !p.IsInternal:
		return newError(pb.Error_INVALID_ARGUMENT, `transaction_id %v is reserved, because the bytes after its epoch start with "reconc"`, id)
	case request.ReadPoint.GetStandby():
		return newError(pb.Error_INVALID_ARGUMENT, "a commit cannot use read_point.standby")
	case HasReads(request) && readTimestamp == 0:
		return newError(pb.Error_INVALID_ARGUMENT, "read_keys and read_ranges need read_point.timestamp")
	case HasReads(request) && id.Epoch() > readTimestamp.Epoch():
		return newError(pb.Error_INVALID_ARGUMENT,
			"the epoch %d of transaction_id is above the epoch %d of read_point.timestamp", id.Epoch(), readTimestamp.Epoch())
	}
	for _, condition := range request.Conditions {
		if err := checkCondition(condition); err != nil {
			return err
		}
	}
	if p.IsInternal {
		// An apply adds conditions and receipts to a transaction within the limits, and stays below kv.MaxMessageBytes.
		return nil
	}
	return CheckRequestSize(countKeys(request), measureCommit(request))
}

// measureCommit returns the size of the keys, bounds and values of request.
func measureCommit(request *pb.CommitRequest) (byteCount int) {
	for _, key := range request.ReadKeys {
		byteCount += len(key)
	}
	for _, keyRange := range request.ReadRanges {
		byteCount += measureBounds(keyRange)
	}
	for _, condition := range request.Conditions {
		byteCount += len(condition.Key) + len(condition.Value)
	}
	for _, mutation := range request.Mutations {
		byteCount += len(mutation.GetKey()) + len(mutation.GetValue()) + measureBounds(mutation.GetRange())
	}
	return byteCount
}

func measureBounds(keyRange *pb.KeyRange) int {
	return len(keyRange.GetStart()) + len(keyRange.GetEnd())
}

func checkCondition(condition *pb.Condition) *pb.Error {
	switch kind := condition.GetKind(); {
	case kind < pb.Condition_ABSENT || kind > pb.Condition_VERSION_EQUALS:
		return newKeyError(pb.Error_INVALID_ARGUMENT, condition.GetKey(),
			"the condition kind is %v, expected ABSENT, PRESENT, VALUE_EQUALS or VERSION_EQUALS", kind)
	case len(condition.Value) > 0 && kind != pb.Condition_VALUE_EQUALS || condition.Version != 0 && kind != pb.Condition_VERSION_EQUALS:
		return newKeyError(pb.Error_INVALID_ARGUMENT, condition.Key,
			"the condition kind is %v, but only VALUE_EQUALS takes value, and only VERSION_EQUALS takes version", kind)
	}
	return checkValue(condition.Key, condition.Value)
}

// countKeys returns the length of the longest list, because a key may be read, checked and written.
func countKeys(request *pb.CommitRequest) int {
	return max(len(request.ReadKeys)+len(request.ReadRanges), len(request.Conditions), len(request.Mutations))
}

func newMalformedIDError(id []byte) *pb.Error {
	return newError(pb.Error_INVALID_ARGUMENT, "transaction_id has %d bytes, expected %d", len(id), kv.TxnIDBytes)
}

func checkRepeatable(request *pb.CommitRequest) *pb.Error {
	if request.Repeatable && (len(request.TransactionId) == 0 || len(request.VoteShards) > 0) {
		return newError(pb.Error_INVALID_ARGUMENT, "a repeatable commit needs transaction_id, and cannot have vote_shards")
	}
	return nil
}

func checkVoteShards(request *pb.CommitRequest, shards ShardSet) *pb.Error {
	if len(request.VoteShards) > 0 && len(request.TransactionId) == 0 {
		return newError(pb.Error_INVALID_ARGUMENT, "vote_shards is set without transaction_id")
	}
	isForeign := func(shard uint32) bool {
		return !slices.ContainsFunc(shards, func(participant kv.ShardID) bool { return uint32(participant) == shard })
	}
	if len(request.VoteShards) > len(shards) || slices.ContainsFunc(request.VoteShards, isForeign) {
		return newError(pb.Error_INVALID_ARGUMENT, "vote_shards is not a subset of the request's %d shards", len(shards))
	}
	return nil
}
