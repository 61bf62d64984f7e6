package fsutil

import (
	"context"
	"io"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// nearlyFullFS accepts one byte of each write.
type nearlyFullFS struct{ vfs.FS }

type nearlyFullFile struct{ vfs.File }

func (fs nearlyFullFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return nearlyFullFile{file}, err
}

func (file nearlyFullFile) Write(data []byte) (int, error) {
	written, err := file.File.Write(data[:1])
	if len(data) > 1 {
		err = syscall.ENOSPC
	}
	return written, err
}

func TestWriteContinuesOnceThereIsSpace(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, test := range []struct {
		ctx      context.Context
		category vfs.DiskWriteCategory
		expected string
	}{{t.Context(), "required", "abc"}, {t.Context(), "optional", "a"}, {ended, "required", "a"}} {
		fs := WithSpaceWaits(test.ctx, nearlyFullFS{vfs.NewMem()}, "optional", slog.New(slog.DiscardHandler))
		file, err := fs.Create("file", test.category)
		if err != nil {
			t.Fatal(err)
		}
		_, writeErr := file.Write([]byte("abc"))
		if file, err = fs.Open("file"); err != nil {
			t.Fatal(err)
		}
		if content, _ := io.ReadAll(file); string(content) != test.expected || IsDiskFull(writeErr) != (len(content) < 3) {
			t.Errorf("category %s: the file holds %q after the error %v, expected %q", test.category, content, writeErr, test.expected)
		}
	}
}
