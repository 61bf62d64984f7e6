package wal

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
	"github.com/jinhai-freight/plimsoll/internal/sys/wakeup"
)

// FileLog is the Log on disk.
type FileLog struct {
	directory logDirectory
	options   Options
	lock      io.Closer
	manifest  *manifest
	logID     uint32
	openTime  time.Time

	// stateMutex guards the durable state. It is taken before queueMutex, and
	// neither is held during I/O.
	stateMutex sync.RWMutex
	table      *Table
	index      entryIndex
	segments   []segmentInfo

	queueMutex sync.Mutex
	queue      *Queue
	failure    error
	isClosed   bool

	// frameBuffer belongs to the writer goroutine.
	frameBuffer []byte

	// spareSegments carries the next segment from the maintainer to the writer, and
	// allocationErrors tells a waiting writer why there is none.
	spareSegments                  chan *segmentWriter
	allocationErrors               chan error
	writerSignal, maintainerSignal chan struct{}
	writerDone, maintainerDone     chan struct{}
	closing                        chan struct{}
	closeOnce                      func() error

	position, syncCount, bytesWritten atomic.Uint64
	// writeStart is the time from openTime to the start of the write in progress, or zero.
	writeStart      atomic.Int64
	space           atomic.Pointer[spaceStatus]
	isWriterBlocked atomic.Bool
	isRestored      atomic.Bool
}

var _ Log = (*FileLog)(nil)

// Open opens the log in directory, and creates it if there is none. It drops a torn
// tail, and returns a *CorruptionError if synced data is damaged or missing. An
// existing log can be opened on a full disk.
func Open(fs vfs.FS, directory string, options Options) (*FileLog, error) {
	l := &FileLog{
		directory: logDirectory{fs: fs, path: directory}, options: options, openTime: time.Now(),
		table: NewTable(), index: entryIndex{},
		spareSegments: make(chan *segmentWriter, 1), allocationErrors: make(chan error),
		writerSignal: make(chan struct{}, 1), maintainerSignal: make(chan struct{}, 1),
		writerDone: make(chan struct{}), maintainerDone: make(chan struct{}), closing: make(chan struct{}),
	}
	l.closeOnce = sync.OnceValue(l.shutDown)
	if err := l.start(); err != nil {
		return nil, errors.Join(fmt.Errorf("open write-ahead log in %s: %w", directory, err), l.closeFiles())
	}
	return l, nil
}

func (l *FileLog) start() error {
	if err := fsutil.CreateDirectory(l.directory.fs, l.directory.path); err != nil {
		return err
	}
	if err := l.options.applyDefaults(l.directory.sampleUsage().TotalBytes); err != nil {
		return err
	}
	lock, err := l.directory.fs.Lock(l.directory.joinPath(lockName))
	if err != nil {
		return fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	l.lock = lock
	segment, err := l.recoverState()
	if err != nil {
		return err
	}
	l.queue = NewQueue(l.table)
	l.position.Store(l.table.position)

	background := &maintainer{log: l, nextSequence: segment.sequence + 1}
	if info, err := l.directory.fs.Stat(l.directory.joinPath(reserveName)); err == nil {
		background.hasReserve = info.Size() > 0
	}
	// The first pass runs here, so that GetStats reports the space from the start.
	if err := background.runPass(); err != nil {
		return errors.Join(err, segment.file.Close())
	}
	go background.run()
	go (&writer{log: l, segment: segment}).run()
	return nil
}

// Close makes the queued batches durable, unless the disk is full or the log has
// failed, and closes the files. It returns the failure, if there was one. It must
// not be called from a done callback.
func (l *FileLog) Close() error { return l.closeOnce() }

func (l *FileLog) shutDown() error {
	l.queueMutex.Lock()
	l.isClosed = true
	l.queueMutex.Unlock()
	close(l.closing)
	wakeup.Notify(l.writerSignal)
	<-l.writerDone
	<-l.maintainerDone
	err := l.getFailure()
	if err == nil {
		err = l.updateManifest()
	}
	return errors.Join(err, l.closeFiles())
}

func (l *FileLog) closeFiles() error {
	var err error
	if len(l.spareSegments) > 0 {
		err = (<-l.spareSegments).file.Close()
	}
	if l.manifest != nil {
		err = errors.Join(err, l.manifest.close())
	}
	if l.lock != nil {
		err = errors.Join(err, l.lock.Close())
	}
	return err
}

// updateManifest records the first live segment.
func (l *FileLog) updateManifest() error {
	first := l.getFirstSequence()
	return l.manifest.update(func(record *manifestRecord) { record.FirstSequence = first })
}

// IsRestored reports that the files are not the ones that this log created, as
// with a restored copy or a moved disk. It stays true across restarts until
// AcknowledgeRestore. It cannot detect a block-level rollback, or files that were
// overwritten in place.
func (l *FileLog) IsRestored() bool { return l.isRestored.Load() }

// AcknowledgeRestore durably clears IsRestored. It blocks on an fsync.
func (l *FileLog) AcknowledgeRestore() error {
	if err := l.manifest.update(func(record *manifestRecord) { record.Restored = false }); err != nil {
		return err
	}
	l.isRestored.Store(false)
	return nil
}

// Append implements Log. After a failure or Close it drops batch.
func (l *FileLog) Append(batch Batch, done func()) {
	l.queueMutex.Lock()
	if l.failure == nil && !l.isClosed {
		l.failure = l.queue.Push(batch, done)
	}
	isWriterBusy := len(l.queue.GetRequests()) > 1 && l.failure == nil
	l.queueMutex.Unlock()
	if !batch.IsDeferrable || !isWriterBusy {
		wakeup.Notify(l.writerSignal)
	}
}

// Release implements Log.
func (l *FileLog) Release(group kv.ShardID, index uint64) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	l.queue.Release(group, index)
}

// GetGroups implements Log.
func (l *FileLog) GetGroups() []GroupState {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	return l.table.GetGroups()
}

// GetGroup implements Log.
func (l *FileLog) GetGroup(group kv.ShardID) (GroupState, bool) {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	return l.table.GetGroup(group)
}

// GetMetadata implements Log.
func (l *FileLog) GetMetadata(key string) []byte {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	return l.table.GetMetadata(key)
}

// GetStats implements Log.
func (l *FileLog) GetStats() Stats {
	space := l.space.Load()
	stats := Stats{
		Position: l.position.Load(), SyncCount: l.syncCount.Load(), BytesWritten: l.bytesWritten.Load(),
		DiskBytes: space.diskBytes, FreeBytes: space.freeBytes, PinningGroups: space.pinningGroups,
		LowSpace: space.isLow || l.isWriterBlocked.Load(), SpareBytes: space.freeBytes - min(space.freeBytes, l.options.MinFreeBytes),
	}
	stats.CriticalSpace = space.freeBytes < l.options.MinFreeBytes/2 || l.isWriterBlocked.Load()
	if start := l.writeStart.Load(); start != 0 {
		stats.SyncStall = time.Since(l.openTime) - time.Duration(start)
	}
	l.queueMutex.Lock()
	stats.PendingBytes = l.queue.GetByteCount()
	l.queueMutex.Unlock()
	return stats
}

func (l *FileLog) getFirstSequence() uint64 {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	return l.segments[0].sequence
}

// fail stops the log with err, unless it has failed already.
func (l *FileLog) fail(err error) {
	l.queueMutex.Lock()
	if l.failure == nil {
		l.failure = err
	}
	l.queueMutex.Unlock()
	wakeup.Notify(l.writerSignal)
}

func (l *FileLog) getFailure() error {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	return l.failure
}
