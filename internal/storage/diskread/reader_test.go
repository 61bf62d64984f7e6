package diskread

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/testing/testseed"
)

// checkRandomReads reads more ranges at once than the queue holds. The first ends with the file.
func checkRandomReads(t *testing.T, reader *Reader, files []*File, content []byte) {
	random := testseed.NewRandom(t)
	requests := []*Request{{File: files[0], Offset: int64(len(content) - 5), Length: 5}}
	for index := range 300 {
		length := 1 + random.IntN(1<<random.IntN(20))
		requests = append(requests, &Request{File: files[index%len(files)], Offset: int64(random.IntN(len(content) - length)), Length: length})
	}
	if err := errors.Join(reader.Read(requests...), reader.Read(requests[0])); err != nil {
		t.Error(err)
	}
	for _, request := range requests {
		if !bytes.Equal(request.Data, content[request.Offset:][:request.Length]) {
			t.Errorf("the %d bytes at offset %d differ from the file", request.Length, request.Offset)
		}
		request.Release()
	}
}

func TestReadsInEveryMode(t *testing.T) {
	content, path := make([]byte, 1<<20+123), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // Never fails.
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	for name, setMode := range map[string]func(*Reader){
		"page cache": func(*Reader) {},
		"direct":     func(reader *Reader) { t.Log("BypassPageCache returned", reader.BypassPageCache()) },
		"fallback":   func(reader *Reader) { reader.bypassesPageCache.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			// Only one of the files stays open.
			reader := NewReader(1)
			setMode(reader)
			files := []*File{reader.NewFile(vfs.Default, path), reader.NewFile(vfs.Default, path)}
			var group sync.WaitGroup
			for range 3 {
				group.Go(func() { checkRandomReads(t, reader, files, content) })
			}
			group.Wait()
			// The later of these reads skip the queue.
			for range 2 * minSoloCallCount {
				if err := reader.Read(&Request{File: files[0], Offset: int64(len(content) - 5), Length: 6}); !errors.Is(err, io.ErrUnexpectedEOF) {
					t.Errorf("a read past the end returned %v, expected io.ErrUnexpectedEOF", err)
				}
			}
			if err := reader.Read(&Request{File: reader.NewFile(vfs.Default, path+".missing"), Length: 1}); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("a read of a missing file returned %v, expected fs.ErrNotExist", err)
			}
			files[0].Close()
			files[1].Close()
			if err := reader.Close(); err != nil || !reader.descriptors.TryAcquire(1) {
				t.Errorf("Close returned %v, or a descriptor is still counted", err)
			}
		})
	}
}
