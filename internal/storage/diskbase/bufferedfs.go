package diskbase

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/storage/diskread"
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
	if err != nil || !isPebbleTable && category != tiers.BatchWrites && category != tiers.ImageWrites && category != tiers.CompactionWrites {
		return file, err
	}
	buffer := writeBufferPool.Get().(*bufio.Writer)
	paced := pacedWriter{file, fs.engine.admitCompactionWrite}
	switch category {
	case tiers.BatchWrites:
		paced.admitWrite = fs.engine.admitWrite
	case tiers.ImageWrites:
		paced.admitWrite = fs.engine.admitImageWrite
	}
	buffer.Reset(&paced)
	buffered := &bufferedFile{File: file, buffer: buffer}
	if isPebbleTable {
		return buffered, nil // Pebble spreads the writeback itself.
	}
	options, isDirect := vfs.SyncingFileOptions{BytesPerSync: syncIntervalBytes}, false
	if !fs.isWorthCaching(name, category) {
		paced.file, isDirect = diskread.NewDirectWriter(file)
	}
	if isDirect {
		options.BytesPerSync = 0
	}
	return closingFile{vfs.NewSyncingFile(buffered, options), buffered}, nil
}

// closingFile closes its descriptor even after a failed sync, which Pebble's syncing file does
// not. A deleted table that stayed open would keep its space on a full disk.
type closingFile struct {
	vfs.File
	buffered *bufferedFile
}

func (file closingFile) Close() error {
	err := file.File.Close()
	if isOpen := file.buffered.buffer != nil; isOpen {
		return errors.Join(err, file.buffered.Close())
	}
	return err
}

// isWorthCaching reports whether lookups would find the file at path in the page cache.
func (fs *bufferedFS) isWorthCaching(path string, category vfs.DiskWriteCategory) bool {
	if fs.engine.environment.Reader.UsesQueue() {
		return false
	}
	b := fs.engine.findOpenBase(fs.PathDir(path))
	// A replica may lead as soon as its full copy is installed.
	return b == nil || !b.servesNoReads.Load() || category == tiers.ImageWrites
}

func (fs *bufferedFS) Unwrap() vfs.FS { return fs.FS }

type pacedWriter struct {
	file       io.Writer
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

// Write divides large data, which the buffer would otherwise pass on at an address that direct I/O refuses.
func (file *bufferedFile) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, writeBufferBytes) {
		if _, err := file.buffer.Write(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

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
