package wal

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// logTail is the end of the valid frames in the last segment.
type logTail struct {
	// lastFrameOffset and endOffset bound the last valid frame.
	lastFrameOffset, endOffset int64
	// tornBlocks holds the offsets of the blocks that a torn write left after it.
	tornBlocks []int64
}

// recoverState loads the log from disk, and returns its last segment, ready for
// appends. It modifies no segment unless the last one is intact.
func (l *FileLog) recoverState() (*segmentWriter, error) {
	sequences, err := l.directory.listSegments()
	if err != nil {
		return nil, err
	}
	if l.manifest, err = openManifest(l.directory, len(sequences) > 0); err != nil {
		return nil, err
	}
	record := l.manifest.record
	l.logID = record.LogID
	if slices.Contains(sequences, record.LastSequence+1) {
		if err := l.checkUnused(record.LastSequence + 1); err != nil {
			return nil, err
		}
	}
	if record.LastSequence == 0 {
		return l.createFirstSegment()
	}
	tail, err := l.loadSegments(record)
	if err != nil {
		return nil, err
	}
	segment, err := l.resumeLastSegment(tail)
	if err != nil {
		return nil, err
	}
	// Only now is the manifest certain to be on disk.
	for _, sequence := range sequences {
		if sequence < record.FirstSequence || sequence > record.LastSequence {
			if err := l.directory.remove(formatSegmentName(sequence)); err != nil {
				return nil, errors.Join(err, segment.file.Close())
			}
		}
	}
	return segment, nil
}

// checkUnused verifies that the segment after the last one holds no batches. They
// are written only once the manifest names the segment.
func (l *FileLog) checkUnused(sequence uint64) error {
	reader, err := l.openReader(sequence)
	if err != nil {
		return err
	}
	defer reader.close()
	body, err := reader.readFrame(0)
	if err == nil {
		_, err = reader.readFrame(computeFrameSize(len(body)))
	}
	if err == nil {
		return &CorruptionError{File: l.manifest.path, Reason: "the file is older than " + reader.path}
	}
	if _, isInvalid := errors.AsType[*CorruptionError](err); isInvalid {
		return nil
	}
	return err
}

func (l *FileLog) createFirstSegment() (*segmentWriter, error) {
	if err := l.directory.remove(formatSegmentName(1)); err != nil {
		return nil, err
	}
	segment, err := l.allocateSegment(1)
	if err != nil {
		return nil, err
	}
	if err := l.startSegment(segment, l.encodeFirstFrame(1)); err != nil {
		return nil, errors.Join(err, segment.file.Close())
	}
	return segment, nil
}

// loadSegments fills l.table, l.index and l.segments.
func (l *FileLog) loadSegments(record manifestRecord) (tail logTail, err error) {
	// damage stands for the entries that no intact directory locates.
	var damage *span
	for sequence := record.FirstSequence; sequence <= record.LastSequence; sequence++ {
		reader, err := l.openReader(sequence)
		if err != nil {
			return tail, err
		}
		checkpointOffset, err := l.loadSummary(reader)
		switch corruption, isCorrupt := errors.AsType[*CorruptionError](err); {
		case isCorrupt && sequence < record.LastSequence:
			l.options.Logger.Warn("the start of a log segment is damaged; the entries of all earlier segments are unreadable", "error", err)
			// The previous segment may have replaced any earlier entry. That of the first segment is deleted already.
			if clear(l.index); sequence > record.FirstSequence {
				damage = &span{sequence: record.FirstSequence, damage: corruption}
			}
			err = nil
		case err == nil && sequence == record.LastSequence:
			tail, err = l.replaySegment(reader, checkpointOffset, record.SyncedSize, damage)
		}
		reader.close()
		if err != nil {
			return tail, err
		}
	}
	l.index.dropSegments(record.FirstSequence, l.table)
	return tail, nil
}

// loadSummary records the size of a segment and loads the directory at its start.
// It returns the offset of the checkpoint in the body of the first frame.
func (l *FileLog) loadSummary(reader *segmentReader) (int64, error) {
	info, err := reader.file.Stat()
	if err != nil {
		return 0, err
	}
	l.segments = append(l.segments, segmentInfo{sequence: reader.sequence, size: info.Size()})
	directory, err := reader.readPrefixed(computeBodyAddress(0) + lengthSize)
	if err != nil {
		return 0, err
	}
	runListsLength, err := l.index.loadDirectory(directory, reader.sequence-1)
	if err != nil {
		return 0, reader.newCorruptionError(0, err.Error())
	}
	return lengthSize + int64(len(directory)) + runListsLength, nil
}

// replaySegment loads the checkpoint of the last segment and applies its batches. damage may be nil.
func (l *FileLog) replaySegment(reader *segmentReader, checkpointOffset, syncedSize int64, damage *span) (logTail, error) {
	content, err := reader.loadContent()
	if err != nil {
		return logTail{}, err
	}
	body, err := reader.readFrame(0)
	if err != nil {
		return logTail{}, err
	}
	input := decoder{data: body[min(checkpointOffset, int64(len(body))):]}
	if l.table = input.readCheckpoint(); input.err != nil {
		return logTail{}, reader.newCorruptionError(0, input.err.Error())
	}
	if l.index.limitToTable(l.table); damage != nil {
		l.index.addDamagedSpans(l.table, *damage)
	}
	validator := NewQueue(l.table)
	tail := logTail{endOffset: computeFrameSize(len(body))}
	for {
		body, err := reader.readFrame(tail.endOffset)
		if invalid, isInvalid := errors.AsType[*CorruptionError](err); isInvalid && tail.endOffset >= syncedSize {
			tail.tornBlocks, err = reader.findTornBlocks(content, tail.endOffset, invalid)
			return tail, err
		}
		if err != nil {
			return tail, err
		}
		if err := l.replayFrame(validator, body, reader.sequence, tail.endOffset); err != nil {
			return tail, reader.newCorruptionError(tail.endOffset, err.Error())
		}
		tail.lastFrameOffset = tail.endOffset
		tail.endOffset += computeFrameSize(len(body))
	}
}

func (l *FileLog) replayFrame(validator *Queue, body []byte, sequence uint64, offset int64) error {
	input := decoder{data: body}
	for input.hasMore() {
		batch, entryOffsets := input.readBatch()
		if input.err != nil {
			return input.err
		}
		if err := validator.advanceTails(batch); err != nil {
			return err
		}
		l.table.Apply(batch)
		l.index.addBatch(batch, sequence, computeBodyAddress(offset), entryOffsets)
	}
	return nil
}

// readFrame returns the body of the frame at the file offset.
func (r *segmentReader) readFrame(offset int64) ([]byte, error) {
	return r.readPrefixed(computeBodyAddress(offset))
}

// loadContent reads the whole file at once and serves later reads from memory, which
// saves two disk reads per frame.
func (r *segmentReader) loadContent() ([]byte, error) {
	info, err := r.file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	if _, err := r.file.ReadAt(content, 0); err != nil {
		return nil, err
	}
	r.close()
	r.file = vfs.NewMemFile(content)
	return content, nil
}

// findTornBlocks scans content from the incomplete frame at frameOffset. It returns
// the blocks that a torn write reached, or an error if the frame cannot be one.
// invalid is the error from reading the frame.
func (r *segmentReader) findTornBlocks(content []byte, frameOffset int64, invalid *CorruptionError) ([]int64, error) {
	var blocks []int64
	for offset := frameOffset; offset+sectorSize <= int64(len(content)); offset += sectorSize {
		sector := content[offset : offset+sectorSize]
		switch r.classifySector(sector, offset) {
		case sectorUnwritten:
		case sectorDamaged:
			return nil, r.newCorruptionError(offset, "checksum mismatch")
		case sectorValid:
			if getFrameOffset(sector) != frameOffset {
				return nil, invalid
			}
			blocks = append(blocks, offset-offset%blockSize)
		}
	}
	return slices.Compact(blocks), nil
}

// resumeLastSegment opens the last segment for appends and makes the recovered state durable.
func (l *FileLog) resumeLastSegment(tail logTail) (*segmentWriter, error) {
	segment, err := l.openWriter(l.manifest.record.LastSequence)
	if err != nil {
		return nil, err
	}
	segment.offset, segment.hasBatches = tail.endOffset, tail.lastFrameOffset > 0
	err = l.persistRecovery(segment, tail)
	if fsutil.IsDiskFull(err) {
		// A copy-on-write file system needs free space even to overwrite.
		if err = l.directory.remove(reserveName); err == nil {
			err = l.persistRecovery(segment, tail)
		}
	}
	if err != nil {
		return nil, errors.Join(err, segment.file.Close())
	}
	fsutil.EnableDirectIO(segment.file, blockSize)
	return segment, nil
}

// persistRecovery erases the torn write, so that its sectors cannot complete a
// later one. It also rewrites the last frame and the manifest: after a failed fsync
// they may be clean in the page cache and yet missing from the disk.
func (l *FileLog) persistRecovery(segment *segmentWriter, tail logTail) error {
	zeroBlock := make([]byte, blockSize)
	for _, offset := range tail.tornBlocks {
		if _, err := segment.file.WriteAt(zeroBlock, offset); err != nil {
			return err
		}
	}
	record := l.manifest.record
	frame := make([]byte, tail.endOffset-tail.lastFrameOffset)
	count, err := segment.file.ReadAt(frame, tail.lastFrameOffset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if err := writeDurably(segment.file, segment.path, frame[:count], tail.lastFrameOffset); err != nil {
		return err
	}
	if err := l.directory.sync(); err != nil {
		return err
	}
	identity, err := getFileIdentity(l.manifest.file)
	if err != nil {
		return err
	}
	record.Restored = record.Restored || identity != record.ManifestIdentity || segment.identity != record.SegmentIdentity
	record.ManifestIdentity, record.SegmentIdentity, record.SyncedSize = identity, segment.identity, tail.endOffset
	l.isRestored.Store(record.Restored)
	return l.manifest.write(record)
}
