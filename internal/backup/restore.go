package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/bulk"
)

// restoreMarkerKey exists while a restore is unfinished. Its value names the
// backup, so that only the same restore can be run again on the partial data.
var restoreMarkerKey = []byte("\x00plimsoll/restore-in-progress")

func (m *manifest) buildMarker() []byte {
	return fmt.Appendf(nil, "the backup of deployment %s at timestamp %d of timeline %d", m.DeploymentID, m.Timestamp, m.Timeline)
}

// Verify reads a whole backup and compares it with its manifest.
func Verify(ctx context.Context, directory string, progress *bulk.Progress) (Summary, error) {
	m, err := readManifest(directory)
	if err != nil {
		return Summary{}, err
	}
	return m.Summary, verifyFiles(ctx, directory, m, progress)
}

func verifyFiles(ctx context.Context, directory string, m *manifest, progress *bulk.Progress) error {
	if err := readLogFile(directory, m, func(_, _ []byte) error { return ctx.Err() }); err != nil {
		return err
	}
	return forEachShard(ctx, m.ShardCount, func(ctx context.Context, shard int) error {
		err := readShardFile(getShardPath(directory, shard), m.Files[shard], func(_, _ []byte) error { return ctx.Err() })
		progress.Add(m.Files[shard].Counts)
		return err
	})
}

// Restore verifies a backup, then loads it into db, which may have any shard
// count. The deployment must be empty, or hold an interrupted restore of the same
// backup. The rows get new versions. writeLog is called only if the backup's
// reconciliation log has entries.
func Restore(ctx context.Context, db *client.Client, writeLog LogWriter, directory string, progress *bulk.Progress) (Summary, error) {
	m, err := readManifest(directory)
	if err != nil {
		return Summary{}, err
	}
	marker := m.buildMarker()
	// The early check spares the operator the verification of a large backup.
	if err := db.View(ctx, func(txn *client.Txn) error { return checkTarget(txn, marker) }); err != nil {
		return Summary{}, err
	}
	if err := verifyFiles(ctx, directory, m, new(bulk.Progress)); err != nil {
		return Summary{}, err
	}
	err = db.Update(ctx, func(txn *client.Txn) error {
		err := checkTarget(txn, marker)
		txn.Put(restoreMarkerKey, marker)
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	if err := loadFiles(ctx, db, directory, m, progress); err != nil {
		return Summary{}, fmt.Errorf("the restore is incomplete, run it again: %w", err)
	}
	if err := loadLogFile(ctx, writeLog, directory, m); err != nil {
		return Summary{}, fmt.Errorf("the restore is incomplete, run it again: load the reconciliation log: %w", err)
	}
	return m.Summary, db.Delete(ctx, restoreMarkerKey)
}

func checkTarget(txn *client.Txn, marker []byte) error {
	existing, err := txn.Get(restoreMarkerKey)
	if err != nil || bytes.Equal(existing.Data, marker) {
		return err
	}
	if existing.Found {
		return fmt.Errorf("the deployment holds an unfinished restore of %s: restore into a new deployment", existing.Data)
	}
	for row, err := range txn.Scan(client.Range{Limit: 1}) {
		return cmp.Or(err, fmt.Errorf("the deployment is not empty (it has the key %.80q): restore into a new deployment", row.Key))
	}
	return nil
}

func loadFiles(ctx context.Context, db *client.Client, directory string, m *manifest, progress *bulk.Progress) error {
	loader := bulk.NewLoader(ctx, db, progress)
	err := forEachShard(ctx, m.ShardCount, func(_ context.Context, shard int) error {
		return readShardFile(getShardPath(directory, shard), m.Files[shard], loader.Put)
	})
	return cmp.Or(err, loader.Finish())
}
