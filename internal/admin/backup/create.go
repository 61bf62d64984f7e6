package backup

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
	"github.com/jinhai-freight/plimsoll/internal/sys/machine"
)

const (
	// fileBytes is the size of the keys and values at which a file ends.
	fileBytes             = 64 << 20
	throttleIntervalBytes = 1 << 20
	// The copy of a shard waits for each page and each upload, so a core serves several.
	copiesPerCore = 3
	maxCopyCount  = 24
	// copyMemoryBytes covers a file as blocks and as one buffer, and as much garbage.
	copyMemoryBytes = 4 * fileBytes
)

// Create writes a backup of one snapshot to store, which must be empty.
// After an error it has no manifest, and Restore refuses it.
func Create(ctx context.Context, db *client.Client, store objectstore.Store, options client.SnapshotOptions, progress *bulk.Progress) (Summary, error) {
	if err := checkEmpty(ctx, store, ""); err != nil {
		return Summary{}, err
	}
	startTime := time.Now()
	options.Label = "backup"
	source, err := db.OpenSnapshot(ctx, options)
	if err != nil {
		return Summary{}, fmt.Errorf("pin a snapshot: %w", err)
	}
	defer source.Close()
	snapshot := &Snapshot{store: store}
	snapshot.SnapshotTime = startTime.Add(-source.ReadPoint().Age).UTC().Truncate(time.Millisecond)
	err = snapshot.write(ctx, Source{
		DB: db, Snapshot: source, Throttle: context.Context.Err, CopyCount: min(copiesPerCore*runtime.GOMAXPROCS(0), maxCopyCount),
		WaitToRetry: func(_ context.Context, err error, _ time.Duration) error { return err },
	}, progress)
	return snapshot.Summary, err
}

// checkEmpty ignores what a new file system has, and the names that start with ownPrefix unless that is empty.
func checkEmpty(ctx context.Context, store objectstore.Store, ownPrefix string) error {
	for entry, err := range store.List(ctx, "") {
		if entry.Name != "lost+found" && (ownPrefix == "" || !strings.HasPrefix(entry.Name, ownPrefix)) {
			return cmp.Or(err, fmt.Errorf("the backup directory %s is not empty: it holds %s", store, entry.Name))
		}
	}
	return nil
}

// Source is a pinned snapshot to copy.
type Source struct {
	DB *client.Client
	*client.Snapshot
	// WaitToRetry returns nil if the copy of a shard should continue after err. failureDuration is the time since its first failure without progress.
	WaitToRetry func(ctx context.Context, err error, failureDuration time.Duration) error
	// Throttle is called after each MiB of a shard, and may block.
	Throttle func(context.Context) error
	// CopyCount, if it exceeds concurrentFileCount, is the number of shards that are copied at once, as far as the memory allows.
	CopyCount int
}

// selectCopyCount returns the number of concurrent copies. They get half of memoryBytes, or else there is only one.
func (s Source) selectCopyCount(memoryBytes int64) int {
	return min(max(s.CopyCount, concurrentFileCount), max(int(memoryBytes/2/copyMemoryBytes), 1))
}

// write stores the rows of source, and completes the manifest.
func (s *Snapshot) write(ctx context.Context, source Source, progress *bulk.Progress) error {
	readKeys := func(keys [][]byte) ([]client.Value, error) { return source.GetMany(ctx, keys) }
	if restore, err := job.Find(readKeys, job.RestoreName); err != nil {
		return err
	} else if restore != nil {
		return fmt.Errorf("the deployment holds an unfinished restore of %s: run `plimsoll restore` again", restore.Description)
	}
	s.FormatVersion, s.DeploymentID, s.ShardCount = formatVersion, source.DB.DeploymentID(), source.DB.ShardCount()
	s.Timeline, s.Timestamp = source.ReadPoint().Timeline, source.ReadPoint().Timestamp
	filesByShard := make([][]dataFile, s.ShardCount)
	err := runConcurrently(ctx, s.ShardCount, source.selectCopyCount(machine.GetMemoryBytes()), func(ctx context.Context, shard int) (err error) {
		series := fileSeries{store: s.store, namePrefix: fmt.Sprintf("shard-%04d", shard), shard: shard}
		filesByShard[shard], err = series.copyRange(ctx, source, client.Range{}.InShard(shard), progress)
		return err
	})
	if err != nil {
		return err
	}
	keys, series := reconcile.KeyRange(), fileSeries{store: s.store, namePrefix: "reconciliation"}
	if s.ReconciliationFiles, err = series.copyRange(ctx, source, client.Range{Start: keys.Start, End: keys.End}, new(bulk.Progress)); err != nil {
		return fmt.Errorf("back up the reconciliation log: %w", err)
	}
	s.Files = slices.Concat(filesByShard...)
	s.Counts, s.CompressedBytes = s.sumFiles()
	if err := s.checkFileSizes(ctx); err != nil {
		return err
	}
	return s.writeManifest(ctx)
}

// fileSeries divides rows among files.
type fileSeries struct {
	store      objectstore.Store
	namePrefix string
	shard      int

	writer recordfile.Writer
	open   dataFile
	closed []dataFile
}

// copyRange returns the files with the rows of keys. A retry continues after the last stored file.
func (f *fileSeries) copyRange(ctx context.Context, source Source, keys client.Range, progress *bulk.Progress) ([]dataFile, error) {
	for failureTime := (time.Time{}); ; {
		storedCount := len(f.closed)
		if storedCount > 0 {
			keys.Start = kv.GetSuccessor(f.closed[storedCount-1].LastKey)
		}
		err := f.writeRows(ctx, source, keys, progress)
		if err == nil {
			return f.closed, nil
		}
		if failureTime.IsZero() || len(f.closed) > storedCount {
			failureTime = time.Now()
		}
		if err := source.WaitToRetry(ctx, err, time.Since(failureTime)); err != nil {
			return nil, err
		}
		f.writer, f.open = recordfile.Writer{}, dataFile{}
	}
}

func (f *fileSeries) writeRows(ctx context.Context, source Source, keys client.Range, progress *bulk.Progress) error {
	for row, err := range source.Scan(ctx, keys) {
		if err != nil {
			return err
		}
		if f.open.RowCount == 0 {
			f.open.FirstKey = slices.Clone(row.Key)
		}
		f.writer.Add(newRowRecord(row.Key, row.Value))
		counts := bulk.CountRow(row.Key, row.Value)
		f.open.LastKey, f.open.Counts = append(f.open.LastKey[:0], row.Key...), f.open.Add(counts)
		progress.Add(counts)
		if f.open.ByteCount%throttleIntervalBytes < counts.ByteCount {
			if err := source.Throttle(ctx); err != nil {
				return err
			}
		}
		if f.open.ByteCount >= fileBytes {
			if err := f.closeFile(ctx); err != nil {
				return err
			}
		}
	}
	return f.closeFile(ctx)
}

func (f *fileSeries) closeFile(ctx context.Context) error {
	if f.open.RowCount == 0 {
		return nil
	}
	contents, checksum, err := f.writer.Finish(nil)
	if err != nil {
		return err
	}
	file := f.open
	file.Name, file.Shard = fmt.Sprintf("%s-%06d", f.namePrefix, len(f.closed)), f.shard
	file.SHA256, file.CompressedBytes = checksum, int64(len(contents))
	if err := f.store.Create(ctx, file.Name, contents); err != nil {
		return err
	}
	f.open, f.closed = dataFile{}, append(f.closed, file)
	return nil
}
