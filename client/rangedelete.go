package client

import (
	"context"
	"iter"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// DeleteRange removes the rows that keyRange has when the transaction commits, including those of its earlier
// mutations. Each row counts towards the transaction's limits, beyond which the commit fails with
// ErrLimitExceeded and deletes nothing. keyRange needs a Start or an End, and cannot have a Limit.
func (o *OneShot) DeleteRange(keyRange Range) {
	if o.failure != nil {
		return
	}
	if keyRange.Limit != 0 {
		o.failure = newError(ErrInvalidArgument, "Range.Limit is %d, but DeleteRange deletes all rows of a range", keyRange.Limit)
	}
	o.byteCount += len(keyRange.Start) + len(keyRange.End)
	if mutation := o.addMutation(pb.Mutation_DELETE_RANGE, nil, nil); mutation != nil {
		mutation.Range = keyRange.toProto()
	}
}

// DeleteRange removes the rows of keyRange, as OneShot.DeleteRange describes. The commit
// fails, and is retried, if another transaction has written to the range since the read point.
func (t *Txn) DeleteRange(keyRange Range) {
	t.writes.DeleteRange(keyRange)
}

// DeleteRange removes the rows of keyRange in a transaction of its own, as OneShot.DeleteRange describes.
func (c *Client) DeleteRange(ctx context.Context, keyRange Range) error {
	return c.Update(ctx, func(txn *Txn) error {
		txn.DeleteRange(keyRange)
		return nil
	})
}

func hasRangeDelete(mutations []*pb.Mutation) bool {
	return slices.ContainsFunc(mutations, func(mutation *pb.Mutation) bool { return mutation.Range != nil })
}

// explainUnknownRangeDelete rewrites the message with which a node below deployment version 4 refuses the Commit or
// the Resolve of a range delete, which has no key.
func explainUnknownRangeDelete(commit *pb.CommitRequest, failure *Error) {
	if failure.Message == "a key is empty" && !hasEmptyKey(commit) {
		failure.Message = "the node's release has no range deletes: upgrade all nodes, and run `plimsoll upgrade finalize`"
	}
}

func hasEmptyKey(commit *pb.CommitRequest) bool {
	return slices.ContainsFunc(commit.Mutations, func(mutation *pb.Mutation) bool { return len(mutation.Key) == 0 && mutation.Range == nil }) ||
		slices.ContainsFunc(commit.Conditions, func(condition *pb.Condition) bool { return len(condition.Key) == 0 })
}

// commitAsUpdate runs transaction as an Update, which locks a range once writers keep it from being deleted.
func (c *Client) commitAsUpdate(ctx context.Context, transaction *OneShot) (Result, error) {
	return c.UpdateWithResult(ctx, func(txn *Txn) error {
		txn.writes = *transaction
		txn.writes.unshareMemory()
		return nil
	})
}

// prepareRangeDeletes precedes a commit with range deletes, and records any failure in t.
func (t *Txn) prepareRangeDeletes() {
	// The first attempt of a Submit must not block, and has no locks to take.
	mayBlock := t.reader.exchange == nil || t.reader.exchange.onComplete == nil
	if mayBlock && t.prepareScan() == nil {
		// The timestamp of a direct read is only a lower bound, above which even earlier writes to the ranges would conflict.
		t.ReadPoint()
	}
}

// listValidatedRanges returns the ranges that the attempt has scanned or deleted.
func (a *attempt) listValidatedRanges() []*scannedRange {
	ranges := slices.Clip(a.readRanges)
	for _, mutation := range a.writes.mutations {
		if mutation.Range != nil {
			ranges = append(ranges, &scannedRange{bounds: mutation.Range, requested: mutation.Range})
		}
	}
	return ranges
}

// deletedRanges are the ranges that a transaction has deleted.
type deletedRanges struct {
	ranges     []*pb.KeyRange
	shardCount int
}

func (d deletedRanges) containsKey(key []byte) bool {
	return !kv.IsSystemKey(key) && slices.ContainsFunc(d.ranges, func(r *pb.KeyRange) bool {
		return kv.Range{Start: r.Start, End: r.End}.Contains(key) && (r.Shard == nil || *r.Shard == uint32(kv.ShardOfKey(key, d.shardCount)))
	})
}

// filterRows returns stored without the rows of the ranges.
func (d deletedRanges) filterRows(stored iter.Seq2[Row, error]) iter.Seq2[Row, error] {
	if len(d.ranges) == 0 {
		return stored
	}
	return func(yield func(Row, error) bool) {
		for row, err := range stored {
			if (err != nil || !d.containsKey(row.Key)) && !yield(row, err) {
				return
			}
		}
	}
}
