package kv

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/cespare/xxhash/v2"
)

// findHashTag returns the bytes between the first '{' and the next '}', and the
// length of the key prefix that ends with that '}'. Without such a pair it
// returns the whole key and zero.
func findHashTag(key []byte) (tag []byte, prefixLength int) {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if length := bytes.IndexByte(key[open+1:], '}'); length >= 0 {
			return key[open+1 : open+1+length], open + length + 2
		}
	}
	return key, 0
}

// ShardOfKey returns the shard that stores key.
func ShardOfKey(key []byte, shardCount int) ShardID {
	return ShardID(hashTag(key) % uint64(shardCount))
}

func hashTag(key []byte) uint64 {
	if IsSystemKey(key) {
		if placement, isFound := findSystemPlacement(key); isFound {
			return placement
		}
	}
	tag, _ := findHashTag(key)
	return xxhash.Sum64(tag)
}

// ShardOfRange returns the shard that stores all of r. It returns false if the
// keys of r do not share a complete hash tag.
func ShardOfRange(r Range, shardCount int) (ShardID, bool) {
	_, prefixLength := findHashTag(r.Start)
	if prefixLength == 0 || len(r.End) == 0 || bytes.Compare(r.End, PrefixRange(r.Start[:prefixLength]).End) > 0 {
		return 0, false
	}
	return ShardOfKey(r.Start, shardCount), true
}

// ShardList is a packed list of shards, two little-endian bytes each.
type ShardList []byte

// Append returns list with shard added at the end.
func (list ShardList) Append(shard ShardID) ShardList {
	return binary.LittleEndian.AppendUint16(list, uint16(shard))
}

// Len returns the number of shards in list.
func (list ShardList) Len() int { return len(list) / 2 }

// All iterates over the shards in list.
func (list ShardList) All() iter.Seq[ShardID] {
	return func(yield func(ShardID) bool) {
		for rest := list; len(rest) >= 2 && yield(ShardID(binary.LittleEndian.Uint16(rest))); {
			rest = rest[2:]
		}
	}
}

// SpreadShard maps shard evenly to an index below count.
func SpreadShard(shard ShardID, count int) int {
	// Placement assigns shards to nodes by small moduli. The multiplicative hash
	// keeps those from lining up with count and leaving indexes unused.
	const goldenRatio = 0x9E3779B9
	return int(uint64(uint32(shard)*goldenRatio) * uint64(count) >> 32)
}
