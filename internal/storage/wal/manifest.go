package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// formatVersion covers the manifest and the segments.
const formatVersion = 1

// manifestRecord is the content of the manifest: these fields in order, padded to
// one sector that ends in a CRC-32C. Version comes first in every format version.
type manifestRecord struct {
	Version uint32
	LogID   uint32
	// FirstSequence and LastSequence bound the live segments, inclusive.
	// LastSequence is zero until the first segment exists.
	FirstSequence, LastSequence uint64
	// SyncedSize is a lower bound of the synced bytes of the last segment, and covers every acknowledged frame.
	SyncedSize int64
	// ManifestIdentity and SegmentIdentity identify this file and the last segment.
	ManifestIdentity, SegmentIdentity fileIdentity
	// Restored is set from a change of identity until AcknowledgeRestore.
	Restored bool
}

// manifest is the open manifest file. It is overwritten in place, which is atomic
// for one sector and needs no free space.
type manifest struct {
	path string
	file vfs.File
	// buffer starts with the sector. For direct I/O it is a whole block, which no device has to read first.
	buffer []byte

	mutex  sync.Mutex
	record manifestRecord
	// failure is a failed fsync or ErrClosed, and fails every later update.
	failure error
}

// openManifest opens the manifest, or creates it if the log has no segments.
func openManifest(directory logDirectory, hasSegments bool) (*manifest, error) {
	path := directory.joinPath(manifestName)
	_, err := directory.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if hasSegments {
			return nil, &CorruptionError{File: path, Reason: "the file is missing"}
		}
		err = createManifest(directory)
	}
	if err != nil {
		return nil, err
	}
	file, err := directory.fs.OpenReadWrite(path, writeCategory)
	if err != nil {
		return nil, err
	}
	opened := &manifest{path: path, file: file, buffer: make([]byte, sectorSize)}
	if err := opened.read(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if fsutil.EnableDirectIO(file, blockSize) {
		opened.buffer = allocateAligned(blockSize)
	}
	return opened, nil
}

func createManifest(directory logDirectory) error {
	temporaryPath := directory.joinPath(manifestName + ".tmp")
	file, err := directory.fs.Create(temporaryPath, writeCategory)
	if err != nil {
		return err
	}
	identity, err := getFileIdentity(file)
	if err == nil {
		created := &manifest{path: temporaryPath, file: file, buffer: make([]byte, sectorSize)}
		logID := rand.Uint32() //nolint:gosec // The ID only has to differ between logs.
		err = created.write(manifestRecord{Version: formatVersion, LogID: logID, FirstSequence: 1, ManifestIdentity: identity})
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := directory.fs.Rename(temporaryPath, directory.joinPath(manifestName)); err != nil {
		return err
	}
	return directory.sync()
}

func (m *manifest) read() error {
	sector := make([]byte, sectorSize)
	if _, err := m.file.ReadAt(sector, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if binary.LittleEndian.Uint32(sector[checksumOffset:]) != crc32.Checksum(sector[:checksumOffset], castagnoliTable) {
		return &CorruptionError{File: m.path, Reason: "checksum mismatch"}
	}
	if _, err := binary.Decode(sector, binary.LittleEndian, &m.record); err != nil {
		return err
	}
	if m.record.Version != formatVersion {
		return fmt.Errorf("wal: %s has format version %d, but this program supports only version %d",
			m.path, m.record.Version, formatVersion)
	}
	return nil
}

func (m *manifest) write(record manifestRecord) error {
	if m.failure != nil {
		return m.failure
	}
	sector := m.buffer[:sectorSize]
	if _, err := binary.Encode(sector, binary.LittleEndian, record); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(sector[checksumOffset:], crc32.Checksum(sector[:checksumOffset], castagnoliTable))
	err := writeDurably(m.file, m.path, m.buffer, 0)
	if _, failedSync := errors.AsType[*syncError](err); failedSync {
		m.failure = err
	}
	if err == nil {
		m.record = record
	}
	return err
}

// update makes the result of modify durable, unless it changes nothing.
func (m *manifest) update(modify func(*manifestRecord)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := m.record
	modify(&record)
	if record == m.record {
		return nil
	}
	return m.write(record)
}

func (m *manifest) close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failure = ErrClosed
	return m.file.Close()
}
