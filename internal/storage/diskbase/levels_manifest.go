package diskbase

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// manifestSyncingFS makes the name of a new Pebble manifest durable at once. Pebble syncs it only together with
// the marker that points to it, so a power failure could leave the marker alone, and the database unreadable.
type manifestSyncingFS struct{ vfs.FS }

func (fs manifestSyncingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(path), "MANIFEST-") {
		return file, err
	}
	if err := fsutil.SyncDirectory(fs.FS, fs.PathDir(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (fs manifestSyncingFS) Unwrap() vfs.FS { return fs.FS }
