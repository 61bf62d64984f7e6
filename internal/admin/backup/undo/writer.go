package undo

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
)

const (
	// batchBytes keeps a transaction from delaying the applications' on its shard, and bounds the current values that are in memory.
	batchBytes           = 1000 * rowOverheadBytes
	concurrentShardCount = 16
)

var errRowChanged = errors.New("a row has changed since its action was chosen")

// writer reverts rows in one-shard transactions.
type writer struct {
	db *client.Client
	// job is nil in a dry run. Its cursors count transactions, which shows if a failover has lost any.
	job      *job.Job
	progress *bulk.Progress
	// follower belongs to the current page.
	follower *follower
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
					byteCount += rows[count].getByteCount() + rows[count].maxValueBytes
				}
				err, rows = w.revertBatch(ctx, shard, rows[:count]), rows[count:]
			}
			return err
		})
	}
	return group.Wait()
}

func (w *writer) revertBatch(ctx context.Context, shard int, rows []*row) error {
	if err := w.db.View(ctx, func(txn *client.Txn) error { return w.chooseActions(txn, rows) }); err != nil {
		return err
	}
	return w.commitRows(ctx, shard, listWrittenRows(rows))
}

// commitRows reads only rows that need a write, so that it does not conflict on one that applications keep
// changing. After a change it continues with halves, because a large transaction might never find all its rows unchanged.
func (w *writer) commitRows(ctx context.Context, shard int, rows []*row) error {
	if w.job != nil && len(rows) > 0 {
		cursor := w.job.OpenCursor(shard, 0)
		transactionCount, _ := binary.Uvarint(cursor.Position())
		err := cursor.Update(ctx, func(txn *client.Txn) error { return w.writeRows(txn, rows) }, binary.AppendUvarint(nil, transactionCount+1))
		if errors.Is(err, errRowChanged) {
			rows = listWrittenRows(rows)
			if err := w.commitRows(ctx, shard, rows[:len(rows)/2]); err != nil {
				return err
			}
			return w.commitRows(ctx, shard, rows[len(rows)/2:])
		} else if err != nil {
			return err
		}
	}
	for _, row := range rows {
		w.progress.Add(bulk.CountRow(row.key, row.oldValue))
	}
	return nil
}

func listWrittenRows(rows []*row) []*row {
	return slices.DeleteFunc(slices.Clone(rows), func(row *row) bool { return !row.needsWrite() })
}

func (w *writer) chooseActions(txn *client.Txn, rows []*row) error {
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = row.key
	}
	values, err := txn.GetMany(keys)
	if err != nil {
		return err
	}
	point := txn.ReadPoint()
	if w.job != nil {
		w.job.RecordRead(point)
	}
	return w.follower.chooseActions(rows, values, point.Timestamp)
}

// writeRows returns errRowChanged unless all rows still need a write.
func (w *writer) writeRows(txn *client.Txn, rows []*row) error {
	if err := w.chooseActions(txn, rows); err != nil {
		return err
	}
	for _, row := range rows {
		switch row.action {
		case Restore:
			txn.Put(row.key, row.oldValue)
		case Delete:
			txn.Delete(row.key)
		default:
			return errRowChanged
		}
	}
	return nil
}
