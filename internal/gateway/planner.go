package gateway

import (
	"bytes"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// planner validates requests and splits them by shard. It runs outside the loop.
type planner struct {
	shardCount int
	isInternal bool
}

func checkKey(key []byte) *pb.Error {
	if len(key) == 0 {
		return newError(pb.Error_INVALID_ARGUMENT, "a key is empty")
	}
	if len(key) > kv.MaxKeyBytes {
		return newKeyError(pb.Error_LIMIT_EXCEEDED, key[:kv.MaxKeyBytes],
			"a key has %d bytes, and the limit is %d", len(key), kv.MaxKeyBytes)
	}
	return nil
}

func checkValue(key, value []byte) *pb.Error {
	if len(value) > kv.MaxValueBytes {
		return newKeyError(pb.Error_LIMIT_EXCEEDED, key, "a value has %d bytes, and the limit is %d", len(value), kv.MaxValueBytes)
	}
	return nil
}

func checkRequestSize(keyCount, byteCount int) *pb.Error {
	if keyCount > kv.MaxTransactionKeys {
		return newError(pb.Error_LIMIT_EXCEEDED, "the request has %d keys, and the limit is %d", keyCount, kv.MaxTransactionKeys)
	}
	if byteCount > kv.MaxTransactionBytes {
		return newError(pb.Error_LIMIT_EXCEEDED,
			"the request has %d bytes of keys and values, and the limit is %d", byteCount, kv.MaxTransactionBytes)
	}
	return nil
}

// shardRange is a validated key range with the shards that it covers, [firstShard, endShard).
type shardRange struct {
	bounds               *pb.KeyRange
	firstShard, endShard kv.ShardID
}

// planRange ends requested before the system keys, unless it starts among them or the call is internal.
func (p planner) planRange(requested *pb.KeyRange) (shardRange, *pb.Error) {
	bounds := kv.Range{Start: requested.GetStart(), End: requested.GetEnd()}
	// The bound just above a key is one byte longer than the key.
	if length := max(len(bounds.Start), len(bounds.End)); length > kv.MaxKeyBytes+1 {
		return shardRange{}, newError(pb.Error_LIMIT_EXCEEDED, "a range bound has %d bytes, and the key limit is %d", length, kv.MaxKeyBytes)
	}
	if len(bounds.End) > 0 && bytes.Compare(bounds.Start, bounds.End) > 0 {
		return shardRange{}, newKeyError(pb.Error_INVALID_ARGUMENT, bounds.Start, "the range's start is above its end")
	}
	if !p.isInternal && !kv.IsSystemKey(bounds.Start) && (len(bounds.End) == 0 || kv.IsSystemKey(bounds.End)) {
		bounds.End = []byte(kv.SystemKeyPrefix)
	}
	result := shardRange{bounds: &pb.KeyRange{Start: bounds.Start, End: bounds.End}, endShard: kv.ShardID(p.shardCount)}
	if requested != nil && requested.Shard != nil {
		if int64(*requested.Shard) >= int64(p.shardCount) {
			return shardRange{}, newError(pb.Error_INVALID_ARGUMENT, "range.shard is %d, and the shard count is %d", *requested.Shard, p.shardCount)
		}
		result.firstShard, result.endShard = kv.ShardID(*requested.Shard), kv.ShardID(*requested.Shard+1)
	} else if shard, isOneShard := kv.ShardOfRange(bounds, p.shardCount); isOneShard {
		result.firstShard, result.endShard = shard, shard+1
	}
	return result, nil
}

// shardSet is a set of shards in ascending order.
type shardSet []kv.ShardID

func (set shardSet) addShard(shard kv.ShardID) shardSet {
	if index, isPresent := slices.BinarySearch(set, shard); !isPresent {
		return slices.Insert(set, index, shard)
	}
	return set
}

func (set shardSet) addRange(first, end kv.ShardID) shardSet {
	for shard := first; shard < end; shard++ {
		set = set.addShard(shard)
	}
	return set
}

// findIndex returns the position of shard, which must be in set.
func (set shardSet) findIndex(shard kv.ShardID) int {
	index, _ := slices.BinarySearch(set, shard)
	return index
}

// getReadPriority favors a read that continues a transaction over one that begins it.
func getReadPriority(point *pb.ReadPoint) callPriority {
	if point.GetTimestamp() != 0 {
		return continuingWork
	}
	return newWork
}
