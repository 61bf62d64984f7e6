package bulk

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// maxPageRowCount and maxPageBytes end a page, which is read at one read point and deleted in one transaction.
	maxPageRowCount = 1000
	maxPageBytes    = 4 << 20
	// maxScansInFlight leaves most of a site's capacity to the applications.
	maxScansInFlight = 16
)

// DeleteRange deletes the rows of keyRange, each shard's in key order. A resumed run scans
// the whole range again, because rows may have been written behind the interrupted one.
func DeleteRange(ctx context.Context, owner *job.Job, keyRange client.Range, progress *Progress) error {
	// After a failover, each commit of this position leaves a range tombstone, which also covers the rows that the failover has lost.
	position := kv.EncodeDeletedRange(kv.Range{Start: keyRange.Start, End: keyRange.End})
	return forEachShard(ctx, owner.DB(), func(ctx context.Context, shard int) error {
		cursor := owner.OpenCursor(shard, 0)
		// A tombstone precedes the first scan, or `reconcile apply` could insert a row behind it.
		if err := cursor.Commit(ctx, &client.OneShot{}, position); err != nil {
			return err
		}
		err := visitPages(ctx, owner.DB(), keyRange.InShard(shard), progress, owner.RecordRead, func(keys [][]byte) error {
			var deletion client.OneShot
			for _, key := range keys {
				deletion.Delete(key)
			}
			return cursor.Commit(ctx, &deletion, position)
		})
		if err != nil {
			return err
		}
		return cursor.Commit(ctx, &client.OneShot{}, position)
	})
}

// CountRange adds the rows that DeleteRange would delete to progress.
func CountRange(ctx context.Context, db *client.Client, keyRange client.Range, progress *Progress) error {
	return forEachShard(ctx, db, func(ctx context.Context, shard int) error {
		return visitPages(ctx, db, keyRange.InShard(shard), progress, func(client.ReadPoint) {}, func([][]byte) error { return nil })
	})
}

func forEachShard(ctx context.Context, db *client.Client, run func(ctx context.Context, shard int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxScansInFlight)
	for shard := range db.ShardCount() {
		group.Go(func() error { return run(ctx, shard) })
	}
	return group.Wait()
}

// visitPages calls visit with the keys of each page of remaining that is not empty, and recordRead with the read point of every page.
func visitPages(ctx context.Context, db *client.Client, remaining client.Range, progress *Progress, recordRead func(client.ReadPoint), visit func(keys [][]byte) error) error {
	for remaining.Limit = maxPageRowCount; ; {
		var keys [][]byte
		var counts Counts
		err := db.View(ctx, func(txn *client.Txn) (err error) {
			keys, counts, err = readPage(txn, remaining)
			recordRead(txn.ReadPoint())
			return err
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		if err := visit(keys); err != nil {
			return err
		}
		progress.Add(counts)
		remaining.Start = kv.GetSuccessor(keys[len(keys)-1])
	}
}

func readPage(txn *client.Txn, keyRange client.Range) (keys [][]byte, counts Counts, _ error) {
	for row, err := range txn.Scan(keyRange) {
		if err != nil {
			return nil, counts, err
		}
		if keys, counts = append(keys, row.Key), counts.Add(CountRow(row.Key, row.Value)); counts.ByteCount >= maxPageBytes {
			break
		}
	}
	return keys, counts, nil
}
