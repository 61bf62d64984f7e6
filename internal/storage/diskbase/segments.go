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

// WriteSegment implements storage.SegmentStore.
func (b *base) WriteSegment(name string, data []byte) error {
	file, path, err := b.createTemporaryFile()
	if err != nil {
		return err
	}
	// A vfs.File may overwrite the slice that it is given.
	if _, err = file.Write(binary.LittleEndian.AppendUint32(slices.Clip(data), computeChecksum(data))); err == nil {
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
	length := len(data) - checksumBytes
	switch {
	case isNotExist(err):
		return nil, storage.ErrNoSegment
	case err == nil && (length < 0 || computeChecksum(data[:length]) != binary.LittleEndian.Uint32(data[length:])):
		err = fmt.Errorf("%s is corrupt: %w", path, storage.ErrDamagedSegment)
	case err == nil:
		return data[:length], nil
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
