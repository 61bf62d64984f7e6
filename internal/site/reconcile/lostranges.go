package reconcile

import (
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
	stripe   int64
	ranges   []deletedRange
}

// lostRangeDeletes has those of the timelines that began at fork or later. fork is zero until they are read.
type lostRangeDeletes struct {
	fork    uint64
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
	found := lostRangeDeletes{fork: log.lostRanges.fork}
	for _, entry := range entries {
		// Every absent key of a restored entry counts as changed.
		if fork := entry.ForkTimestamp; entry.State == pb.LostTransaction_PENDING && fork != 0 && (found.fork == 0 || fork < found.fork) {
			found.fork = fork
		}
	}
	if found.fork == log.lostRanges.fork {
		return log, nil
	}
	keys := KeyRange()
	keys.Start = entryID{timestamp: failover.GetParentTimestampLimit(kv.Timestamp(found.fork))}.getPrefix()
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
				found.entries = append(found.entries, lostRangeDelete{getPosition(entry), getStripe(entry), ranges})
			}
		}
		if !hasMore {
			log.lostRanges = found
			return log, nil
		}
		keys.Start = getKeyAfterEntries(rows)
	}
}

// coversKey reports whether a later timeline than that of entry has deleted a range with key. One of its own has seen the key, and names it.
func (d lostRangeDeletes) coversKey(entry *pb.LostTransaction, key []byte, shardCount int) bool {
	return slices.ContainsFunc(d.entries, func(later lostRangeDelete) bool {
		return later.stripe != getStripe(entry) && getPosition(entry).isBefore(later.position) && slices.ContainsFunc(later.ranges, func(deleted deletedRange) bool {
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
