package wal_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func isSegmentSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".wal")
}

func TestFailedSyncStopsTheLog(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{syscall.EIO, syscall.ENOSPC} {
		var isArmed atomic.Bool
		var syncCount, failureCount atomic.Int32
		memory := vfs.NewCrashableMem()
		fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isArmed.Load() && isSegmentSync(op) && syncCount.Add(1) == 1 {
				return cause
			}
			return nil
		}))
		failed := make(chan struct{})
		log := openLog(t, fs, "wal", wal.Options{OnFailure: func(error) { failureCount.Add(1); close(failed) }})
		appendRange(t, log, 1, 3, 100)
		isArmed.Store(true)
		rejectCallback := func() { t.Error("a callback ran after the failed fsync") }
		log.Append(makeBatch(testGroup, 4, 100), rejectCallback)
		waitForClose(t, failed)
		log.Append(wal.Batch{}, rejectCallback)
		checkRange(t, log, 1, 3, 100)
		if err := log.Close(); err == nil || !strings.Contains(err.Error(), cause.Error()) {
			t.Fatalf("Close returned %v, expected it to name %v", err, cause)
		}
		if syncCount.Load() != 1 || failureCount.Load() != 1 {
			t.Fatalf("%d fsyncs and %d OnFailure calls, expected 1 each", syncCount.Load(), failureCount.Load())
		}
		checkRange(t, openLog(t, memory.CrashClone(vfs.CrashCloneCfg{}), "wal", wal.Options{}), 1, 3, 100)

		// Without a power loss the unsynced frame is visible, so Open must make it durable.
		checkRange(t, openLog(t, memory, "wal", wal.Options{}), 1, 4, 100)
		checkRange(t, openLog(t, memory.CrashClone(vfs.CrashCloneCfg{}), "wal", wal.Options{}), 1, 4, 100)
	}
}

func TestFailedSegmentCreationStopsTheLog(t *testing.T) {
	t.Parallel()
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate && op.Path == formatSegmentPath(3) {
			return syscall.EIO
		}
		return nil
	}))
	failed := make(chan struct{})
	log := openLog(t, fs, "wal", wal.Options{SegmentBytes: blockSize, OnFailure: func(error) { close(failed) }})
	for index := range uint64(5) {
		log.Append(makeBatch(testGroup, index+1, blockSize), nil)
	}
	waitForClose(t, failed)
	if err := log.Close(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Close returned %v, expected EIO", err)
	}
}

func TestStalledSyncIsReportedAndGroupsTheQueuedBatches(t *testing.T) {
	t.Parallel()
	var gate sync.RWMutex
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSegmentSync(op) {
			gate.RLock()
			defer gate.RUnlock()
		}
		return nil
	}))
	log := openLog(t, fs, "wal", wal.Options{})
	initial := log.GetStats()
	gate.Lock()
	log.Append(makeBatch(testGroup, 1, 100), nil)
	waitUntil(t, "the stall is reported", func() bool { return log.GetStats().SyncStall > 0 })
	var completed []uint64
	for index := uint64(2); index <= 100; index++ {
		log.Append(makeBatch(testGroup, index, 100), func() { completed = append(completed, index) })
	}
	if stats := log.GetStats(); len(log.GetGroups()) > 0 || stats.Position != 0 || stats.PendingBytes < 100*100 {
		t.Errorf("during the stall, groups are %v and stats %+v, expected only pending bytes", log.GetGroups(), stats)
	}
	gate.Unlock()
	appendAndWait(t, log, wal.Batch{})
	if len(completed) != 99 || !slices.IsSorted(completed) {
		t.Errorf("callbacks ran for %v, expected 2 to 100 in order", completed)
	}
	stats := log.GetStats()
	if stats.SyncCount != initial.SyncCount+2 || stats.Position != 100 || stats.PendingBytes != 0 || stats.SyncStall != 0 {
		t.Errorf("stats are %+v, expected 2 more syncs, position 100 and nothing pending", stats)
	}
}

// quotaFS is an in-memory file system whose free space can run out.
type quotaFS struct {
	*vfs.MemFS
	mutex     sync.Mutex
	freeBytes int64
	// sizes holds the allocated bytes of each file.
	sizes map[string]int64
}

type quotaFile struct {
	vfs.File
	fs   *quotaFS
	path string
}

func newQuotaFS(freeBytes int64) *quotaFS {
	return &quotaFS{MemFS: vfs.NewMem(), freeBytes: freeBytes, sizes: map[string]int64{}}
}

func (q *quotaFS) setFreeBytes(freeBytes int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeBytes = freeBytes
}

func (q *quotaFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return vfs.DiskUsage{AvailBytes: uint64(q.freeBytes), TotalBytes: 1 << 30}, nil
}

func (q *quotaFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := q.MemFS.Create(path, category)
	return quotaFile{File: file, fs: q, path: path}, err
}

func (q *quotaFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := q.MemFS.OpenReadWrite(path, category)
	return quotaFile{File: file, fs: q, path: path}, err
}

func (q *quotaFS) Remove(path string) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeBytes += q.sizes[path]
	delete(q.sizes, path)
	return q.MemFS.Remove(path)
}

func (q *quotaFS) Rename(oldPath, newPath string) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeBytes += q.sizes[newPath]
	q.sizes[newPath] = q.sizes[oldPath]
	delete(q.sizes, oldPath)
	return q.MemFS.Rename(oldPath, newPath)
}

// Preallocate also extends the file, as the log does on a real file system.
func (f quotaFile) Preallocate(offset, length int64) error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	growth := offset + length - f.fs.sizes[f.path]
	if growth <= 0 {
		return nil
	}
	if growth > f.fs.freeBytes {
		return syscall.ENOSPC
	}
	f.fs.freeBytes -= growth
	f.fs.sizes[f.path] += growth
	_, err := f.File.WriteAt([]byte{0}, offset+length-1)
	return err
}

func (f quotaFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.Preallocate(offset, int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

// quotaOptions gives three entries of twoBlockEntrySize per segment, and ten in the reserve.
var quotaOptions = wal.Options{SegmentBytes: 7 * blockSize, MinFreeBytes: 100 * blockSize, ReserveBytes: 21 * blockSize}

func waitForLowSpace(t *testing.T, log wal.Log, expected bool) {
	t.Helper()
	waitUntil(t, "LowSpace changes", func() bool { return log.GetStats().LowSpace == expected })
}

func TestFullDiskUsesTheReserveAndResumes(t *testing.T) {
	t.Parallel()
	fs := newQuotaFS(1 << 20)
	log := openLog(t, fs, "wal", quotaOptions)
	waitForLowSpace(t, log, false)
	fs.setFreeBytes(99 * blockSize)
	waitForLowSpace(t, log, true)

	fs.setFreeBytes(0)
	const capacity = 3 + 3 + 10 // The current segment, the spare and the reserve.
	appendRange(t, log, 1, capacity, twoBlockEntrySize)
	log.Append(makeBatch(testGroup, capacity+1, twoBlockEntrySize), func() { t.Error("a batch became durable without space") })
	if err := log.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Close returned %v, expected ENOSPC", err)
	}

	log = openLog(t, fs, "wal", quotaOptions)
	checkRange(t, log, 1, capacity, twoBlockEntrySize)
	done := make(chan struct{})
	log.Append(makeBatch(testGroup, capacity+1, twoBlockEntrySize), func() { close(done) })
	waitUntil(t, "the writer is blocked", func() bool { return log.GetStats().SyncStall > 0 && log.GetStats().LowSpace })
	fs.setFreeBytes(1 << 20)
	waitForClose(t, done)
	waitForLowSpace(t, log, false)
	checkRange(t, log, 1, capacity+1, twoBlockEntrySize)
	_, err := fs.Stat("wal/RESERVE")
	require.NoError(t, err)
}

func TestFullDiskReusesReleasedSegments(t *testing.T) {
	t.Parallel()
	fs := newQuotaFS(1 << 20)
	log := openLog(t, fs, "wal", quotaOptions)
	fs.setFreeBytes(0)
	for index := uint64(1); index <= 100; index++ {
		appendRange(t, log, index, index, twoBlockEntrySize)
		log.Release(testGroup, index-1)
	}
	checkRange(t, log, 100, 100, twoBlockEntrySize)
}

func TestBatchLargerThanItsSegmentReleasesTheReserve(t *testing.T) {
	t.Parallel()
	fs := newQuotaFS(1 << 20)
	log := openLog(t, fs, "wal", quotaOptions)
	fs.setFreeBytes(0)
	appendRange(t, log, 1, 1, 15*blockSize)
	checkRange(t, log, 1, 1, 15*blockSize)
}

func TestRetentionKeepsTheBudgetAndNamesPinningGroups(t *testing.T) {
	t.Parallel()
	const idleGroup = kv.ShardID(9)
	fs, options := newQuotaFS(8<<20), quotaOptions
	options.RetentionBytes = 4 * options.SegmentBytes
	log := openLog(t, fs, "wal", options)
	appendAndWait(t, log, makeBatch(idleGroup, 1, twoBlockEntrySize))
	appendRange(t, log, 1, 29, twoBlockEntrySize)
	log.Release(testGroup, 29)
	waitUntil(t, "the idle group is named", func() bool {
		return slices.Equal(log.GetStats().PinningGroups, []kv.ShardID{idleGroup})
	})
	checkRange(t, log, 1, 29, twoBlockEntrySize)

	log.Release(idleGroup, 1)
	waitUntil(t, "the log is at its budget", func() bool {
		stats := log.GetStats()
		return stats.DiskBytes == options.RetentionBytes && len(stats.PinningGroups) == 0
	})
	checkRange(t, log, 18, 29, twoBlockEntrySize)
	if _, err := log.ReadEntries(testGroup, 17, 29, 0); !errors.Is(err, wal.ErrCompacted) {
		t.Fatalf("read of index 17 returned %v, expected ErrCompacted", err)
	}

	fs.setFreeBytes(0)
	waitUntil(t, "low space overrides the budget", func() bool { return log.GetStats().DiskBytes == options.SegmentBytes })
}

func TestDroppedEntriesDoNotPinSegmentsAfterRestart(t *testing.T) {
	t.Parallel()
	fs, options := vfs.NewMem(), quotaOptions
	log := openLog(t, fs, "wal", options)
	appendAndWait(t, log, makeBatch(1, 1, 10))
	appendAndWait(t, log, makeBatch(2, 1, 10))
	appendRange(t, log, 1, 6, twoBlockEntrySize)
	appendAndWait(t, log, wal.Batch{Updates: []wal.Update{{Group: 1, Delete: true}, {Group: 2, Reset: &wal.Reset{}}}})
	appendRange(t, log, 7, 12, twoBlockEntrySize)
	require.NoError(t, log.Close())

	options.RetentionBytes = 1
	log = openLog(t, fs, "wal", options)
	if groups := log.GetStats().PinningGroups; !slices.Equal(groups, []kv.ShardID{testGroup}) {
		t.Fatalf("pinning groups are %v, expected only %d", groups, testGroup)
	}
}
