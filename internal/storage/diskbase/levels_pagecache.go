package diskbase

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxYieldCount bounds the polls of one read.
	maxYieldCount = 4
	// idleYieldDuration is less than a yield takes if other goroutines have work.
	idleYieldDuration = 20 * time.Microsecond
)

// yieldingFS keeps table reads that miss the page cache from delaying event loops.
//
// A goroutine that blocks in pread keeps its share of GOMAXPROCS until the runtime
// notices, which takes about as long as the read. With a few thousand reads per second
// and core, that idled half of the CPU (journal/larger-than-memory.md).
type yieldingFS struct {
	vfs.FS
	diskReadCount *atomic.Uint64
}

func (fs yieldingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	// A compaction's files are left to the kernel's read-ahead.
	if err != nil || !slices.Contains(options, vfs.RandomReadsOption) || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	return &yieldingFile{File: file, descriptor: int(file.Fd()), diskReadCount: fs.diskReadCount}, nil
}

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

type yieldingFile struct {
	vfs.File
	descriptor    int
	diskReadCount *atomic.Uint64
	// isUnsupported is set once the file system has refused a non-blocking read.
	isUnsupported atomic.Bool
}

// ReadAt starts a disk read without waiting for it, and lets other goroutines run
// meanwhile. It blocks only once there are none, or the disk is slow.
func (file *yieldingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for yieldCount := 0; yieldCount < maxYieldCount && !file.isUnsupported.Load(); yieldCount++ {
		isComplete, err := readFromPageCache(file.descriptor, buffer, offset)
		if isComplete {
			return len(buffer), nil
		}
		if err != nil {
			// The blocking read reports the error, if it is one of the disk.
			file.isUnsupported.Store(true)
			break
		}
		if yieldCount == 0 {
			file.diskReadCount.Add(1)
			_ = file.Prefetch(offset, int64(len(buffer))) // Without it the read is only slower.
		}
		start := time.Now()
		if runtime.Gosched(); time.Since(start) < idleYieldDuration {
			break
		}
	}
	return file.File.ReadAt(buffer, offset)
}
