package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A range tombstone is a system row whose version says when the range in its value was last deleted. Its key is
// rangeTombstonePrefix, a bucket, and the hash of the value. The bucket takes the role of a hash tag. It is the hash
// of the range's tag if there is one, and otherwise the shard's number. So only two buckets can cover a key.
const (
	rangeTombstonePrefix   = tombstonePrefix + "ranges/"
	rangeBucketBytes       = len(rangeTombstonePrefix) + 8
	rangeTombstoneKeyBytes = rangeBucketBytes + 8
	// deletedRangeMarker starts an encoded range, and no client key.
	deletedRangeMarker = SystemKeyPrefix + "range/"
)

// RangeTombstoneRange returns the keys of all range tombstones. It is a part of TombstoneRange.
func RangeTombstoneRange() Range { return PrefixRange([]byte(rangeTombstonePrefix)) }

func isRangeTombstoneKey(key []byte) bool {
	return len(key) == rangeTombstoneKeyBytes && bytes.HasPrefix(key, []byte(rangeTombstonePrefix))
}

// RangeBucket names the range tombstones of one hash tag, or the others of one shard.
type RangeBucket uint64

// ListRangeBuckets returns the buckets whose tombstones can cover key.
func ListRangeBuckets(key []byte, shardCount int) [2]RangeBucket {
	return [2]RangeBucket{RangeBucket(hashTag(key)), RangeBucket(ShardOfKey(key, shardCount))}
}

// GetPrefix returns the prefix of the bucket's keys.
func (bucket RangeBucket) GetPrefix() []byte {
	return binary.BigEndian.AppendUint64([]byte(rangeTombstonePrefix), uint64(bucket))
}

// GetShard returns the shard that stores the bucket.
func (bucket RangeBucket) GetShard(shardCount int) ShardID {
	return ShardID(uint64(bucket) % uint64(shardCount))
}

// DecodeRangeTombstone returns false if the row is no range tombstone.
func DecodeRangeTombstone(key, value []byte) (bucket RangeBucket, deleted Range, ok bool) {
	if !isRangeTombstoneKey(key) {
		return 0, Range{}, false
	}
	deleted, ok = decodeDeletedRange(value)
	return RangeBucket(hashTag(key)), deleted, ok
}

// EncodeDeletedRange returns the value of the tombstone of deleted. As the position of a
// job's cursor, it means that the job deletes that range on the cursor's shard.
func EncodeDeletedRange(deleted Range) []byte {
	return append(AppendField([]byte(deletedRangeMarker), deleted.Start), deleted.End...)
}

func decodeDeletedRange(value []byte) (deleted Range, ok bool) {
	if value, ok = bytes.CutPrefix(value, []byte(deletedRangeMarker)); ok {
		deleted.Start, deleted.End, ok = CutField(value)
	}
	return deleted, ok
}

// WithRangeTombstones returns list, which is for shard, followed by a Put of the tombstone of each of
// deleted, and of each range in a job's cursor that list writes. It does not modify the backing array of list.
func (list Mutations) WithRangeTombstones(deleted []Range, shard ShardID, shardCount int) Mutations {
	deleted = deleted[:len(deleted):len(deleted)]
	for mutation := range list.All() {
		if mutation.Kind != Put || !IsJobKey(mutation.Key) || len(mutation.Payload) == 0 {
			continue
		}
		// A cursor's value starts with its format version.
		if keys, isRange := decodeDeletedRange(mutation.Payload[1:]); isRange {
			deleted = append(deleted, keys)
		}
	}
	if len(deleted) == 0 {
		return list
	}
	extended, isWritten := list[:len(list):len(list)], map[string]bool{}
	for _, keys := range deleted {
		bucket, value := RangeBucket(shard), EncodeDeletedRange(keys)
		if owner, hasTag := ShardOfRange(keys, shardCount); hasTag && owner == shard {
			bucket = RangeBucket(hashTag(keys.Start))
		}
		if key := binary.BigEndian.AppendUint64(bucket.GetPrefix(), xxhash.Sum64(value)); !isWritten[string(key)] {
			extended, isWritten[string(key)] = extended.Append(Mutation{Kind: Put, Key: key, Payload: value}), true
		}
	}
	return extended
}
