package storage

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// These limits bound the memory that a scan allocates for rows that may not exist.
const (
	maxPreallocatedRowCount = 32
	maxPreallocatedBytes    = 8 << 10
)

// maxForegroundRowCount is the largest limit of a scan that never waits for background jobs.
const maxForegroundRowCount = 100

// Snapshot is the immutable state of a replica at one timestamp. It is safe for
// concurrent use, its reads block, and checkpoints do not affect it. It retains
// the delta as of its creation and the base rows that are overwritten later, so a
// reader that lasts longer than one job uses a PinnedSnapshot.
type Snapshot struct {
	view  *sharedView
	delta frozenDelta
	// segments is nil unless the snapshot has the base's metadata.
	segments  SegmentStore
	closeOnce sync.Once
	// deletionCount, unless it is nil, counts the deleted keys that the only scan passes.
	deletionCount *int
}

// NewSnapshot returns a Snapshot at a timestamp, or false if that is below the checkpoint
// timestamp. No commit at or below at may arrive later.
func (s *Store) NewSnapshot(at kv.Timestamp) (*Snapshot, bool) {
	if at < s.checkpointTimestamp {
		return nil, false
	}
	return &Snapshot{view: s.view.acquire(), delta: s.freezeDelta(at)}, true
}

// Freeze returns a Snapshot of the last finished checkpoint, with its metadata.
func (s *Store) Freeze() *Snapshot {
	return &Snapshot{view: s.view.acquire(), delta: s.freezeDelta(s.view.timestamp), segments: s.base}
}

// newViewSnapshot returns a Snapshot of only view, which it owns.
func newViewSnapshot(view View) *Snapshot {
	return &Snapshot{view: newSharedView(view), delta: frozenDelta{after: view.Timestamp(), upTo: view.Timestamp()}}
}

// clone returns a Snapshot of the same state that is closed separately. snapshot must be open.
func (snapshot *Snapshot) clone() *Snapshot {
	return &Snapshot{view: snapshot.view.acquire(), delta: snapshot.delta, segments: snapshot.segments}
}

// ReadMeta returns the metadata, ascending by Key. A snapshot from Pin has none.
func (snapshot *Snapshot) ReadMeta() ([]Meta, error) {
	if snapshot.segments == nil {
		return nil, nil
	}
	return snapshot.view.ReadMeta()
}

// Timestamp returns the timestamp that the snapshot reads at.
func (snapshot *Snapshot) Timestamp() kv.Timestamp { return snapshot.delta.upTo }

// Close releases the snapshot without blocking. Later reads may return ErrClosed.
func (snapshot *Snapshot) Close() { snapshot.closeOnce.Do(snapshot.view.release) }

// Get returns the row of key, and false if there is none.
func (snapshot *Snapshot) Get(key []byte) (kv.Row, bool, error) {
	return snapshot.newRowReader(kv.Range{Start: key, End: kv.GetSuccessor(key)}).read(key)
}

// rowReader reads ascending keys of one range from a Snapshot.
type rowReader struct {
	snapshot *Snapshot
	cursor   *changeCursor
	copier   rowCopier
	// change is the first change of the delta that is not below the last key read.
	change    Change
	hasChange bool
}

func (snapshot *Snapshot) newRowReader(r kv.Range) *rowReader {
	reader := &rowReader{snapshot: snapshot, cursor: snapshot.delta.newCursor(r)}
	reader.change, reader.hasChange = reader.cursor.next()
	return reader
}

func (reader *rowReader) read(key []byte) (row kv.Row, exists bool, err error) {
	for reader.hasChange && bytes.Compare(reader.change.Key, key) < 0 {
		reader.change, reader.hasChange = reader.cursor.next()
	}
	isChanged := reader.hasChange && bytes.Equal(reader.change.Key, key)
	if !isChanged || reader.change.Kind == kv.Add {
		err = reader.snapshot.view.GetRecent(key, func(stored kv.Row) { row, exists = reader.copier.copyRow(stored), true })
	}
	if err != nil {
		return kv.Row{}, false, fmt.Errorf("read at %v: %w", reader.snapshot.Timestamp(), err)
	}
	if isChanged {
		row, exists = reader.change.ApplyTo(row.Value)
	}
	if !exists {
		return kv.Row{}, false, nil
	}
	return row, true, nil
}

// SizeLimit is called with the size of each row's key, and of its key and value. A scan stops before the first row for which it returns false.
type SizeLimit func(keyBytes, rowBytes int) bool

// LimitBytes returns the SizeLimit of one scan, which ends with the row that reaches byteLimit. Zero is no limit.
func LimitBytes(byteLimit int) SizeLimit {
	byteCount := 0
	return func(_, rowBytes int) bool {
		byteCount += rowBytes
		return byteLimit <= 0 || byteCount-rowBytes < byteLimit
	}
}

// Scan returns the first rows of r, and the key of the next row or nil. A rowLimit of zero and a nil sizeLimit are no limits.
func (snapshot *Snapshot) Scan(r kv.Range, rowLimit int, sizeLimit SizeLimit) (rows []kv.Row, nextKey []byte, err error) {
	scan := Scan{snapshot: snapshot, keyRange: r, rowLimit: rowLimit, sizeLimit: sizeLimit}
	return scan.readRows()
}

func (scan *Scan) readRows() (rows []kv.Row, nextKey []byte, err error) {
	snapshot, rowLimit, sizeLimit := scan.snapshot, scan.rowLimit, scan.sizeLimit
	if rowLimit == 0 || rowLimit > maxForegroundRowCount {
		snapshot.delta.sortInBackground()
	}
	var copier rowCopier
	err = scan.visitRows(func(row kv.Row) bool {
		if rowLimit > 0 && len(rows) >= rowLimit || sizeLimit != nil && !sizeLimit(len(row.Key), len(row.Key)+len(row.Value)) {
			nextKey, scan.nextRowBytes = bytes.Clone(row.Key), len(row.Key)+len(row.Value)
			return false
		}
		if rows == nil {
			// The first row predicts the size of the next few.
			rowBytes := len(row.Key) + len(row.Value)
			rowCount := max(min(rowLimit, maxPreallocatedRowCount, maxPreallocatedBytes/max(rowBytes, 1)), 1)
			rows, copier.buffer = make([]kv.Row, 0, rowCount), make([]byte, 0, rowCount*rowBytes)
		}
		rows = append(rows, copier.copyRow(row))
		return true
	})
	if err != nil {
		return nil, nil, err
	}
	return rows, nextKey, nil
}

// visitRows visits the rows of the scan until visit returns false. A row is valid only during the call.
func (scan *Scan) visitRows(visit func(row kv.Row) bool) error {
	if scan.gaps.cache == nil {
		return scan.snapshot.visitRowsInDirection(scan.keyRange, scan.direction, visit)
	}
	return scan.gaps.visitRows(scan.snapshot, scan.keyRange, scan.direction, visit)
}

// visitRows merges the base and the delta within r until visit returns false. A
// row is valid only during the call.
func (snapshot *Snapshot) visitRows(r kv.Range, visit func(row kv.Row) bool) error {
	return snapshot.visitRowsInDirection(r, kv.Ascending, visit)
}

func (snapshot *Snapshot) visitRowsInDirection(r kv.Range, direction kv.Direction, visit func(row kv.Row) bool) error {
	if len(r.End) > 0 && bytes.Compare(r.Start, r.End) >= 0 {
		return nil
	}
	cursor := snapshot.delta.newDirectedCursor(r, direction)
	change, hasChange := cursor.next()
	visitChange := func(previous []byte) bool {
		row, exists := change.ApplyTo(previous)
		if change, hasChange = cursor.next(); !exists && snapshot.deletionCount != nil {
			*snapshot.deletionCount++
		}
		return !exists || visit(row)
	}
	proceed := true
	scanBase := snapshot.view.Scan
	if counting, ok := snapshot.view.View.(DeletionCountingView); ok && snapshot.deletionCount != nil {
		scanBase = func(r kv.Range, visit func(kv.Row) bool) error {
			return counting.ScanCountingDeletions(r, direction, snapshot.deletionCount, visit)
		}
	} else if direction == kv.Descending {
		scanBase = snapshot.view.ScanReverse
	}
	err := scanBase(r, func(row kv.Row) bool {
		for proceed && hasChange && direction.Compare(change.Key, row.Key) < 0 {
			proceed = visitChange(nil)
		}
		if hasChange && bytes.Equal(change.Key, row.Key) {
			proceed = proceed && visitChange(row.Value)
		} else {
			proceed = proceed && visit(row)
		}
		return proceed
	})
	if err != nil {
		return fmt.Errorf("scan at %v: %w", snapshot.Timestamp(), err)
	}
	for proceed && hasChange {
		proceed = visitChange(nil)
	}
	return nil
}

// Scan is a job that reads a key range.
type Scan struct {
	snapshot  *Snapshot
	keyRange  kv.Range
	direction kv.Direction
	rowLimit  int
	sizeLimit SizeLimit
	// gaps is the zero value in a scan of a Snapshot.
	gaps gapSearch

	nextRowBytes int
}

// NewScan prepares a Snapshot.Scan of r at a timestamp, or returns false if that
// is below the checkpoint timestamp. No commit at or below at that touches r may
// arrive later. The caller must call Run once.
func (s *Store) NewScan(r kv.Range, at kv.Timestamp, rowLimit int, sizeLimit SizeLimit) (*Scan, bool) {
	snapshot, ok := s.NewSnapshot(at)
	if !ok {
		return nil, false
	}
	scan := newScan(snapshot, r, rowLimit, sizeLimit)
	scan.gaps = s.newGapSearch(r, at)
	return scan, true
}

// NewScan prepares a Scan of r. The caller must call Run once.
func (snapshot *Snapshot) NewScan(r kv.Range, rowLimit int, sizeLimit SizeLimit) *Scan {
	return newScan(snapshot.clone(), r, rowLimit, sizeLimit)
}

// newScan takes over snapshot.
func newScan(snapshot *Snapshot, r kv.Range, rowLimit int, sizeLimit SizeLimit) *Scan {
	return &Scan{snapshot: snapshot, keyRange: kv.Range{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)}, rowLimit: rowLimit, sizeLimit: sizeLimit}
}

// SetDirection selects the key order, which is ascending by default. It must precede Run.
func (scan *Scan) SetDirection(direction kv.Direction) { scan.direction = direction }

// Run reads the rows. It blocks.
func (scan *Scan) Run() (rows []kv.Row, nextKey []byte, err error) {
	defer scan.snapshot.Close()
	return scan.readRows()
}

// GetNextRowBytes returns the size of the row at which Run has stopped, and which it had to read for its key, or zero.
func (scan *Scan) GetNextRowBytes() int { return scan.nextRowBytes }

// rowCopier copies rows into shared buffers that double in size.
type rowCopier struct{ buffer []byte }

func (copier *rowCopier) copyRow(row kv.Row) kv.Row {
	if size := len(row.Key) + len(row.Value); size > cap(copier.buffer)-len(copier.buffer) {
		copier.buffer = make([]byte, 0, max(size, min(2*cap(copier.buffer), maxSegmentBytes)))
	}
	keyStart := len(copier.buffer)
	copier.buffer = append(append(copier.buffer, row.Key...), row.Value...)
	valueStart, end := keyStart+len(row.Key), len(copier.buffer)
	return kv.Row{Key: copier.buffer[keyStart:valueStart:valueStart], Value: copier.buffer[valueStart:end:end], Version: row.Version}
}
