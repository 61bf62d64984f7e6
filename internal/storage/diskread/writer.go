package diskread

import (
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// NewDirectWriter returns a writer that appends to the empty file without the page cache, which
// would only cost CPU time. It returns false if the file needs that cache.
// The writer falls back to the cache from the first write that is not aligned, which is usually the last.
func NewDirectWriter(file vfs.File) (io.Writer, bool) {
	if !fsutil.EnableDirectIO(file, maxAlignment) {
		return file, false
	}
	return &directWriter{file: file, isDirect: true}, true
}

type directWriter struct {
	file     vfs.File
	isDirect bool
}

func (w *directWriter) Write(data []byte) (int, error) {
	if w.isDirect && (len(data)%maxAlignment != 0 || uintptr(unsafe.Pointer(unsafe.SliceData(data)))%maxAlignment != 0) {
		w.isDirect = !fsutil.SetDirectIO(w.file, false)
	}
	return w.file.Write(data)
}
