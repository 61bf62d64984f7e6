package pebblebase

import (
	"bufio"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const writeBufferBytes = 256 << 10

var writeBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// bufferedFS buffers the writes to tables and key lists. Pebble
// would make one system call for every 4 KiB.
type bufferedFS struct {
	vfs.FS
	// beforeWrite is called before each write that leaves a buffer.
	beforeWrite func(byteCount int)
}

func (fs *bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !hasExtension(name, ".sst") && !hasExtension(name, temporaryExtension) {
		return file, err
	}
	buffer := writeBufferPool.Get().(*bufio.Writer)
	buffer.Reset(reportingWriter{file, fs.beforeWrite})
	return &bufferedFile{File: file, buffer: buffer}, nil
}

func (fs *bufferedFS) Unwrap() vfs.FS { return fs.FS }

type reportingWriter struct {
	file        vfs.File
	beforeWrite func(byteCount int)
}

func (w reportingWriter) Write(data []byte) (int, error) {
	w.beforeWrite(len(data))
	return w.file.Write(data)
}

// bufferedFile supports sequential writes and syncs, not reads of what it wrote.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (file *bufferedFile) Write(data []byte) (int, error) { return file.buffer.Write(data) }

func (file *bufferedFile) Sync() error { return errors.Join(file.buffer.Flush(), file.File.Sync()) }

func (file *bufferedFile) SyncData() error {
	return errors.Join(file.buffer.Flush(), file.File.SyncData())
}

func (file *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := file.buffer.Flush(); err != nil {
		return false, err
	}
	return file.File.SyncTo(length)
}

func (file *bufferedFile) Close() error {
	if file.buffer == nil {
		return file.File.Close()
	}
	err := file.buffer.Flush()
	file.buffer.Reset(nil)
	writeBufferPool.Put(file.buffer)
	file.buffer = nil
	return errors.Join(err, file.File.Close())
}
