package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// directory is a Store on a file system. A crash during Create can leave an object NAME.tmp-N.
type directory string

// subdirectory is a directory that is removed with its last object.
type subdirectory struct{ directory }

func (d directory) String() string { return string(d) }

func (d directory) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directory) Join(name string) Store { return subdirectory{directory(d.getPath(name))} }

func (d directory) Create(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := fsutil.CreateDirectory(vfs.Default, string(d)); err != nil {
		return err
	}
	file, err := os.CreateTemp(string(d), name+".tmp-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := acceptRepeatedCreate(ctx, d, name, data, fsutil.PublishFile(file.Name(), d.getPath(name))); err != nil {
		return err
	}
	return fsutil.SyncDirectory(vfs.Default, string(d))
}

func (d directory) Stage(ctx context.Context, name string, data []byte) (create func() error) {
	return func() error { return d.Create(ctx, name, data) }
}

func (d directory) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, max(0, min(length, info.Size()-offset)))
	_, err = file.ReadAt(data, offset)
	return data, err
}

func (d directory) List(_ context.Context, after string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		entries, err := os.ReadDir(string(d))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield(Entry{}, err)
			return
		}
		for _, entry := range entries {
			if entry.Name() <= after {
				continue
			}
			listed := Entry{Name: entry.Name()}
			switch info, err := entry.Info(); {
			case err == nil:
				listed.Size = info.Size()
			case errors.Is(err, fs.ErrNotExist):
				continue
			case !fsutil.IsCorruption(err):
				yield(Entry{}, err)
				return
			}
			if !yield(listed, nil) {
				return
			}
		}
	}
}

func (d directory) Delete(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Callers rely on the order of deletions in different directories, which Btrfs does not keep by itself.
	if err := fsutil.SyncDirectory(vfs.Default, string(d)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d subdirectory) Delete(ctx context.Context, name string) error {
	// This fails unless the directory is empty.
	defer os.Remove(d.String())
	return d.directory.Delete(ctx, name)
}
