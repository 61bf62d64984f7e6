package wal

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// initialSegmentBytes is the capacity of the first segment. Capacities double from
// there up to Options.SegmentBytes, so a log with little data takes little space.
const initialSegmentBytes = 1 << 20

// The first write to allocated space also changes the file's metadata, which makes its
// sync slower. A log that takes at least minZeroAheadInterval for zeroAheadBytes therefore
// appends that many zeros to one write. A faster log cannot afford to write everything
// twice. See journal/latency.md.
const (
	zeroAheadBytes       = 256 << 10
	minZeroAheadInterval = 25 * time.Millisecond
)

// segmentInfo describes a live segment.
type segmentInfo struct {
	sequence uint64
	size     int64
}

// segmentWriter is a segment that is open for writing.
type segmentWriter struct {
	segmentID
	path     string
	file     vfs.File
	identity fileIdentity
	// capacity is exceeded only by a segment's first frame of batches.
	capacity   int64
	offset     int64
	hasBatches bool
	// isAllocated is false if the disk had no room for the capacity.
	isAllocated bool
	// isNew means that the file was empty when it was opened, so nothing beyond offset has been written.
	isNew bool
	// At zeroAheadTime, the space up to zeroAheadEnd was either zeroed or skipped.
	zeroAheadEnd  int64
	zeroAheadTime time.Time
}

// planZeroAhead returns the number of zeros to append to the next frame, which has frameBytes.
func (s *segmentWriter) planZeroAhead(frameBytes int64, now time.Time) int64 {
	end := s.offset + frameBytes
	if !s.isNew || !s.isAllocated || end <= s.zeroAheadEnd {
		return 0
	}
	// The segment's first zeroAheadBytes only measure the rate.
	isSlow := s.zeroAheadEnd > 0 && frameBytes < zeroAheadBytes && now.Sub(s.zeroAheadTime) >= minZeroAheadInterval
	s.zeroAheadEnd, s.zeroAheadTime = max(min(end+zeroAheadBytes, s.capacity), end), now
	if !isSlow {
		return 0
	}
	return s.zeroAheadEnd - end
}

func (l *FileLog) computeCapacity(sequence uint64) int64 {
	const maxDoublings = 20
	return int64(min(l.options.SegmentBytes, initialSegmentBytes<<min(sequence-1, maxDoublings)))
}

// openWriter opens the segment sequence, and creates an empty file if there is none.
func (l *FileLog) openWriter(sequence uint64) (*segmentWriter, error) {
	path := l.directory.joinPath(formatSegmentName(sequence))
	file, err := l.directory.fs.OpenReadWrite(path, writeCategory, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	info, statErr := file.Stat()
	identity, identityErr := getFileIdentity(file)
	if err := errors.Join(statErr, identityErr); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segmentWriter{
		segmentID: segmentID{logID: l.logID, sequence: sequence},
		path:      path, file: file, identity: identity,
		capacity: max(l.computeCapacity(sequence), info.Size()), isNew: info.Size() == 0,
	}, nil
}

// allocateSegment returns the unused segment sequence, with a durable name and with
// its space allocated.
func (l *FileLog) allocateSegment(sequence uint64) (*segmentWriter, error) {
	segment, err := l.openWriter(sequence)
	if err != nil {
		return nil, err
	}
	// On a full disk the segment is still usable: each write allocates what it needs.
	if err = allocateFile(segment.file, segment.capacity); err == nil || fsutil.IsDiskFull(err) {
		segment.isAllocated = err == nil
		err = wrapSyncError(segment.path, segment.file.Sync())
	}
	if err == nil {
		err = l.directory.sync()
	}
	if err != nil {
		return nil, errors.Join(err, segment.file.Close())
	}
	// Direct I/O saves CPU time and leaves the page cache to the tables. A file system without it, or with larger sectors, stays buffered.
	fsutil.EnableDirectIO(segment.file, blockSize)
	return segment, nil
}

// writeFrame durably writes body at the segment's offset, without advancing it.
func (l *FileLog) writeFrame(segment *segmentWriter, body []byte) error {
	size := computeFrameSize(len(body))
	paddedSize := size + segment.planZeroAhead(size, time.Now())
	if int64(len(l.frameBuffer)) < paddedSize {
		l.frameBuffer = allocateAligned(paddedSize + paddedSize/4)
	}
	frame := l.frameBuffer[:size]
	segment.fillFrame(frame, body, segment.offset)
	clear(l.frameBuffer[size:paddedSize])
	if err := writeDurably(segment.file, segment.path, l.frameBuffer[:paddedSize], segment.offset); err != nil {
		return err
	}
	l.syncCount.Add(1)
	l.bytesWritten.Add(uint64(size))
	return nil
}

// encodeFirstFrame returns the body of the first frame of the segment sequence.
func (l *FileLog) encodeFirstFrame(sequence uint64) []byte {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	return appendCheckpoint(l.index.encodeSegment(sequence-1), l.table)
}

// startSegment writes body as the first frame of segment and makes it the last
// segment of the log. It can be repeated after an error.
func (l *FileLog) startSegment(segment *segmentWriter, body []byte) error {
	if err := l.writeFrame(segment, body); err != nil {
		return err
	}
	size := computeFrameSize(len(body))
	err := l.manifest.update(func(record *manifestRecord) {
		record.LastSequence, record.SyncedSize, record.SegmentIdentity = segment.sequence, size, segment.identity
	})
	if err != nil {
		return err
	}
	segment.offset = size

	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	l.segments = append(l.segments, segmentInfo{sequence: segment.sequence, size: max(segment.capacity, size)})
	// Loading the directory replaces the run lists in memory by their locations.
	directory := body[lengthSize:][:binary.LittleEndian.Uint32(body)]
	_, err = l.index.loadDirectory(directory, segment.sequence-1)
	return err
}
