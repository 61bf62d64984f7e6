package diskbase

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

func hasExtension(name, extension string) bool { return path.Ext(name) == extension }

func isNotExist(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// writeFile syncs the contents of the file, but not its directory entry.
func writeFile(fileSystem vfs.FS, name string, data []byte) error {
	file, err := fileSystem.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may overwrite the slice that it is given.
	if _, err = file.Write(bytes.Clone(data)); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func readFile(fileSystem vfs.FS, name string) ([]byte, error) {
	file, err := fileSystem.Open(name)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}
