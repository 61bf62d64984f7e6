package bulk

import (
	"context"
	"errors"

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

// DeleteRange deletes the rows of keyRange, each shard's in key order. A resumed run scans the whole
// range again, because a failover may have lost deletes. It keeps the rows that were written after the job's start.
func DeleteRange(ctx context.Context, owner *job.Job, keyRange client.Range, progress *Progress) error {
	// After a failover, each commit of this position leaves a range tombstone, which also covers the rows that the failover has lost.
	position := kv.EncodeDeletedRange(kv.Range{Start: keyRange.Start, End: keyRange.End})
	return forEachShard(ctx, owner.DB(), func(ctx context.Context, shard int) error {
		cursor := owner.OpenCursor(shard, 0)
		// A tombstone precedes the first scan, or `reconcile apply` could insert a row behind it.
		if err := cursor.Commit(ctx, &client.OneShot{}, position); err != nil {
			return err
		}
		err := visitPages(ctx, owner.DB(), keyRange.InShard(shard), owner.RecordRead, func(rows []pageRow) error {
			var deletion client.OneShot
			var deleted Counts
			for _, row := range rows {
				if owner.IsResumed() {
					if row.version > owner.GetStartTimestamp() {
						continue
					}
					deletion.RequireVersion(row.key, row.version)
				}
				deletion.Delete(row.key)
				deleted = deleted.Add(row.counts)
			}
			err := cursor.Commit(ctx, &deletion, position)
			if err == nil {
				progress.Add(deleted)
				progress.keptRowCount.Add(int64(len(rows)) - deleted.RowCount)
			}
			return err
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
		return visitPages(ctx, db, keyRange.InShard(shard), func(client.ReadPoint) {}, func(rows []pageRow) error {
			for _, row := range rows {
				progress.Add(row.counts)
			}
			return nil
		})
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

// pageRow is a row without its value.
type pageRow struct {
	key     []byte
	version client.Timestamp
	counts  Counts
}

// visitPages calls visit with each page of remaining that is not empty, and recordRead with the read point
// of every page. If visit fails a condition, the page is read again.
func visitPages(ctx context.Context, db *client.Client, remaining client.Range, recordRead func(client.ReadPoint), visit func([]pageRow) error) error {
	for remaining.Limit = maxPageRowCount; ; {
		var rows []pageRow
		err := db.View(ctx, func(txn *client.Txn) (err error) {
			rows, err = readPage(txn, remaining)
			recordRead(txn.ReadPoint())
			return err
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		if err := visit(rows); err == nil {
			remaining.Start = kv.GetSuccessor(rows[len(rows)-1].key)
		} else if !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
	}
}

func readPage(txn *client.Txn, keyRange client.Range) (rows []pageRow, _ error) {
	var byteCount int64
	for row, err := range txn.Scan(keyRange) {
		if err != nil {
			return nil, err
		}
		counts := CountRow(row.Key, row.Value)
		if rows, byteCount = append(rows, pageRow{row.Key, row.Version, counts}), byteCount+counts.ByteCount; byteCount >= maxPageBytes {
			break
		}
	}
	return rows, nil
}
