package pebblebase

import (
	"bufio"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

const writeBufferBytes = 256 << 10

var writeBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// bufferedFS buffers and paces the writes to tables and key lists. They come a block at a time.
type bufferedFS struct {
	vfs.FS
	engine *Engine
}

func (fs *bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	isPebbleTable := hasExtension(name, ".sst")
	if err != nil || !isPebbleTable && category != tiers.BatchWrites && category != tiers.CompactionWrites {
		return file, err
	}
	buffer := writeBufferPool.Get().(*bufio.Writer)
	if category == tiers.BatchWrites {
		buffer.Reset(pacedWriter{file, fs.engine.admitWrite})
	} else {
		buffer.Reset(pacedWriter{file, fs.engine.admitCompactionWrite})
	}
	if file = (&bufferedFile{File: file, buffer: buffer}); isPebbleTable {
		return file, nil // Pebble spreads the writeback itself.
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncIntervalBytes}), nil
}

func (fs *bufferedFS) Unwrap() vfs.FS { return fs.FS }

type pacedWriter struct {
	file       vfs.File
	admitWrite func(byteCount int)
}

func (w pacedWriter) Write(data []byte) (int, error) {
	w.admitWrite(len(data))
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
