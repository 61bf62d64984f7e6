package backup

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// sourceRetryTimeout is how long the copy of a shard waits for unavailable nodes.
const sourceRetryTimeout = 10 * time.Minute

// CreateOptions configures Create.
type CreateOptions struct {
	// SnapshotOptions and CountMissingBatches apply only to the process that pins the snapshot.
	client.SnapshotOptions
	// CountMissingBatches may be nil. It precedes the snapshot, and returns how many batches of lost commits that may lack.
	CountMissingBatches func(context.Context) (uint64, error)
	// Part, unless zero, copies only some shards. The last part to finish completes the backup.
	Part Part
	// ReadImage is that of Source.
	ReadImage ImageReader
	// OnRetry may be nil. It is called from any goroutine before a shard is read again.
	OnRetry func(error)
}

// CreateResult describes a call of Create.
type CreateResult struct {
	// Summary is zero unless IsComplete is set, which means that the backup has its manifest.
	Summary
	IsComplete        bool
	MissingBatchCount uint64
	// MissingParts has the numbers of the parts that an incomplete backup needs.
	MissingParts []int
	// HasRestarted means that the snapshot of an earlier attempt was lost, and with it the work of all parts.
	HasRestarted bool
}

// Create writes a backup of one snapshot to store, which must be empty or hold an unfinished backup of the same deployment.
// After an error it has no manifest, and Restore refuses it. A call within ResumeTimeout keeps the stored files.
func Create(ctx context.Context, db *client.Client, store objectstore.Store, options CreateOptions, progress *bulk.Progress) (CreateResult, error) {
	current, source, err := openAttempt(ctx, db, store, options)
	if err != nil {
		return CreateResult{}, err
	}
	snapshot, err := current.write(ctx, store, Source{
		DB: db, Snapshot: source, Throttle: context.Context.Err, WaitToRetry: options.waitToRetry,
		CopyCount: min(copiesPerCore*runtime.GOMAXPROCS(0), maxCopyCount), ReadImage: options.ReadImage,
	}, options.Part, progress)
	if snapshot == nil {
		// Another process may have completed the backup, and released the snapshot.
		if stored, openErr := openSnapshot(ctx, store); openErr == nil && stored.DeploymentID == current.DeploymentID && stored.SnapshotTime.Equal(current.SnapshotTime) {
			snapshot, err = stored, nil
		}
	}
	result := CreateResult{IsComplete: snapshot != nil, MissingBatchCount: current.MissingBatchCount, MissingParts: current.missingParts, HasRestarted: current.number > 0}
	if snapshot == nil && !errors.Is(err, client.ErrSnapshotExpired) {
		source.Detach()
	}
	if _ = source.Close(); snapshot == nil { // The pin also expires.
		return result, describeInterruption(err)
	}
	isListed := map[string]bool{}
	for _, file := range slices.Concat(snapshot.Files, snapshot.ReconciliationFiles) {
		isListed[file.Name] = true
	}
	// What remains after an error only takes space.
	_ = deleteFiles(ctx, store, func(name string, _ int) bool { return !isListed[name] })
	result.Summary = snapshot.Summary
	return result, nil
}

func describeInterruption(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrSnapshotExpired):
		return fmt.Errorf("%w; run the command again, with all of its parts, to start over", err)
	}
	return fmt.Errorf("%w; run the command again within %.0f minutes to resume it, or later to start over", err, ResumeTimeout.Minutes())
}

// write returns nil without an error if other parts are missing.
func (a *attempt) write(ctx context.Context, store objectstore.Store, source Source, part Part, progress *bulk.Progress) (*Snapshot, error) {
	// The records stay until the end, so that no attempt number is used twice.
	if err := deleteFiles(ctx, store, func(name string, number int) bool {
		return number < a.number && !strings.HasSuffix(name, attemptRecordName)
	}); err != nil {
		return nil, err
	}
	snapshot := &Snapshot{store: store, namePrefix: a.getNamePrefix()}
	snapshot.SnapshotTime = a.SnapshotTime
	if part != (Part{}) {
		if _, err := snapshot.copyShards(ctx, source, part, progress); err != nil {
			return nil, err
		}
		if err := a.finishPart(ctx, store, part); err != nil || len(a.missingParts) > 0 {
			return nil, err
		}
		// The rest only reads the headers of the files, and checks that no shard has further rows.
		progress = new(bulk.Progress)
	}
	if err := snapshot.write(ctx, source, progress); err != nil {
		return nil, err
	}
	return snapshot, nil
}

// waitToRetry is Source.WaitToRetry. The store has its own retries.
func (options CreateOptions) waitToRetry(ctx context.Context, err error, failureDuration time.Duration) error {
	if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrThrottled) || failureDuration > sourceRetryTimeout {
		return err
	}
	if options.OnRetry != nil {
		options.OnRetry(err)
	}
	select {
	case <-ctx.Done():
		return err
	case <-time.After(time.Second):
		return nil
	}
}
