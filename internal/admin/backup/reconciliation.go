package backup

import (
	"bytes"
	"context"
	"path/filepath"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

const (
	// logFileName holds the rows of the reconciliation log, in the format of a shard file.
	logFileName = "reconciliation.zst"
	// logBatchBytes is the size of keys and values at which a batch of log rows is written.
	logBatchBytes = 1 << 20
)

// LogWriter stores rows of the reconciliation log, which the client cannot write.
type LogWriter func(ctx context.Context, rows []*pb.Row) error

func writeLogFile(ctx context.Context, snapshot *client.Snapshot, directory string) (*shardFile, error) {
	keys := reconcile.KeyRange()
	file, err := writeShardFile(filepath.Join(directory, logFileName), snapshot.Scan(ctx, client.Range{Start: keys.Start, End: keys.End}), new(bulk.Progress))
	return &file, err
}

// readLogFile passes each row of the reconciliation log to consume. Format version 1 has none.
func readLogFile(directory string, m *manifest, consume func(key, value []byte) error) error {
	if m.ReconciliationLog == nil {
		return nil
	}
	return readShardFile(filepath.Join(directory, logFileName), *m.ReconciliationLog, consume)
}

func loadLogFile(ctx context.Context, writeLog LogWriter, directory string, m *manifest) error {
	var rows []*pb.Row
	byteCount := 0
	err := readLogFile(directory, m, func(key, value []byte) error {
		rows = append(rows, &pb.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		if byteCount += len(key) + len(value); byteCount < logBatchBytes {
			return nil
		}
		batch := rows
		rows, byteCount = nil, 0
		return writeLog(ctx, batch)
	})
	if err != nil || len(rows) == 0 {
		return err
	}
	return writeLog(ctx, rows)
}

// checkRestoredLog looks up every row of the log file, because a LogWriter moves no cursor.
func checkRestoredLog(ctx context.Context, db *client.Client, directory string, m *manifest) error {
	return loadLogFile(ctx, func(ctx context.Context, rows []*pb.Row) error {
		keys := make([][]byte, len(rows))
		for index, row := range rows {
			keys[index] = row.Key
		}
		values, err := db.GetMany(ctx, keys)
		if err == nil && slices.ContainsFunc(values, func(value client.Value) bool { return !value.Found }) {
			return job.ErrProgressLost
		}
		return err
	}, directory, m)
}
