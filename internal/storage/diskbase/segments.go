package diskbase

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// segmentExtension marks a segment of the archive: its data, followed by a CRC-32C.
const segmentExtension = ".commits"

// appendChecksum returns a copy of data, followed by its CRC-32C.
func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(data), computeChecksum(data))
}

// cutChecksum is the inverse of appendChecksum.
func cutChecksum(contents []byte) (data []byte, isValid bool) {
	length := len(contents) - checksumBytes
	if length < 0 {
		return nil, false
	}
	return contents[:length], computeChecksum(contents[:length]) == binary.LittleEndian.Uint32(contents[length:])
}

// WriteSegment implements storage.SegmentStore.
func (b *base) WriteSegment(name string, data []byte) error {
	file, path, err := b.createTemporaryFile()
	if err != nil {
		return err
	}
	// A vfs.File may overwrite the slice that it is given.
	if _, err = file.Write(appendChecksum(data)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, b.fs.Remove(path))
	}
	return b.withUse(func() error {
		if err := b.fs.Rename(path, b.getPath(name+segmentExtension)); err != nil {
			return err
		}
		return fsutil.SyncDirectory(b.fs, b.directory)
	})
}

// ReadSegment implements storage.SegmentStore.
func (b *base) ReadSegment(name string) ([]byte, error) {
	data, err := b.TryReadSegment(name)
	if errors.Is(err, storage.ErrNoSegment) {
		return nil, err
	}
	return data, b.reportReadFailure(err)
}

// TryReadSegment implements storage.SegmentStore.
func (b *base) TryReadSegment(name string) (data []byte, err error) {
	path := b.getPath(name + segmentExtension)
	err = b.withUse(func() (err error) {
		data, err = readFile(b.fs, path)
		return err
	})
	data, isValid := cutChecksum(data)
	switch {
	case isNotExist(err):
		return nil, storage.ErrNoSegment
	case err == nil && !isValid:
		err = fmt.Errorf("%s is corrupt: %w", path, storage.ErrDamagedSegment)
	case err == nil:
		return data, nil
	}
	return nil, err
}

// ListSegments implements storage.SegmentStore.
func (b *base) ListSegments() (names []string, err error) {
	err = b.withUse(func() error {
		fileNames, err := b.fs.List(b.directory)
		for _, fileName := range fileNames {
			if name, isSegment := strings.CutSuffix(fileName, segmentExtension); isSegment {
				names = append(names, name)
			}
		}
		return err
	})
	return names, err
}

// DeleteSegment implements storage.SegmentStore.
func (b *base) DeleteSegment(name string) error {
	return b.withUse(func() error { return b.fs.Remove(b.getPath(name + segmentExtension)) })
}
