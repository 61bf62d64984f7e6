package diskread

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// File names an immutable file, which its first read opens. It is safe for concurrent use.
type File struct {
	reader *Reader
	fs     vfs.FS
	path   string
	// retained stays open until Close.
	retained atomic.Pointer[handle]
}

// handle is an open file.
type handle struct {
	file       vfs.File
	descriptor uintptr
	// alignment divides the offset and length of every read, since O_DIRECT may be set during one.
	alignment int
	// enableDirectReads sets O_DIRECT once, and reports whether the file system supports it.
	enableDirectReads func() bool
	// isDirect is set once that has returned true.
	isDirect atomic.Bool
}

// NewFile returns the file of fs at path.
func (reader *Reader) NewFile(fs vfs.FS, path string) *File {
	return &File{reader: reader, fs: fs, path: path}
}

// GetPath returns the path that was passed to NewFile.
func (file *File) GetPath() string { return file.path }

// retainHandle returns the handle that stays open until Close, or nil if the Reader has no descriptor left for one.
func (file *File) retainHandle() (*handle, error) {
	if retained := file.retained.Load(); retained != nil || !file.reader.descriptors.TryAcquire(1) {
		return retained, nil
	}
	created, err := file.openHandle()
	if err != nil {
		file.reader.descriptors.Release(1)
		return nil, err
	}
	if !file.retained.CompareAndSwap(nil, created) {
		created.close()
		file.reader.descriptors.Release(1)
	}
	return file.retained.Load(), nil
}

func (file *File) openHandle() (*handle, error) {
	// Callers read ahead themselves.
	opened, err := file.fs.Open(file.path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	created := &handle{file: opened, descriptor: opened.Fd(), alignment: fsutil.GetDirectIOAlignment(opened)}
	created.enableDirectReads = sync.OnceValue(func() bool {
		created.isDirect.Store(fsutil.EnableDirectIO(opened, maxAlignment))
		return created.isDirect.Load()
	})
	return created, nil
}

// IsOpenForQueue reports whether Reader.StartRead accepts file. That takes an earlier Read through the queue.
func (file *File) IsOpenForQueue() bool {
	retained := file.retained.Load()
	return retained != nil && retained.isDirect.Load()
}

func (h *handle) close() {
	_ = h.file.Close() // Nothing was written.
}

// Close requires that no read of file is running.
func (file *File) Close() {
	if retained := file.retained.Swap(nil); retained != nil {
		retained.close()
		file.reader.descriptors.Release(1)
	}
}
