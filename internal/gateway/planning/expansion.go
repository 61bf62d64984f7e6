package planning

import (
	"bytes"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxScannedBytes bounds the rows of an Expansion with their values, which shards must decode within the read point's lifetime.
const maxScannedBytes = 512 << 20

// Expansion is the part of a Plan that depends on stored rows. Its owner lists each participant's
// unread ranges at the prepares' start timestamp, and then calls CompletePrepares.
//
// A shard's added mutations depend only on rows of that shard, and the same prepare validates and locks
// those rows (C11). Two gateways may expand one request at different timestamps, and each shard votes on
// the first prepare that it gets. Any mixture of their prepares then has the effect that the request asks for.
type Expansion struct {
	// parts is parallel to Plan.Prepares.
	parts []expansionPart
	// keyCount and byteCount include the request's own mutations.
	keyCount, byteCount int
	scannedBytes        uint64
}

type expansionPart struct {
	unread kv.RangeSet
	// deletions is in key order.
	deletions kv.Mutations
}

func newExpansion(request *pb.CommitRequest, deleted []ShardRange, shards ShardSet) *Expansion {
	e := &Expansion{parts: make([]expansionPart, len(shards)), keyCount: len(request.Mutations) - len(deleted), byteCount: measureCommit(request)}
	for _, planned := range deleted {
		for shard := planned.FirstShard; shard < planned.EndShard; shard++ {
			part := &e.parts[shards.FindIndex(shard)]
			part.unread = append(part.unread, planned.getKeys())
		}
	}
	for index := range e.parts {
		e.parts[index].unread = kv.MergeRanges(e.parts[index].unread)
	}
	return e
}

// ListUnreadRanges yields the index of each participant that has more keys to list, with the range of its next page.
func (e *Expansion) ListUnreadRanges(yield func(index int, keys kv.Range) bool) {
	for index, part := range e.parts {
		if len(part.unread) > 0 && !yield(index, part.unread[0]) {
			return
		}
	}
}

// AddPage copies the keys of page, the start of the unread range of the participant at index. It fails beyond the limits of a transaction.
func (e *Expansion) AddPage(index int, page *wire.ReadResult) *pb.Error {
	part := &e.parts[index]
	for _, row := range page.Rows {
		part.deletions = part.deletions.Append(kv.Mutation{Kind: kv.Delete, Key: row.Key})
		e.byteCount += len(row.Key)
	}
	if part.unread[0].Start = bytes.Clone(page.NextKey); len(page.NextKey) == 0 {
		part.unread = part.unread[1:]
	}
	e.keyCount, e.scannedBytes = e.keyCount+len(page.Rows), e.scannedBytes+page.ScannedBytes
	return e.checkLimits()
}

func (e *Expansion) checkLimits() *pb.Error {
	var limit string
	switch {
	case e.keyCount > kv.MaxTransactionKeys:
		limit = fmt.Sprintf("%d keys", kv.MaxTransactionKeys)
	case e.byteCount > kv.MaxTransactionBytes:
		limit = fmt.Sprintf("%d bytes of keys and written values", kv.MaxTransactionBytes)
	case e.scannedBytes > maxScannedBytes:
		limit = fmt.Sprintf("%d bytes of deleted rows", maxScannedBytes)
	default:
		return nil
	}
	return newError(pb.Error_LIMIT_EXCEEDED, "with the rows of its range deletes, the transaction exceeds the limit of %s; "+
		"`plimsoll delete --start KEY --end KEY` deletes a range of any size, in many transactions", limit)
}

// MeasureDeletions returns the bytes that CompletePrepares adds at most.
func (e *Expansion) MeasureDeletions() (byteCount int) {
	for _, part := range e.parts {
		byteCount += len(part.deletions)
	}
	return byteCount
}

// CompletePrepares moves the deletions into the prepares of the plan, once no range is unread.
func (e *Expansion) CompletePrepares(prepares []wire.Prepare) {
	for index, part := range e.parts {
		prepares[index].Mutations = mergeDeletions(prepares[index].Mutations, part.deletions)
	}
	e.parts = nil
}

// mergeDeletions merges two lists in key order. Of equal keys it keeps that of own, which has the effect of the ranges already.
func mergeDeletions(own, deletions kv.Mutations) kv.Mutations {
	if len(own) == 0 {
		return deletions
	}
	merged, remaining := make(kv.Mutations, 0, len(own)+len(deletions)), slices.Collect(own.All())
	for deletion := range deletions.All() {
		isOwnKey := false
		for ; len(remaining) > 0 && bytes.Compare(remaining[0].Key, deletion.Key) <= 0; remaining = remaining[1:] {
			merged, isOwnKey = merged.Append(remaining[0]), bytes.Equal(remaining[0].Key, deletion.Key)
		}
		if !isOwnKey {
			merged = merged.Append(deletion)
		}
	}
	for _, mutation := range remaining {
		merged = merged.Append(mutation)
	}
	return merged
}
