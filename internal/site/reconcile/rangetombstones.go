package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// maxScannedBucketCount is the number of buckets above which one scan of all range tombstones replaces theirs.
const maxScannedBucketCount = 16

// bucketIndex maps each bucket to the indexes of the keys that it can cover.
type bucketIndex map[kv.RangeBucket][]int

func (x bucketIndex) addKey(index int, key []byte, shardCount int) {
	for _, bucket := range kv.ListRangeBuckets(key, shardCount) {
		x[bucket] = append(x[bucket], index)
	}
}

// listRanges returns ranges that contain the buckets.
func (x bucketIndex) listRanges(shardCount int) (ranges []*pb.KeyRange) {
	if len(x) > maxScannedBucketCount {
		keys := kv.RangeTombstoneRange()
		return []*pb.KeyRange{{Start: keys.Start, End: keys.End}}
	}
	for _, bucket := range slices.Sorted(maps.Keys(x)) {
		keys := kv.PrefixRange(bucket.GetPrefix())
		ranges = append(ranges, &pb.KeyRange{Start: keys.Start, End: keys.End, Shard: new(uint32(bucket.GetShard(shardCount)))})
	}
	return ranges
}

// readRangeTombstones completes the states of the absent keys. states is parallel to keys.
// A present key needs none, because a deletion of its range has removed the row and left its tombstone.
func (log Log) readRangeTombstones(ctx context.Context, keys [][]byte, states []keyState) error {
	buckets := bucketIndex{}
	for index, key := range keys {
		if !states[index].exists {
			buckets.addKey(index, key, log.ShardCount)
		}
	}
	for _, indexes := range buckets {
		slices.SortFunc(indexes, func(left, right int) int { return bytes.Compare(keys[left], keys[right]) })
	}
	var firstTimestamp uint64
	for _, remaining := range buckets.listRanges(log.ShardCount) {
		for len(remaining.Start) > 0 {
			response, err := log.callOnTimeline(ctx, &pb.Request{Scan: &pb.ScanRequest{Range: remaining.CloneVT(), Limit: MaxPageSize}})
			if err != nil {
				return err
			}
			for _, row := range response.Scan.Rows {
				if bucket, deleted, isValid := kv.DecodeRangeTombstone(row.Key, row.Value); isValid {
					for _, index := range selectCoveredKeys(buckets[bucket], keys, deleted) {
						states[index].rangeTombstoneVersion = max(states[index].rangeTombstoneVersion, row.Version)
					}
				}
			}
			remaining.Start, firstTimestamp = response.Scan.NextKey, cmp.Or(firstTimestamp, response.Scan.ReadPoint.GetTimestamp())
		}
	}
	for index := range states {
		if !states[index].exists {
			states[index].rangeReadTimestamp = firstTimestamp
		}
	}
	return nil
}

// selectCoveredKeys returns the part of indexes, which ascends by key, whose keys are in deleted.
func selectCoveredKeys(indexes []int, keys [][]byte, deleted kv.Range) []int {
	start, _ := slices.BinarySearchFunc(indexes, deleted.Start, func(index int, bound []byte) int { return bytes.Compare(keys[index], bound) })
	end := start
	for end < len(indexes) && deleted.Contains(keys[indexes[end]]) {
		end++
	}
	return indexes[start:end]
}

// requireNoNewRangeTombstones makes commit conflict with a deletion, since states was read, of a range that may contain a row that entry creates.
func (log Log) requireNoNewRangeTombstones(commit *pb.CommitRequest, entry *pb.LostTransaction, states []keyState) {
	buckets := bucketIndex{}
	for index, mutation := range entry.Mutations {
		if state := states[index]; !state.exists && mutation.Kind != pb.Mutation_DELETE {
			buckets.addKey(index, mutation.Key, log.ShardCount)
			commit.ReadPoint = &pb.ReadPoint{Timestamp: state.rangeReadTimestamp}
		}
	}
	commit.ReadRanges = buckets.listRanges(log.ShardCount)
}
