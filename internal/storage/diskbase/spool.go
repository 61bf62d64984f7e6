package diskbase

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// spoolNameFormat names a file beside the shards' directories: a page's data, followed by a CRC-32C.
const spoolNameFormat = "lost-%d-%d.spool"

func (engine *Engine) getSpoolPath(id storage.SpoolPageID) string {
	return engine.options.FS.PathJoin(engine.directory, fmt.Sprintf(spoolNameFormat, id.Shard, id.Sequence))
}

// WriteSpoolPage implements storage.Spool.
func (engine *Engine) WriteSpoolPage(id storage.SpoolPageID, data []byte) error {
	fs, path := engine.options.FS, engine.getSpoolPath(id)
	if err := writeFile(fs, path+temporaryExtension, appendChecksum(data)); err != nil {
		return err
	}
	if err := fs.Rename(path+temporaryExtension, path); err != nil {
		return err
	}
	return fsutil.SyncDirectory(fs, engine.directory)
}

// ReadSpoolPage implements storage.Spool.
func (engine *Engine) ReadSpoolPage(id storage.SpoolPageID) ([]byte, error) {
	path := engine.getSpoolPath(id)
	contents, err := readFile(engine.options.FS, path)
	if err != nil {
		return nil, err
	}
	data, isValid := cutChecksum(contents)
	if !isValid {
		return nil, fmt.Errorf("%s: %w", path, storage.ErrDamagedSpoolPage)
	}
	return data, nil
}

// ListSpoolPages implements storage.Spool.
func (engine *Engine) ListSpoolPages() (ids []storage.SpoolPageID, err error) {
	names, err := engine.options.FS.List(engine.directory)
	for _, name := range names {
		var id storage.SpoolPageID
		if _, scanErr := fmt.Sscanf(name, spoolNameFormat, &id.Shard, &id.Sequence); scanErr == nil && !hasExtension(name, temporaryExtension) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, storage.SpoolPageID.Compare)
	return ids, err
}

// DeleteSpoolPage implements storage.Spool.
func (engine *Engine) DeleteSpoolPage(id storage.SpoolPageID) error {
	return engine.options.FS.Remove(engine.getSpoolPath(id))
}
