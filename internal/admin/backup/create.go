package backup

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
)

// Create writes a backup of one snapshot to directory, which must be empty or
// absent. After an error the directory has no manifest, and Restore refuses it.
func Create(ctx context.Context, db *client.Client, directory string, options client.SnapshotOptions, progress *bulk.Progress) (Summary, error) {
	if err := prepareDirectory(directory); err != nil {
		return Summary{}, err
	}
	startTime := time.Now()
	options.Label = "backup"
	snapshot, err := db.OpenSnapshot(ctx, options)
	if err != nil {
		return Summary{}, fmt.Errorf("pin a snapshot: %w", err)
	}
	defer snapshot.Close()
	readKeys := func(keys [][]byte) ([]client.Value, error) { return snapshot.GetMany(ctx, keys) }
	if restore, err := job.Find(readKeys, restoreJobName); err != nil {
		return Summary{}, err
	} else if restore != nil {
		return Summary{}, fmt.Errorf("the deployment holds an unfinished restore of %s: run `plimsoll restore` again", restore.Description)
	}

	point := snapshot.ReadPoint()
	m := &manifest{Files: make([]shardFile, db.ShardCount()), Summary: Summary{
		FormatVersion: formatVersion,
		DeploymentID:  db.DeploymentID(),
		Timeline:      point.Timeline,
		Timestamp:     point.Timestamp,
		SnapshotTime:  startTime.Add(-point.Age).UTC().Truncate(time.Millisecond),
		ShardCount:    db.ShardCount(),
	}}
	err = forEachShard(ctx, m.ShardCount, func(ctx context.Context, shard int) (err error) {
		m.Files[shard], err = writeShardFile(getShardPath(directory, shard), snapshot.Scan(ctx, client.Range{}.InShard(shard)), progress)
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	if m.ReconciliationLog, err = writeLogFile(ctx, snapshot, directory); err != nil {
		return Summary{}, fmt.Errorf("back up the reconciliation log: %w", err)
	}
	m.Counts, m.CompressedBytes = m.sumFiles()
	return m.Summary, writeManifest(directory, m)
}

func prepareDirectory(directory string) error {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err == nil && len(entries) > 0 {
		return fmt.Errorf("the backup directory %s is not empty: it holds %s", directory, entries[0].Name())
	}
	return err
}

// forEachShard runs process concurrently, and stops at the first error.
func forEachShard(ctx context.Context, shardCount int, process func(ctx context.Context, shard int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentFileCount)
	for shard := range shardCount {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return process(ctx, shard)
		})
	}
	return group.Wait()
}
