package backup

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
)

const (
	// restoreJobName is the same for every backup, so that a deployment has at most one unfinished restore.
	restoreJobName = "restore-in-progress"
	// loaderCount is part of the format of a restore's progress.
	loaderCount = 8
)

func (m *manifest) defineJob() job.Definition {
	return job.Definition{
		Name: restoreJobName, Description: fmt.Sprintf("the backup of deployment %s at timestamp %d of timeline %d", m.DeploymentID, m.Timestamp, m.Timeline),
	}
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

// Restore verifies a backup, then loads it into target, which may have any shard
// count. The deployment must be empty, or hold an interrupted restore of the same
// backup, which is resumed. The rows get new versions. writeLog is called only if the
// backup's reconciliation log has entries.
func Restore(ctx context.Context, target job.Target, writeLog LogWriter, directory string, progress *bulk.Progress) (Summary, error) {
	m, err := readManifest(directory)
	if err != nil {
		return Summary{}, err
	}
	// The early check spares the operator the verification of a large backup.
	err = target.DB.View(ctx, func(txn *client.Txn) error {
		unfinished, err := job.Find(txn.GetMany, restoreJobName)
		return cmp.Or(err, m.checkTarget(txn, unfinished))
	})
	if err != nil {
		return Summary{}, err
	}
	if err := verifyFiles(ctx, directory, m, new(bulk.Progress)); err != nil {
		return Summary{}, err
	}
	restore, err := job.Start(ctx, target, m.defineJob(), m.checkTarget)
	if err != nil {
		return Summary{}, err
	}
	if err := runRestore(ctx, restore, writeLog, directory, m, progress); err != nil {
		return Summary{}, fmt.Errorf("the restore is incomplete, run it again to resume it: %w", err)
	}
	return m.Summary, nil
}

// checkTarget is the job.Precondition of a restore.
func (m *manifest) checkTarget(txn *client.Txn, unfinished *job.Definition) error {
	if unfinished == nil {
		for row, err := range txn.Scan(client.Range{Limit: 1}) {
			return cmp.Or(err, fmt.Errorf("the deployment is not empty (it has the key %.80q): restore into a new deployment", row.Key))
		}
	} else if *unfinished != m.defineJob() {
		return fmt.Errorf("the deployment holds an unfinished restore of %s: restore into a new deployment", unfinished.Description)
	}
	return nil
}

func runRestore(ctx context.Context, restore *job.Job, writeLog LogWriter, directory string, m *manifest, progress *bulk.Progress) error {
	// The log comes first, because it needs a higher role.
	if err := loadLogFile(ctx, writeLog, directory, m); err != nil {
		return fmt.Errorf("load the reconciliation log: %w", err)
	}
	// Each loader takes a fixed sequence of files, so that every run gives it the same rows in the same order.
	err := forEachShard(ctx, loaderCount, func(ctx context.Context, firstShard int) (err error) {
		loader := bulk.NewLoader(ctx, restore, firstShard, progress)
		for shard := firstShard; shard < m.ShardCount && err == nil; shard += loaderCount {
			err = readShardFile(getShardPath(directory, shard), m.Files[shard], loader.Put)
		}
		return cmp.Or(err, loader.Flush())
	})
	if err != nil {
		return err
	}
	return restore.Finish(ctx, func() error { return checkRestoredLog(ctx, restore.DB(), directory, m) })
}
