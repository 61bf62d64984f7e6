package diskbase

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// outageSegmentNameFormat names a file beside the shards' directories. Each record in it
// is a little-endian uint32 length and CRC-32C, followed by the data, which is never empty.
const outageSegmentNameFormat = "outage-%d-%016x-%d.batches"

func (engine *Engine) getOutageSegmentPath(id storage.OutageSegmentID) string {
	return engine.options.FS.PathJoin(engine.directory, fmt.Sprintf(outageSegmentNameFormat, id.Shard, id.LogID, uint64(id.After)))
}

// AppendOutageRecords implements storage.OutageLogStore.
func (engine *Engine) AppendOutageRecords(segment storage.OutageSegment, records [][]byte) error {
	var data []byte
	for _, record := range records {
		data = binary.LittleEndian.AppendUint32(data, uint32(len(record)))
		data = append(binary.LittleEndian.AppendUint32(data, computeChecksum(record)), record...)
	}
	fs, path := engine.options.FS, engine.getOutageSegmentPath(segment.OutageSegmentID)
	if segment.ByteCount == 0 {
		// The name is durable before any record can be read, so that a later sync of the file suffices.
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		syncErr := engine.reportSyncFailure(path, errors.Join(file.Sync(), fsutil.SyncDirectory(fs, engine.directory)))
		if err := errors.Join(syncErr, file.Close()); err != nil {
			return err
		}
	}
	return engine.writeOutageData(path, data, segment.ByteCount)
}

// RewriteOutageSegment implements storage.OutageLogStore.
func (engine *Engine) RewriteOutageSegment(id storage.OutageSegmentID) error {
	path := engine.getOutageSegmentPath(id)
	data, err := readFile(engine.options.FS, path)
	if err != nil {
		return err
	}
	return engine.writeOutageData(path, data, 0)
}

func (engine *Engine) writeOutageData(path string, data []byte, offset int64) error {
	file, err := engine.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Unlike SyncData, Sync repeats a call that a signal has interrupted.
	if _, err = file.WriteAt(data, offset); err == nil {
		err = engine.reportSyncFailure(path, file.Sync())
	}
	return errors.Join(err, file.Close())
}

// reportSyncFailure returns err, and stops the node unless it is nil.
func (engine *Engine) reportSyncFailure(path string, err error) error {
	if err != nil {
		err = fmt.Errorf("sync the outage log segment %s: %w", path, err)
		engine.reportFailure(err)
	}
	return err
}

// ReadOutageRecords implements storage.OutageLogStore.
func (engine *Engine) ReadOutageRecords(id storage.OutageSegmentID, offset int64, visit func(record []byte) bool) error {
	file, err := engine.options.FS.Open(engine.getOutageSegmentPath(id))
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		err = readOutageRecords(io.NewSectionReader(file, offset, max(info.Size()-offset, 0)), visit)
	}
	return errors.Join(err, file.Close())
}

func readOutageRecords(section *io.SectionReader, visit func(record []byte) bool) error {
	reader := bufio.NewReaderSize(section, 256<<10)
	var header [storage.OutageRecordOverheadBytes]byte
	for remainingBytes := section.Size(); remainingBytes > int64(len(header)); {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		length := int64(binary.LittleEndian.Uint32(header[:]))
		if remainingBytes -= int64(len(header)) + length; length == 0 || remainingBytes < 0 {
			return nil
		}
		record := make([]byte, length)
		if _, err := io.ReadFull(reader, record); err != nil {
			return err
		}
		if computeChecksum(record) != binary.LittleEndian.Uint32(header[4:]) || !visit(record) {
			return nil
		}
	}
	return nil
}

// ListOutageSegments implements storage.OutageLogStore.
func (engine *Engine) ListOutageSegments() (segments []storage.OutageSegment, err error) {
	names, err := engine.options.FS.List(engine.directory)
	for _, name := range names {
		var id storage.OutageSegmentID
		if _, scanErr := fmt.Sscanf(name, outageSegmentNameFormat, &id.Shard, &id.LogID, &id.After); scanErr != nil {
			continue
		}
		info, err := engine.options.FS.Stat(engine.getOutageSegmentPath(id))
		if err != nil {
			return nil, err
		}
		segments = append(segments, storage.OutageSegment{OutageSegmentID: id, ByteCount: info.Size()})
	}
	slices.SortFunc(segments, storage.OutageSegment.Compare)
	return segments, err
}

// DeleteOutageSegment implements storage.OutageLogStore.
func (engine *Engine) DeleteOutageSegment(id storage.OutageSegmentID) error {
	return engine.options.FS.Remove(engine.getOutageSegmentPath(id))
}
