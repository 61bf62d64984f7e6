package planning

import (
	"bytes"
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

func hasReadSet(request *pb.CommitRequest) bool {
	return len(request.ReadKeys)+len(request.ReadRanges) > 0
}

// HasReads reports whether request is validated at its own read point. A range delete reads its range there, if there is one.
func HasReads(request *pb.CommitRequest) bool {
	return hasReadSet(request) || request.ReadPoint.GetTimestamp() != 0 && slices.ContainsFunc(request.Mutations, isRangeDelete)
}

// addReadShards adds the shards of request's read keys, read ranges and conditions to shards, and fills keys.readShards.
func (p Planner) addReadShards(shards ShardSet, keys *keyTable, request *pb.CommitRequest) (ShardSet, []ShardRange, *pb.Error) {
	for index := range len(request.ReadKeys) + len(request.Conditions) {
		var key []byte
		if index < len(request.ReadKeys) {
			key = request.ReadKeys[index]
		} else {
			key = request.Conditions[index-len(request.ReadKeys)].GetKey()
		}
		if err := CheckKey(key); err != nil {
			return nil, nil, err
		}
		shard := p.findShard(keys, key)
		shards, keys.readShards = shards.AddShard(shard), append(keys.readShards, shard)
	}
	return p.PlanRanges(shards, request.ReadRanges)
}

// findShard saves the hash of a key that the request also writes first, as most do.
func (p Planner) findShard(keys *keyTable, key []byte) kv.ShardID {
	if len(keys.writes) > 0 && bytes.Equal(keys.writes[0].key, key) {
		return keys.writes[0].shard
	}
	return kv.ShardOfKey(key, p.ShardCount)
}

// PlanRanges validates requestedRanges, and adds their shards to shards.
func (p Planner) PlanRanges(shards ShardSet, requestedRanges []*pb.KeyRange) (ShardSet, []ShardRange, *pb.Error) {
	var ranges []ShardRange
	copyCount := 0
	for _, requested := range requestedRanges {
		planned, err := p.PlanRange(requested)
		if err != nil {
			return nil, nil, err
		}
		if copyCount += int(planned.EndShard - planned.FirstShard); copyCount > maxRangeCopyCount {
			return nil, nil, newError(pb.Error_LIMIT_EXCEEDED,
				"read_ranges, counted once per shard that each covers, exceed the limit of %d", maxRangeCopyCount)
		}
		shards, ranges = shards.AddRange(planned.FirstShard, planned.EndShard), append(ranges, planned)
	}
	return shards, ranges, nil
}

// measureRangeCopies returns the memory that ranges take in prepares, beyond the one copy of each in the request.
func measureRangeCopies(ranges []ShardRange) (byteCount int) {
	for _, planned := range ranges {
		byteCount += max(int(planned.EndShard-planned.FirstShard)-1, 0) * (planned.Bounds.SizeVT() + rangeCopyOverheadBytes)
	}
	return byteCount
}

func checkRangeCopies(copyBytes int) *pb.Error {
	if copyBytes > kv.MaxTransactionBytes {
		return newError(pb.Error_LIMIT_EXCEEDED, "the copies of read_ranges and range deletes for all shards that they cover take %d bytes, and the limit is %d; "+
			"use fewer ranges, or ranges within a hash tag", copyBytes, kv.MaxTransactionBytes)
	}
	return nil
}

func checkBinding(request *pb.CommitRequest, shards ShardSet) *pb.Error {
	if binding := request.ReadPoint.GetBinding(); binding.GetPendingFetch() != 0 && hasReadSet(request) && !slices.Contains(shards, kv.ShardID(binding.Shard)) {
		return newError(pb.Error_INVALID_ARGUMENT, "read_keys lacks the keys of shard %d, whose direct read returned read_point", binding.Shard)
	}
	return nil
}

// splitReads distributes request's read set and conditions over prepares, which is parallel to keys.shards.
func (keys *keyTable) splitReads(request *pb.CommitRequest, ranges []ShardRange, prepares []wire.Prepare) {
	for _, planned := range ranges {
		for shard := planned.FirstShard; shard < planned.EndShard; shard++ {
			prepare := &prepares[keys.shards.FindIndex(shard)]
			prepare.ReadRanges = append(prepare.ReadRanges, planned.Bounds)
		}
	}
	if len(keys.readShards) == 0 {
		return
	}
	if first := keys.readShards[0]; !slices.ContainsFunc(keys.readShards, func(shard kv.ShardID) bool { return shard != first }) {
		prepare := &prepares[keys.shards.FindIndex(first)]
		prepare.ReadKeys, prepare.Conditions = request.ReadKeys, request.Conditions
		return
	}
	for index, key := range request.ReadKeys {
		prepare := &prepares[keys.shards.FindIndex(keys.readShards[index])]
		prepare.ReadKeys = append(prepare.ReadKeys, key)
	}
	for index, condition := range request.Conditions {
		prepare := &prepares[keys.shards.FindIndex(keys.readShards[len(request.ReadKeys)+index])]
		prepare.Conditions = append(prepare.Conditions, condition)
	}
}
