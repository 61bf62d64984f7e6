package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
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

// lostAndFoundName is the directory that a new file system has.
const lostAndFoundName = "lost+found"

func newNotEmptyError(store objectstore.Store, name string) error {
	return fmt.Errorf("the backup directory %s is not empty: it holds %s", store, name)
}

// checkEmpty ignores what a new file system has, and the names that start with ownPrefix.
func checkEmpty(ctx context.Context, store objectstore.Store, ownPrefix string) error {
	for entry, err := range store.List(ctx, "") {
		if entry.Name != lostAndFoundName && !strings.HasPrefix(entry.Name, ownPrefix) {
			return cmp.Or(err, newNotEmptyError(store, entry.Name))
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
	// ReadImage, unless it is nil, makes the copy one of tables.
	ReadImage ImageReader
}

// selectCopyCount returns the number of concurrent copies. They get half of memoryBytes, or else there is only one.
func (s Source) selectCopyCount(memoryBytes int64) int {
	count := max(s.CopyCount, concurrentFileCount)
	if s.ReadImage != nil {
		count = maxImageCopyCount
	}
	return min(count, max(int(memoryBytes/2/copyMemoryBytes), 1))
}

func checkNoRestore(ctx context.Context, source *client.Snapshot) error {
	readKeys := func(keys [][]byte) ([]client.Value, error) { return source.GetMany(ctx, keys) }
	if restore, err := job.Find(readKeys, job.RestoreName); err != nil {
		return err
	} else if restore != nil {
		return fmt.Errorf("the deployment holds an unfinished restore of %s: run `plimsoll restore` again", restore.Description)
	}
	return nil
}

// copyShards returns the files of the shards of part, and stores those that are missing.
func (s *Snapshot) copyShards(ctx context.Context, source Source, part Part, progress *bulk.Progress) ([]dataFile, error) {
	var shards []int
	for shard := range source.DB.ShardCount() {
		if part.includes(shard) {
			shards = append(shards, shard)
		}
	}
	sizes, err := listSizes(ctx, s.store)
	if err != nil {
		return nil, err
	}
	filesByIndex := make([][]dataFile, len(shards))
	var finished struct {
		sync.Mutex
		shardCount, byteCount int64
	}
	err = runConcurrently(ctx, len(shards), source.selectCopyCount(machine.GetMemoryBytes()), func(ctx context.Context, index int) (err error) {
		series := fileSeries{store: s.store, namePrefix: fmt.Sprintf("%sshard-%04d", s.namePrefix, shards[index]), shard: shards[index], storedSizes: sizes}
		if source.ReadImage != nil {
			filesByIndex[index], err = series.copyImage(ctx, source, progress)
		} else {
			filesByIndex[index], err = series.copyRange(ctx, source, client.Range{}.InShard(series.shard), progress)
		}
		if err != nil {
			return err
		}
		// Keys are hashed, so the shards have about the same size.
		counts, _ := sumFiles(filesByIndex[index])
		finished.Lock()
		defer finished.Unlock()
		finished.shardCount, finished.byteCount = finished.shardCount+1, finished.byteCount+counts.ByteCount
		progress.SetTotalBytes(finished.byteCount / finished.shardCount * int64(len(shards)))
		return nil
	})
	return slices.Concat(filesByIndex...), err
}

// write stores the rows of source, and completes the manifest.
func (s *Snapshot) write(ctx context.Context, source Source, progress *bulk.Progress) (err error) {
	if err := checkNoRestore(ctx, source.Snapshot); err != nil {
		return err
	}
	s.FormatVersion, s.DeploymentID, s.ShardCount = formatVersion, source.DB.DeploymentID(), source.DB.ShardCount()
	s.Timeline, s.Timestamp = source.ReadPoint().Timeline, source.ReadPoint().Timestamp
	if err := s.copyCatalog(ctx, source); err != nil {
		return err
	}
	if s.Files, err = s.copyShards(ctx, source, Part{}, progress); err != nil {
		return err
	}
	keys, series := reconcile.KeyRange(), fileSeries{store: s.store, namePrefix: s.namePrefix + "reconciliation"}
	if s.ReconciliationFiles, err = series.copyRange(ctx, source, client.Range{Start: keys.Start, End: keys.End}, new(bulk.Progress)); err != nil {
		return fmt.Errorf("back up the reconciliation log: %w", err)
	}
	if s.HasImages = source.ReadImage != nil; s.HasImages {
		s.FormatVersion = imageFormatVersion
	}
	s.Counts, s.CompressedBytes = sumFiles(s.Files)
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
	// storedSizes has the objects that other processes have written. It may be nil, since writing a file again is harmless.
	storedSizes map[string]int64

	writer recordfile.Writer
	open   dataFile
	closed []dataFile
}

// copyRange returns the files with the rows of keys. A retry continues after the last stored file.
func (f *fileSeries) copyRange(ctx context.Context, source Source, keys client.Range, progress *bulk.Progress) ([]dataFile, error) {
	if err := f.adoptStoredFiles(ctx, progress); err != nil {
		return nil, err
	}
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
		progress.Add(bulk.Counts{RowCount: -f.open.RowCount, ByteCount: -f.open.ByteCount})
		f.writer, f.open = recordfile.Writer{}, dataFile{}
	}
}

// fileMetadata is the part of a dataFile that its header has too.
type fileMetadata struct {
	recordfile.Bounds
	bulk.Counts
}

func (f *fileSeries) getNextName() string { return fmt.Sprintf("%s-%06d", f.namePrefix, len(f.closed)) }

// adoptStoredFiles takes over the first files of the series, as far as storedSizes has them.
func (f *fileSeries) adoptStoredFiles(ctx context.Context, progress *bulk.Progress) error {
	for name := f.getNextName(); f.storedSizes[name] > 0; name = f.getNextName() {
		reader, err := recordfile.Open(ctx, f.store, name)
		if err != nil {
			return err
		}
		var metadata fileMetadata
		if err := json.Unmarshal(reader.Metadata(), &metadata); err != nil {
			return fmt.Errorf("%s is %w: %w", f.store.Join(name), recordfile.ErrDamaged, err)
		}
		f.closed = append(f.closed, dataFile{
			Name: name, Shard: f.shard, Bounds: metadata.Bounds, Counts: metadata.Counts, CompressedBytes: reader.GetFileBytes(), SHA256: reader.Checksum(),
		})
		progress.AddSkipped(metadata.Counts)
	}
	return nil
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
	metadata, _ := json.Marshal(fileMetadata{f.open.Bounds, f.open.Counts}) // Bytes and numbers cannot fail.
	contents, checksum, err := f.writer.Finish(metadata)
	if err != nil {
		return err
	}
	file := f.open
	file.Name, file.Shard = f.getNextName(), f.shard
	file.SHA256, file.CompressedBytes = checksum, int64(len(contents))
	if err := f.store.Create(ctx, file.Name, contents); err != nil {
		return err
	}
	f.open, f.closed = dataFile{}, append(f.closed, file)
	return nil
}
