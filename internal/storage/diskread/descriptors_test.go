package diskread

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// limitedFS refuses to have more than maxOpenCount files open.
type limitedFS struct {
	vfs.FS
	maxOpenCount int32
	openCount    atomic.Int32
}

type countedFile struct {
	vfs.File
	fs *limitedFS
}

func (fs *limitedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if fs.openCount.Add(1) > fs.maxOpenCount {
		return nil, syscall.EMFILE
	}
	file, err := fs.FS.Open(name, options...)
	return countedFile{file, fs}, err
}

func (file countedFile) Close() error {
	defer file.fs.openCount.Add(-1)
	return file.File.Close()
}

func TestConcurrentReadsStayWithinTheFileLimit(t *testing.T) {
	const maxOpenCount, content = 16, "0123456789"
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	for _, bypassesPageCache := range []bool{false, true} {
		reader, fs := NewReader(maxOpenCount), &limitedFS{FS: vfs.Default, maxOpenCount: maxOpenCount}
		if bypassesPageCache {
			t.Log("BypassPageCache returned", reader.BypassPageCache())
		}
		var files []*File
		for range 4 * maxOpenCount {
			files = append(files, reader.NewFile(fs, path))
		}
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				var requests []*Request
				for index, file := range files {
					requests = append(requests, &Request{File: file, Offset: int64(index % len(content)), Length: 1})
				}
				if assert.NoError(t, reader.Read(requests...)) {
					for _, request := range requests {
						assert.Equal(t, content[request.Offset:][:1], string(request.Data))
					}
				}
			})
		}
		group.Wait()
		for _, file := range files {
			file.Close()
		}
		require.NoError(t, reader.Close())
		require.Zero(t, fs.openCount.Load())
	}
}
