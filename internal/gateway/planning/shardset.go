package planning

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ShardSet is a set of shards in ascending order.
type ShardSet []kv.ShardID

// AddShard returns set with shard, in the same memory if it fits.
func (set ShardSet) AddShard(shard kv.ShardID) ShardSet {
	if len(set) == 0 || set[len(set)-1] < shard {
		return append(set, shard)
	}
	if index := set.FindIndex(shard); set[index] != shard {
		return slices.Insert(set, index, shard)
	}
	return set
}

// AddRange is AddShard for each of [first, end).
func (set ShardSet) AddRange(first, end kv.ShardID) ShardSet {
	for shard := first; shard < end; shard++ {
		set = set.AddShard(shard)
	}
	return set
}

// FindIndex returns the position of shard, or of the next higher one. set must have one of them.
func (set ShardSet) FindIndex(shard kv.ShardID) int {
	index := 0
	for length := len(set); length > 1; length -= length / 2 {
		if set[index+length/2-1] < shard {
			index += length / 2
		}
	}
	return index
}

// shardMask is a set of shards that needs no allocation.
type shardMask [kv.MaxShardCount / 64]uint64

func (mask *shardMask) add(shard kv.ShardID) { mask[shard/64] |= 1 << (shard % 64) }

func (mask *shardMask) contains(shard kv.ShardID) bool { return mask[shard/64]&(1<<(shard%64)) != 0 }
