package gateway

import (
	"cmp"
	"encoding/binary"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// maxRangeCopyCount bounds a request's read ranges, counted once per shard that each covers.
	maxRangeCopyCount = 1 << 20
	// rangeCopyOverheadBytes is the memory of a decoded range without its bounds.
	rangeCopyOverheadBytes = 96
)

func (p planner) planCommit(call *Call, request *pb.CommitRequest) *pb.Error {
	if err := cmp.Or(p.checkCommit(request), checkRepeatable(request)); err != nil {
		return err
	}
	if err := p.checkJobRows(request); err != nil {
		return err
	}
	writes := make([]write, 0, 8)
	for index, mutation := range request.Mutations {
		parsed, err := p.parseMutation(mutation)
		if err != nil {
			return err
		}
		parsed.index = int32(index)
		writes = append(writes, parsed)
	}
	var firstShard kv.ShardID
	if len(writes) > 0 {
		firstShard = writes[0].shard
	}
	plan, err := coalesceWrites(writes)
	if err != nil {
		return err
	}
	writes = plan.writes
	shards, ranges, err := p.addReadShards(make(shardSet, 0, 8), request)
	if err != nil {
		return err
	}
	copyBytes := measureRangeCopies(ranges)
	if copyBytes > kv.MaxTransactionBytes {
		return newError(pb.Error_LIMIT_EXCEEDED, "the copies of read_ranges for all shards that they cover take %d bytes, and the limit is %d; "+
			"read fewer ranges, or ranges within a hash tag", copyBytes, kv.MaxTransactionBytes)
	}
	call.byteCount += copyBytes
	for index := range writes {
		shards = shards.addShard(writes[index].shard)
	}

	if err := checkVoteShards(request, shards); err != nil {
		return err
	}
	if binding := request.ReadPoint.GetBinding(); binding.GetPendingFetch() != 0 && hasReads(request) && !slices.Contains(shards, kv.ShardID(binding.Shard)) {
		return newError(pb.Error_INVALID_ARGUMENT, "read_keys lacks the keys of shard %d, whose direct read returned read_point", binding.Shard)
	}

	commit := &commitOperation{prepares: make([]wire.Prepare, len(shards)), voteShards: request.VoteShards}
	commit.transaction.setParticipants(shards)
	commit.transaction.id, commit.hasID = kv.DecodeTxnID(request.TransactionId)
	commit.transaction.fingerprint = computeFingerprint(request)
	for index, shard := range shards {
		prepare := &commit.prepares[index]
		prepare.Shard, prepare.Priority, prepare.LockOwner = uint32(shard), request.Priority, request.LockOwner
		prepare.HasDefaultPriority = request.LockOwner != 0 && request.Priority == 0
	}
	if len(shards) > 1 {
		commit.transaction.elements = p.listElements(request)
	}
	packWrites(writes, shards, commit.prepares)
	plan.packSteps(shards, commit.prepares)
	p.splitReads(request, ranges, shards, commit.prepares)
	commit.markLateParticipants(writes, shards, firstShard)

	call.operation, call.readPoint = commit, request.ReadPoint
	if hasReads(request) {
		call.priority = continuingWork
	} else if request.ReadPoint.GetTimestamp() != 0 {
		// With nothing to validate, a fresh start timestamp orders the commit after all acknowledged ones.
		call.readPoint = &pb.ReadPoint{Timeline: request.ReadPoint.Timeline}
	}
	return nil
}

func hasReads(request *pb.CommitRequest) bool {
	return len(request.ReadKeys)+len(request.ReadRanges) > 0
}

func (p planner) checkCommit(request *pb.CommitRequest) *pb.Error {
	id, hasID := kv.DecodeTxnID(request.TransactionId)
	readTimestamp := kv.Timestamp(request.ReadPoint.GetTimestamp())
	switch {
	case !hasID && len(request.TransactionId) > 0:
		return newMalformedIDError(request.TransactionId)
	case hasID && id.Epoch() == 0:
		return newError(pb.Error_INVALID_ARGUMENT, "transaction_id %v has the epoch 0; use the ID or epoch from Begin or GetTopology", id)
	case id.IsReserved() && !p.isInternal:
		return newError(pb.Error_INVALID_ARGUMENT, `transaction_id %v is reserved, because the bytes after its epoch start with "reconc"`, id)
	case request.ReadPoint.GetStandby():
		return newError(pb.Error_INVALID_ARGUMENT, "a commit cannot use read_point.standby")
	case hasReads(request) && readTimestamp == 0:
		return newError(pb.Error_INVALID_ARGUMENT, "read_keys and read_ranges need read_point.timestamp")
	case hasReads(request) && id.Epoch() > readTimestamp.Epoch():
		return newError(pb.Error_INVALID_ARGUMENT,
			"the epoch %d of transaction_id is above the epoch %d of read_point.timestamp", id.Epoch(), readTimestamp.Epoch())
	}
	byteCount := 0
	for _, key := range request.ReadKeys {
		byteCount += len(key)
	}
	for _, keyRange := range request.ReadRanges {
		byteCount += len(keyRange.GetStart()) + len(keyRange.GetEnd())
	}
	for _, condition := range request.Conditions {
		if err := checkCondition(condition); err != nil {
			return err
		}
		byteCount += len(condition.Key) + len(condition.Value)
	}
	for _, mutation := range request.Mutations {
		byteCount += len(mutation.GetKey()) + len(mutation.GetValue())
	}
	if p.isInternal {
		// An apply adds conditions and receipts to a transaction within the limits, and stays below kv.MaxMessageBytes.
		return nil
	}
	return checkRequestSize(countKeys(request), byteCount)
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

// addReadShards adds the shards of request's read keys, read ranges and conditions to shards.
func (p planner) addReadShards(shards shardSet, request *pb.CommitRequest) (shardSet, []shardRange, *pb.Error) {
	for _, key := range request.ReadKeys {
		if err := checkKey(key); err != nil {
			return nil, nil, err
		}
		shards = shards.addShard(kv.ShardOfKey(key, p.shardCount))
	}
	for _, condition := range request.Conditions {
		if err := checkKey(condition.GetKey()); err != nil {
			return nil, nil, err
		}
		shards = shards.addShard(kv.ShardOfKey(condition.Key, p.shardCount))
	}
	return p.planRanges(shards, request.ReadRanges)
}

// planRanges validates requestedRanges, and adds their shards to shards.
func (p planner) planRanges(shards shardSet, requestedRanges []*pb.KeyRange) (shardSet, []shardRange, *pb.Error) {
	var ranges []shardRange
	copyCount := 0
	for _, requested := range requestedRanges {
		planned, err := p.planRange(requested)
		if err != nil {
			return nil, nil, err
		}
		if copyCount += int(planned.endShard - planned.firstShard); copyCount > maxRangeCopyCount {
			return nil, nil, newError(pb.Error_LIMIT_EXCEEDED,
				"read_ranges, counted once per shard that each covers, exceed the limit of %d", maxRangeCopyCount)
		}
		shards, ranges = shards.addRange(planned.firstShard, planned.endShard), append(ranges, planned)
	}
	return shards, ranges, nil
}

// measureRangeCopies returns the memory that ranges take in prepares, beyond the one copy of each that measureRequest counts.
func measureRangeCopies(ranges []shardRange) (byteCount int) {
	for _, planned := range ranges {
		byteCount += max(int(planned.endShard-planned.firstShard)-1, 0) * (planned.bounds.SizeVT() + rangeCopyOverheadBytes)
	}
	return byteCount
}

func measureRanges(ranges []*pb.KeyRange) (byteCount int) {
	for _, bounds := range ranges {
		byteCount += bounds.SizeVT()
	}
	return byteCount
}

// splitReads distributes request's read set and conditions over prepares, which is parallel to shards.
func (p planner) splitReads(request *pb.CommitRequest, ranges []shardRange, shards shardSet, prepares []wire.Prepare) {
	for _, planned := range ranges {
		for shard := planned.firstShard; shard < planned.endShard; shard++ {
			prepare := &prepares[shards.findIndex(shard)]
			prepare.ReadRanges = append(prepare.ReadRanges, planned.bounds)
		}
	}
	if len(shards) == 1 {
		prepares[0].ReadKeys, prepares[0].Conditions = request.ReadKeys, request.Conditions
		return
	}
	for _, key := range request.ReadKeys {
		prepare := &prepares[shards.findIndex(kv.ShardOfKey(key, p.shardCount))]
		prepare.ReadKeys = append(prepare.ReadKeys, key)
	}
	for _, condition := range request.Conditions {
		prepare := &prepares[shards.findIndex(kv.ShardOfKey(condition.Key, p.shardCount))]
		prepare.Conditions = append(prepare.Conditions, condition)
	}
}

// packWrites encodes writes, which are sorted by shard, into one buffer that the prepares share.
func packWrites(writes []write, shards shardSet, prepares []wire.Prepare) {
	const maxHeaderBytes, maxOperandBytes = 1 + 2 + 4, 3 * binary.MaxVarintLen64
	capacity := 0
	for index := range writes {
		capacity += maxHeaderBytes + len(writes[index].key) + cmp.Or(len(writes[index].value), maxOperandBytes)
	}
	packed, start := make(kv.Mutations, 0, capacity), 0
	for index := range writes {
		w := &writes[index]
		var operand [maxOperandBytes]byte
		payload := w.value
		if w.kind == kv.Add {
			payload = w.operand.Append(operand[:0])
		}
		packed = packed.Append(kv.Mutation{Kind: w.kind, Key: w.key, Payload: payload})
		if index+1 == len(writes) || writes[index+1].shard != w.shard {
			prepares[shards.findIndex(w.shard)].Mutations = packed[start:len(packed):len(packed)]
			start = len(packed)
		}
	}
}

func (p planner) planResolve(call *Call, resolve *pb.ResolveRequest) *pb.Error {
	request := resolve.Request
	id, hasID := kv.DecodeTxnID(request.GetTransactionId())
	if !hasID {
		return newMalformedIDError(request.GetTransactionId())
	}
	if err := checkRequestSize(countKeys(request), 0); err != nil {
		return err
	}
	shards, _, err := p.addReadShards(nil, request)
	if err != nil {
		return err
	}
	for _, mutation := range request.Mutations {
		if err := checkKey(mutation.GetKey()); err != nil {
			return err
		}
		shards = shards.addShard(kv.ShardOfKey(mutation.Key, p.shardCount))
	}
	return planResolution(call, transactionKey{id, computeFingerprint(request)}, shards, request.ReadPoint.GetTimeline())
}

func planResolution(call *Call, key transactionKey, shards shardSet, timeline uint64) *pb.Error {
	if len(shards) == 0 {
		return newError(pb.Error_INVALID_ARGUMENT, "the request to resolve has no keys or ranges")
	}
	operation := &resolveOperation{}
	operation.transaction.transactionKey = key
	operation.transaction.setParticipants(shards)
	call.operation, call.priority = operation, recoveryWork
	call.readPoint = &pb.ReadPoint{Timeline: timeline}
	return nil
}
