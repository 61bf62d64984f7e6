package reconcile

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// A failover can lose a range delete, and its tombstone with it. Its entry deletes only the rows that its timeline had, and
// not those of an earlier fork's entries. So the tombstone in its chunks counts for them, unless the entry is dismissed.

// deletedRange is the content of a range tombstone.
type deletedRange struct {
	bucket kv.RangeBucket
	keys   kv.Range
}

// lostRangeDelete is an entry that has deleted ranges.
type lostRangeDelete struct {
	position position
	origin   settledOrigin
	ranges   []deletedRange
}

// lostRangeDeletes has those with a timestamp from start on. start is zero until they are read.
type lostRangeDeletes struct {
	start   kv.Timestamp
	entries []lostRangeDelete
}

// listDeletedRanges returns the range tombstones in the whole parts of rows, which share an entry ID.
func listDeletedRanges(rows []*pb.Row) (ranges []deletedRange) {
	var current part
	for _, row := range rows {
		chunk, err := decodeChunk(row)
		if err != nil || isMark(row) {
			continue
		}
		if shard := decodePartShard(row.Key); shard != current.shard || chunk.Uncertain != current.isUncertain {
			current = part{shard: shard, isUncertain: chunk.Uncertain}
		}
		current.mutations = append(current.mutations, chunk.Data...)
		if current.chunkCount++; current.chunkCount != chunk.ChunkCount || current.mutations.Validate() != nil {
			continue
		}
		for mutation := range current.mutations.All() {
			if bucket, keys, isValid := kv.DecodeRangeTombstone(mutation.Key, mutation.Payload); isValid {
				ranges = append(ranges, deletedRange{bucket, kv.Range{Start: slices.Clone(keys.Start), End: slices.Clone(keys.End)}})
			}
		}
	}
	return ranges
}

// withLostRangeDeletes returns a Log that knows the lost range deletes that can follow the pending ones of entries.
func (log Log) withLostRangeDeletes(ctx context.Context, entries []*pb.LostTransaction) (Log, error) {
	found := lostRangeDeletes{start: log.lostRanges.start}
	for _, entry := range entries {
		// Every absent key of a restored entry counts as changed.
		if entry.State != pb.LostTransaction_PENDING || entry.ForkTimestamp == 0 {
			continue
		}
		// A primary that has lost the entry unnoticed continues in the same stripe.
		start := kv.Timestamp(entry.ForkTimestamp)
		if !entry.OnlyFromStandby {
			start = failover.GetParentTimestampLimit(start)
		}
		found.start = min(cmp.Or(found.start, start), start)
	}
	if found.start == log.lostRanges.start {
		return log, nil
	}
	keys := KeyRange()
	keys.Start = entryID{timestamp: found.start}.getPrefix()
	for {
		rows, hasMore, err := log.readEntryRows(ctx, keys, MaxPageSize)
		if err != nil {
			return log, err
		}
		for group := range groupRowsByID(rows) {
			ranges := listDeletedRanges(group)
			if len(ranges) == 0 {
				continue
			}
			entry, err := decodeEntry(group)
			if err != nil {
				return log, err
			}
			if entry.State != pb.LostTransaction_DISMISSED {
				found.entries = append(found.entries, lostRangeDelete{getPosition(entry), getOrigin(entry, pb.LostTransaction_PENDING), ranges})
			}
		}
		if !hasMore {
			log.lostRanges = found
			return log, nil
		}
		keys.Start = getKeyAfterEntries(rows)
	}
}

// mayFollowUnseen reports whether the range delete is of a later timeline than entry, or of another history of its
// stripe, whose timestamps do not order the two. One of the entry's own history has seen its keys, and names them.
func (d lostRangeDelete) mayFollowUnseen(entry *pb.LostTransaction) bool {
	if d.origin.stripe != getStripe(entry) {
		return getPosition(entry).isBefore(d.position)
	}
	return d.origin != getOrigin(entry, pb.LostTransaction_PENDING)
}

// coversKey reports whether a lost transaction has deleted a range with key, without having seen entry.
func (d lostRangeDeletes) coversKey(entry *pb.LostTransaction, key []byte, shardCount int) bool {
	return slices.ContainsFunc(d.entries, func(later lostRangeDelete) bool {
		return later.mayFollowUnseen(entry) && slices.ContainsFunc(later.ranges, func(deleted deletedRange) bool {
			buckets := kv.ListRangeBuckets(key, shardCount)
			return deleted.keys.Contains(key) && slices.Contains(buckets[:], deleted.bucket)
		})
	})
}

// dropNeededRangeDeletes returns rows, which are whole entries, without the applied range deletes, as long as an entry that they cover can be pending.
func (log Log) dropNeededRangeDeletes(ctx context.Context, rows []*pb.Row) (kept []*pb.Row, _ error) {
	timelines, err := log.GetTimelines(ctx)
	if err != nil || (&wire.SiteState{Timelines: timelines}).GetTombstoneState() != wire.Timeline_RECORDING {
		return rows, err
	}
	for group := range groupRowsByID(rows) {
		if last := group[len(group)-1]; isMark(last) {
			if state, _ := decodeMark(last.Value); state == pb.LostTransaction_APPLIED && len(listDeletedRanges(group)) > 0 {
				continue
			}
		}
		kept = append(kept, group...)
	}
	return kept, nil
}
