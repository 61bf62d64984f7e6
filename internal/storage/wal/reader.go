package wal

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// segmentReader reads verified payload from one segment.
type segmentReader struct {
	segmentID
	path string
	file vfs.File
}

func (l *FileLog) openReader(sequence uint64) (*segmentReader, error) {
	path := l.directory.joinPath(formatSegmentName(sequence))
	// Readahead could cache a block while a direct write replaces it, so it is off.
	file, err := l.directory.fs.Open(path, vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, &CorruptionError{File: path, Reason: "the file is missing"}
	}
	if err != nil {
		return nil, err
	}
	return &segmentReader{segmentID: segmentID{logID: l.logID, sequence: sequence}, path: path, file: file}, nil
}

// close ignores the error, which cannot lose data in a read-only file.
func (r *segmentReader) close() { _ = r.file.Close() }

func (r *segmentReader) newCorruptionError(offset int64, reason string) error {
	return &CorruptionError{File: r.path, Offset: offset, Reason: reason}
}

func (r *segmentReader) newDecodeError(payload extent, cause error) error {
	offset, _ := computeSectorRange(payload)
	return r.newCorruptionError(offset, cause.Error())
}

// readPayload returns the bytes of payload, or a *CorruptionError for the first
// sector that is not valid.
func (r *segmentReader) readPayload(payload extent) ([]byte, error) {
	offset, size := computeSectorRange(payload)
	buffer := make([]byte, size)
	count, err := r.file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	length := 0
	for start := 0; start < len(buffer); start += sectorSize {
		sector := buffer[start : start+sectorSize]
		if start+sectorSize > count {
			return nil, r.newCorruptionError(offset+int64(start), "the file is truncated")
		}
		if r.classifySector(sector, offset+int64(start)) != sectorValid {
			return nil, r.newCorruptionError(offset+int64(start), "checksum mismatch")
		}
		length += copy(buffer[length:], sector[:sectorPayloadSize])
	}
	return buffer[payload.address%sectorPayloadSize:][:payload.length], nil
}

// readPrefixed returns the bytes at address, whose length is stored just before them.
func (r *segmentReader) readPrefixed(address int64) ([]byte, error) {
	prefix := extent{address: address - lengthSize, length: lengthSize}
	length, err := r.readPayload(prefix)
	if err != nil {
		return nil, err
	}
	return r.readPayload(extent{address: address, length: int64(binary.LittleEndian.Uint32(length))})
}

// entryRead is a ReadEntries call in progress.
type entryRead struct {
	entries        []Entry
	remainingBytes int64
	isFull         bool
}

// ReadEntries implements Log. It returns a *CorruptionError for damaged entries.
func (l *FileLog) ReadEntries(group kv.ShardID, first, last uint64, maxBytes int) ([]Entry, error) {
	for {
		spans, err := l.findSpans(group, first, last)
		if err != nil {
			return nil, err
		}
		entries, err := l.readSpans(spans, maxBytes)
		// Readers hold no lock, so a segment may be deleted or recycled under them.
		// Segments are dropped oldest first, and the next attempt sees the new index.
		if err == nil || spans[0].sequence >= l.getFirstSequence() {
			return entries, err
		}
	}
}

func (l *FileLog) findSpans(group kv.ShardID, first, last uint64) ([]span, error) {
	select {
	case <-l.closing:
		return nil, ErrClosed
	default:
	}
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	last, err := l.table.ClampRead(group, first, last)
	if err != nil {
		return nil, err
	}
	return selectSpans(l.index[group], first, last), nil
}

func (l *FileLog) readSpans(spans []span, maxBytes int) ([]Entry, error) {
	read := entryRead{remainingBytes: int64(maxBytes)}
	for i := 0; i < len(spans) && !read.isFull; i++ {
		if err := l.readSpan(&read, spans[i]); err != nil {
			return nil, err
		}
	}
	return read.entries, nil
}

func (l *FileLog) readSpan(read *entryRead, item span) error {
	if item.damage != nil {
		return item.damage
	}
	runs, err := l.loadRuns(item)
	if err != nil {
		return err
	}
	reader, err := l.openReader(item.sequence)
	if err != nil {
		return err
	}
	defer reader.close()
	reader.prefetchRuns(runs[1:], read.remainingBytes)
	for i := 0; i < len(runs) && !read.isFull; i++ {
		last := item.lastIndex
		if i+1 < len(runs) {
			last = runs[i+1].firstIndex - 1
		}
		if err := reader.readRun(read, runs[i], item.firstIndex, last); err != nil {
			return err
		}
	}
	return nil
}

// loadRuns returns the runs, at least one, that hold the entries of item.
func (l *FileLog) loadRuns(item span) ([]run, error) {
	if item.runs != nil {
		return item.runs, nil
	}
	reader, err := l.openReader(item.sequence + 1)
	if err != nil {
		return nil, err
	}
	defer reader.close()
	data, err := reader.readPayload(item.runList)
	if err != nil {
		return nil, err
	}
	runs, err := decodeRuns(data)
	if err != nil || len(runs) == 0 || runs[0].firstIndex > item.firstIndex {
		return nil, reader.newDecodeError(item.runList, errMalformed)
	}
	return selectRuns(runs, item.firstIndex, item.lastIndex), nil
}

// prefetchRuns starts the disk reads for about maxBytes of runs, so that they
// overlap: the runs of one group are small and far apart.
func (r *segmentReader) prefetchRuns(runs []run, maxBytes int64) {
	for i := 0; i < len(runs) && maxBytes > 0; i++ {
		_ = r.file.Prefetch(computeSectorRange(runs[i].extent)) // Only a hint.
		maxBytes -= runs[i].length
	}
}

// readRun adds the entries of item from first to last to read.
func (r *segmentReader) readRun(read *entryRead, item run, first, last uint64) error {
	data, err := r.readPayload(item.extent)
	if err != nil {
		return err
	}
	input := decoder{data: data}
	for index := item.firstIndex; index <= last; index++ {
		entry := input.readEntry(index)
		if input.err != nil {
			return r.newDecodeError(item.extent, input.err)
		}
		if index < first {
			continue
		}
		read.remainingBytes -= int64(len(entry.Data))
		if read.isFull = read.remainingBytes < 0 && len(read.entries) > 0; read.isFull {
			break
		}
		read.entries = append(read.entries, entry)
	}
	return nil
}
