package membase

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// AppendOutageRecords implements storage.OutageLogStore. It retains the records.
func (engine *Engine) AppendOutageRecords(segment storage.OutageSegment, records [][]byte) error {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	if segment.ByteCount == 0 {
		delete(engine.outageSegments, segment.OutageSegmentID)
	}
	engine.outageSegments[segment.OutageSegmentID] = slices.Concat(engine.outageSegments[segment.OutageSegmentID], records)
	return nil
}

// RewriteOutageSegment implements storage.OutageLogStore.
func (*Engine) RewriteOutageSegment(storage.OutageSegmentID) error { return nil }

// ReadOutageRecords implements storage.OutageLogStore.
func (engine *Engine) ReadOutageRecords(id storage.OutageSegmentID, offset int64, visit func(record []byte) bool) error {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	for _, record := range engine.outageSegments[id] {
		if offset <= 0 && !visit(record) {
			break
		}
		offset -= int64(len(record) + storage.OutageRecordOverheadBytes)
	}
	return nil
}

// ListOutageSegments implements storage.OutageLogStore.
func (engine *Engine) ListOutageSegments() (segments []storage.OutageSegment, err error) {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	for id, records := range engine.outageSegments {
		segment := storage.OutageSegment{OutageSegmentID: id}
		for _, record := range records {
			segment.ByteCount += int64(len(record) + storage.OutageRecordOverheadBytes)
		}
		segments = append(segments, segment)
	}
	slices.SortFunc(segments, storage.OutageSegment.Compare)
	return segments, nil
}

// DeleteOutageSegment implements storage.OutageLogStore.
func (engine *Engine) DeleteOutageSegment(id storage.OutageSegmentID) error {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	delete(engine.outageSegments, id)
	return nil
}
