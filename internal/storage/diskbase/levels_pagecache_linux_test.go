package diskbase

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestYieldingFileReadsUncachedAndPartlyCachedRanges(t *testing.T) {
	content, path := make([]byte, 1<<20), filepath.Join(t.TempDir(), "table.sst")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // Never fails.
	if err := writeFile(vfs.Default, path, content); err != nil {
		t.Fatal(err)
	}
	file, err := yieldingFS{vfs.Default, new(atomic.Uint64)}.Open(path, vfs.RandomReadsOption)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	// Each range starts in pages that the previous one has cached.
	buffer := make([]byte, 20_000)
	for offset := 0; offset+len(buffer) <= len(content); offset += len(buffer) / 2 {
		if count, err := file.ReadAt(buffer, int64(offset)); err != nil || !bytes.Equal(buffer[:count], content[offset:offset+len(buffer)]) {
			t.Fatalf("ReadAt offset %d returned %d bytes and the error %v, expected the content", offset, count, err)
		}
	}
	if count, err := file.ReadAt(buffer, int64(len(content)-10)); count != 10 || !errors.Is(err, io.EOF) {
		t.Fatalf("ReadAt past the end returned %d bytes and the error %v, expected 10 and io.EOF", count, err)
	}
}
