package planning

import (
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

// addReadShards adds the shards of request's read keys, read ranges and conditions to shards.
func (p Planner) addReadShards(shards ShardSet, request *pb.CommitRequest) (ShardSet, []ShardRange, *pb.Error) {
	for _, key := range request.ReadKeys {
		if err := CheckKey(key); err != nil {
			return nil, nil, err
		}
		shards = shards.AddShard(kv.ShardOfKey(key, p.ShardCount))
	}
	for _, condition := range request.Conditions {
		if err := CheckKey(condition.GetKey()); err != nil {
			return nil, nil, err
		}
		shards = shards.AddShard(kv.ShardOfKey(condition.Key, p.ShardCount))
	}
	return p.PlanRanges(shards, request.ReadRanges)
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

// splitReads distributes request's read set and conditions over prepares, which is parallel to shards.
func (p Planner) splitReads(request *pb.CommitRequest, ranges []ShardRange, shards ShardSet, prepares []wire.Prepare) {
	for _, planned := range ranges {
		for shard := planned.FirstShard; shard < planned.EndShard; shard++ {
			prepare := &prepares[shards.FindIndex(shard)]
			prepare.ReadRanges = append(prepare.ReadRanges, planned.Bounds)
		}
	}
	if len(shards) == 1 {
		prepares[0].ReadKeys, prepares[0].Conditions = request.ReadKeys, request.Conditions
		return
	}
	for _, key := range request.ReadKeys {
		prepare := &prepares[shards.FindIndex(kv.ShardOfKey(key, p.ShardCount))]
		prepare.ReadKeys = append(prepare.ReadKeys, key)
	}
	for _, condition := range request.Conditions {
		prepare := &prepares[shards.FindIndex(kv.ShardOfKey(condition.Key, p.ShardCount))]
		prepare.Conditions = append(prepare.Conditions, condition)
	}
}
