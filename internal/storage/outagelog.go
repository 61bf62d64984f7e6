package storage

import (
	"cmp"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// OutageRecordOverheadBytes is what a record takes in an OutageLogStore beside its data.
const OutageRecordOverheadBytes = 8

// OutageSegmentID identifies a segment of an outage log.
type OutageSegmentID struct {
	Shard kv.ShardID
	LogID uint64
	// After is the end of the previous segment, or the start of the log.
	After kv.Timestamp
}

// OutageSegment is a stored segment.
type OutageSegment struct {
	OutageSegmentID
	ByteCount int64
}

// Compare orders segments by shard, log and timestamp.
func (segment OutageSegment) Compare(other OutageSegment) int {
	return cmp.Or(cmp.Compare(segment.Shard, other.Shard), cmp.Compare(segment.LogID, other.LogID), cmp.Compare(segment.After, other.After))
}

// OutageLogStore holds append-only sequences of records, independently of the bases. Its methods block.
type OutageLogStore interface {
	// AppendOutageRecords durably writes records at the offset segment.ByteCount. An offset of zero creates or replaces the segment.
	// A failed sync stops the node.
	AppendOutageRecords(segment OutageSegment, records [][]byte) error
	// RewriteOutageSegment makes durable whatever a segment of an earlier process reads as. A sync alone
	// does not: after a failed one, the data may be clean in the page cache and yet missing from the disk.
	RewriteOutageSegment(id OutageSegmentID) error
	// ReadOutageRecords visits the records from offset on, until visit returns false or a record is torn or damaged.
	ReadOutageRecords(id OutageSegmentID, offset int64, visit func(record []byte) bool) error
	// ListOutageSegments returns all segments in ascending order.
	ListOutageSegments() ([]OutageSegment, error)
	// DeleteOutageSegment may be undone by a crash.
	DeleteOutageSegment(id OutageSegmentID) error
}
