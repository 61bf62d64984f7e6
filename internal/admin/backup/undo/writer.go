package undo

import (
	"context"
	"encoding/binary"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
)

const (
	// batchBytes keeps a transaction from delaying the applications' on its shard.
	batchBytes           = 1000 * rowOverheadBytes
	concurrentShardCount = 16
)

// writer reverts rows in one-shard transactions.
type writer struct {
	db *client.Client
	// job is nil in a dry run. Its cursors count transactions, which shows if a failover has lost any.
	job      *job.Job
	progress *bulk.Progress
}

// revertRows sets and performs the action of each row.
func (w *writer) revertRows(ctx context.Context, rows []*row) error {
	rowsByShard := make(map[int][]*row)
	for _, row := range rows {
		shard := w.db.ShardOfKey(row.key)
		rowsByShard[shard] = append(rowsByShard[shard], row)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentShardCount)
	for shard, rows := range rowsByShard {
		group.Go(func() (err error) {
			for len(rows) > 0 && err == nil {
				count := 0
				for byteCount := 0; count < len(rows) && byteCount < batchBytes; count++ {
					byteCount += rows[count].getByteCount()
				}
				// After a concurrent write to one of the rows, the batch is read again.
				if err = w.revertBatch(ctx, shard, rows[:count]); errors.Is(err, client.ErrConditionFailed) {
					count, err = 0, nil
				}
				rows = rows[count:]
			}
			return err
		})
	}
	return group.Wait()
}

func (w *writer) revertBatch(ctx context.Context, shard int, rows []*row) error {
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = row.key
	}
	values, err := w.db.GetMany(ctx, keys)
	if err != nil {
		return err
	}
	var transaction client.OneShot
	var counts bulk.Counts
	for index, row := range rows {
		switch row.action = row.chooseAction(values[index]); row.action {
		case Restore:
			transaction.Put(row.key, row.oldValue)
		case Delete:
			transaction.Delete(row.key)
		default:
			continue
		}
		transaction.RequireVersion(row.key, row.version)
		counts = counts.Add(bulk.CountRow(row.key, row.oldValue))
	}
	if w.job != nil && counts.RowCount > 0 {
		cursor := w.job.OpenCursor(shard, 0)
		transactionCount, _ := binary.Uvarint(cursor.Position())
		if err := cursor.Commit(ctx, &transaction, binary.AppendUvarint(nil, transactionCount+1)); err != nil {
			return err
		}
	}
	w.progress.Add(counts)
	return nil
}
