package workload

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/jinhai-freight/plimsoll/client"
)

// Outcome is what the client was told about an operation.
type Outcome uint8

// The outcomes.
const (
	// Rejected means that the operation failed without an effect, or was never sent.
	Rejected Outcome = iota
	Acknowledged
	// Unknown means that the transaction may or may not have committed.
	Unknown
)

// record is all that a History keeps of one operation. It has no pointers, so
// that the garbage collector does not scan a long history.
type record struct {
	// observedWriter and observedRewriteCount are the revision that the last attempt read.
	observedWriter       OperationID
	commit               CommitPoint
	observedRewriteCount uint32
	phase                Phase
	outcome              Outcome
}

func (r *record) getObserved() revision { return revision{r.observedWriter, r.observedRewriteCount} }

// CommitPoint is a position in the commit order of one timeline.
type CommitPoint struct {
	Timeline  client.TimelineID
	Timestamp client.Timestamp
}

// Operation is an operation that was added to a History.
type Operation struct {
	ID     OperationID
	record *record
}

const recordsPerChunk = 1 << 14

// History holds the outcomes of one generator's operations. The IDs of all
// generators interleave. It is not safe for concurrent use.
type History struct {
	generatorIndex, generatorCount uint64
	length                         uint64
	// chunks keeps records at fixed addresses while the history grows.
	chunks []*[recordsPerChunk]record
}

// NewHistory returns the empty history of generator generatorIndex in [0, generatorCount).
func NewHistory(generatorIndex, generatorCount int) *History {
	return &History{generatorIndex: uint64(generatorIndex), generatorCount: uint64(generatorCount)}
}

// AddOperation returns the next operation. It counts as Rejected until its outcome is recorded.
func (h *History) AddOperation(phase Phase) Operation {
	if h.length%recordsPerChunk == 0 {
		h.chunks = append(h.chunks, new([recordsPerChunk]record))
	}
	operation := h.getOperation(h.length)
	operation.record.phase = phase
	h.length++
	return operation
}

// idsPerBlock consecutive IDs belong to one generator. It is a multiple of
// every variant's read period, so that each generator runs the same mix.
const idsPerBlock = 10

func (h *History) getOperation(index uint64) Operation {
	block := index/idsPerBlock*h.generatorCount + h.generatorIndex
	return Operation{
		ID:     OperationID(block*idsPerBlock + index%idsPerBlock + 1),
		record: &h.chunks[index/recordsPerChunk][index%recordsPerChunk],
	}
}

// historySet holds the histories of all generators, by generator index.
type historySet []*History

// findRecord returns nil if no generator issued id.
func (set historySet) findRecord(id OperationID) *record {
	block, offset := uint64(id-1)/idsPerBlock, uint64(id-1)%idsPerBlock
	history, index := set[block%uint64(len(set))], block/uint64(len(set))*idsPerBlock+offset
	if id == 0 || index >= history.length {
		return nil
	}
	return history.getOperation(index).record
}

// getLastID returns the highest ID that any generator issued.
func (set historySet) getLastID() OperationID {
	var last OperationID
	for _, history := range set {
		if history.length > 0 {
			last = max(last, history.getOperation(history.length-1).ID)
		}
	}
	return last
}

const historyFormatVersion = 1

// MarshalBinary encodes h as uvarints. Commit points are stored as the XOR with
// the previous one, which is small.
func (h *History) MarshalBinary() ([]byte, error) {
	var data []byte
	appendFields := func(fields ...uint64) {
		for _, field := range fields {
			data = binary.AppendUvarint(data, field)
		}
	}
	appendFields(historyFormatVersion, h.generatorIndex, h.generatorCount, h.length)
	var previous CommitPoint
	for index := range h.length {
		r := h.getOperation(index).record
		hasCommit := r.commit != CommitPoint{}
		if !hasCommit {
			appendFields(uint64(r.phase)<<3|uint64(r.outcome)<<1, uint64(r.observedWriter), uint64(r.observedRewriteCount))
			continue
		}
		appendFields(uint64(r.phase)<<3|uint64(r.outcome)<<1|1, uint64(r.observedWriter), uint64(r.observedRewriteCount),
			uint64(r.commit.Timeline^previous.Timeline), uint64(r.commit.Timestamp^previous.Timestamp))
		previous = r.commit
	}
	return data, nil
}

// UnmarshalBinary reverses MarshalBinary.
func (h *History) UnmarshalBinary(data []byte) error {
	var err error
	readField := func() uint64 {
		field, length := binary.Uvarint(data)
		if length <= 0 {
			err = errors.New("history is truncated")
			return 0
		}
		data = data[length:]
		return field
	}
	if version := readField(); err == nil && version != historyFormatVersion {
		return fmt.Errorf("history has format version %d, expected %d", version, historyFormatVersion)
	}
	*h = History{generatorIndex: readField(), generatorCount: readField()}
	var previous CommitPoint
	for remaining := readField(); remaining > 0 && err == nil; remaining-- {
		flags := readField()
		r := h.AddOperation(Phase(flags >> 3)).record
		r.outcome = Outcome(flags >> 1 & 3)
		r.observedWriter, r.observedRewriteCount = OperationID(readField()), uint32(readField())
		if flags&1 != 0 {
			previous.Timeline ^= client.TimelineID(readField())
			previous.Timestamp ^= client.Timestamp(readField())
			r.commit = previous
		}
	}
	return err
}
