package backup

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

// reconciliationBatchBytes is the size of keys and values at which a batch of rows is written.
const reconciliationBatchBytes = 1 << 20

// ReconciliationWriter stores rows of the reconciliation log, which the client cannot write.
type ReconciliationWriter func(ctx context.Context, request *pb.RestoreLostTransactionsRequest) error

type rowConsumer func(ctx context.Context, rows []*pb.Row) error

// readReconciliationLog passes the rows of the reconciliation log to write, in batches.
func (s *State) readReconciliationLog(ctx context.Context, write rowConsumer) error {
	changes := make(map[string]kv.Mutation)
	err := s.log.Read(ctx, s.Span, recordfile.KeyRange(reconcile.KeyRange()), func(record recordfile.Record) {
		changes[string(record.Key)] = kv.Mutation{Kind: record.Kind, Payload: bytes.Clone(record.Payload)}
	})
	if err != nil {
		return err
	}
	batch := rowBatch{write: write}
	for _, file := range s.Base.ReconciliationFiles {
		err := s.Base.readFile(ctx, file, recordfile.KeyRange{}, func(record recordfile.Record) error {
			if _, isChanged := changes[string(record.Key)]; isChanged {
				return nil
			}
			return batch.add(ctx, bytes.Clone(record.Key), bytes.Clone(record.Payload))
		})
		if err != nil {
			return err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if change := changes[key]; change.Kind == kv.Put {
			if err := batch.add(ctx, []byte(key), change.Payload); err != nil {
				return err
			}
		}
	}
	return batch.flush(ctx)
}

type rowBatch struct {
	write     rowConsumer
	rows      []*pb.Row
	byteCount int
}

func (b *rowBatch) add(ctx context.Context, key, value []byte) error {
	b.rows = append(b.rows, &pb.Row{Key: key, Value: value})
	if b.byteCount += len(key) + len(value); b.byteCount < reconciliationBatchBytes {
		return nil
	}
	return b.flush(ctx)
}

func (b *rowBatch) flush(ctx context.Context) error {
	rows := b.rows
	if b.rows, b.byteCount = nil, 0; len(rows) == 0 {
		return nil
	}
	return b.write(ctx, rows)
}

// checkReconciliationLog looks up every row, because a ReconciliationWriter moves no cursor.
func (s *State) checkReconciliationLog(ctx context.Context, db *client.Client) error {
	return s.readReconciliationLog(ctx, func(ctx context.Context, rows []*pb.Row) error {
		keys := make([][]byte, len(rows))
		for index, row := range rows {
			keys[index] = row.Key
		}
		values, err := db.GetMany(ctx, keys)
		if err == nil && slices.ContainsFunc(values, func(value client.Value) bool { return !value.Found }) {
			return job.ErrProgressLost
		}
		return err
	})
}

// requireOnlyDismissedEntries refuses a target whose own lost transactions could be applied to the restored rows, or count as applied
// although those rows lack their writes. It accepts the pending steps of jobs, which need a review,
// because a failover can lose an earlier attempt of the restore together with its definition.
func requireOnlyDismissedEntries(txn *client.Txn) error {
	keys := reconcile.KeyRange()
	rows := func(yield func(*pb.Row, error) bool) {
		for row, err := range txn.Scan(client.Range{Start: keys.Start, End: keys.End}) {
			if !yield(&pb.Row{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value)}, err) {
				return
			}
		}
	}
	for entry, err := range reconcile.DecodeEntryStream(rows) {
		if err != nil {
			return err
		}
		if entry.State == pb.LostTransaction_APPLIED || entry.State == pb.LostTransaction_PENDING && !entry.FromJob {
			return fmt.Errorf("the deployment is not empty (its reconciliation log has the %s entry %s): restore into a new deployment", strings.ToLower(entry.State.String()), entry.Id)
		}
	}
	return nil
}
