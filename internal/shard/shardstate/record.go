package shardstate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

// A log entry is a format byte followed by records, plain or compressed as one block.
const (
	formatPlain      byte = 1
	formatCompressed byte = 2
	// minCompressedBytes is the size below which compression saves too little.
	minCompressedBytes = 512
)

// A record is a kind byte followed by its fields. Integers are big-endian.
const (
	recordCommit           byte = 1   // commit
	recordPrepare          byte = 2   // length, then: commit (with the vote as its timestamp), read keys, read ranges
	recordDecision         byte = 3   // ID, commit timestamp or zero
	recordClose            byte = 4   // timestamp, wall times before and after its epoch was issued
	recordGCThreshold      byte = 5   // timestamp
	recordMode             byte = 6   // length, wire.Mode
	recordChangeBatch      byte = 7   // length, wire.ChangeBatch
	recordDiscardLost      byte = 8   // sequence
	recordRefill           byte = 9   // timestamp
	recordRollback         byte = 100 // length, wire.Rollback
	recordRecovery         byte = 101 // length, wire.Recovery
	recordShippingHold     byte = 102 // epoch
	recordDivergedBatch    byte = 103 // length, wire.LostBatch
	recordIncarnationSplit byte = 110 // length, wire.IncarnationSplit
	recordDigestWindow     byte = 115 // length, wire.DigestWindow
)

var errTruncatedRecord = errors.New("record is truncated")

// EntryBuilder collects records for one log entry.
type EntryBuilder struct {
	records []byte
	// isCompressible is set unless all records are small or compressed already.
	isCompressible bool
}

// Len returns the size of the records added so far.
func (b *EntryBuilder) Len() int { return len(b.records) }

// AddCommit adds the record of a one-shard transaction: its vote and decision together.
func (b *EntryBuilder) AddCommit(commit kv.Commit) {
	b.records = kv.AppendCommit(append(b.records, recordCommit), commit)
	b.isCompressible = true
}

// AddPrepare adds a yes vote, which is the timestamp of commit, with the read locks of claim.
func (b *EntryBuilder) AddPrepare(commit kv.Commit, claim *locks.Claim) {
	b.records = append(b.records, recordPrepare, 0, 0, 0, 0)
	start := len(b.records)
	b.records = kv.AppendCommit(b.records, commit)
	b.records = binary.AppendUvarint(b.records, uint64(len(claim.ReadKeys)))
	for _, key := range claim.ReadKeys {
		b.records = kv.AppendField(b.records, key)
	}
	for _, keyRange := range claim.ReadRanges {
		b.records = kv.AppendField(kv.AppendField(b.records, keyRange.Start), keyRange.End)
	}
	binary.BigEndian.PutUint32(b.records[start-4:], uint32(len(b.records)-start))
	b.isCompressible = true
}

// AddDecision adds a decision. A zero commitTimestamp aborts the transaction or,
// if the shard has no record of it, is its abort record.
func (b *EntryBuilder) AddDecision(id kv.TxnID, commitTimestamp kv.Timestamp) {
	b.records = binary.BigEndian.AppendUint64(id.Append(append(b.records, recordDecision)), uint64(commitTimestamp))
}

// AddClose adds the promise that no later vote is at or below timestamp.
func (b *EntryBuilder) AddClose(timestamp kv.Timestamp, earliestWallTime, wallTime int64) {
	b.addInteger(recordClose, uint64(timestamp))
	b.records = binary.BigEndian.AppendUint64(b.records, uint64(earliestWallTime))
	b.records = binary.BigEndian.AppendUint64(b.records, uint64(wallTime))
}

// AddGCThreshold adds a record that raises the GC threshold (C4).
func (b *EntryBuilder) AddGCThreshold(gcThreshold kv.Timestamp) {
	b.addInteger(recordGCThreshold, uint64(gcThreshold))
}

// AddMode adds a fence record or, if the timeline changes, a fork record.
func (b *EntryBuilder) AddMode(mode *wire.Mode) {
	b.records = kv.AppendField(append(b.records, recordMode), wire.Marshal(mode))
}

// AddChangeBatch adds a batch that a standby has received.
func (b *EntryBuilder) AddChangeBatch(batch *wire.ChangeBatch) {
	b.records = wire.AppendMessageField(append(b.records, recordChangeBatch), batch)
}

// AddDiscardLost adds a record that deletes the lost batches up to sequence.
func (b *EntryBuilder) AddDiscardLost(sequence uint64) { b.addInteger(recordDiscardLost, sequence) }

// AddRefill adds a record that makes every replica's base stale, and continues
// the stream of change batches at timestamp.
func (b *EntryBuilder) AddRefill(timestamp kv.Timestamp) {
	b.addInteger(recordRefill, uint64(timestamp))
}

// AddIncarnation adds the first record of a primary's leader. It has the form of a change
// batch without a timeline, which the first release ignores. predecessors are the incarnations before next.
func (b *EntryBuilder) AddIncarnation(next *wire.Incarnation, predecessors []*wire.Incarnation) {
	const maxPredecessorCount = 32
	recent := predecessors[max(len(predecessors)-maxPredecessorCount, 0):]
	b.AddChangeBatch(&wire.ChangeBatch{History: &wire.History{Incarnations: append(slices.Clip(recent), next)}})
}

// AddIncarnationSplit adds a record that renames the end of an incarnation. It needs deployment version 3.
func (b *EntryBuilder) AddIncarnationSplit(split *wire.IncarnationSplit) {
	b.records = kv.AppendField(append(b.records, recordIncarnationSplit), wire.Marshal(split))
}

// AddRollback adds a record that removes a standby's commits that its primary lacks. It needs deployment version 2.
func (b *EntryBuilder) AddRollback(rollback *wire.Rollback) {
	b.records = kv.AppendField(append(b.records, recordRollback), wire.Marshal(rollback))
}

// AddRecovery adds the record of a primary shard that `node recover` continues. It needs deployment version 3.
func (b *EntryBuilder) AddRecovery(recovery *wire.Recovery) {
	b.records = kv.AppendField(append(b.records, recordRecovery), wire.Marshal(recovery))
}

// AddShippingHold adds a record that sets State.GetUncheckedEpoch. It needs deployment version 3.
func (b *EntryBuilder) AddShippingHold(epoch kv.Epoch) {
	b.addInteger(recordShippingHold, uint64(epoch))
}

// AddDivergedBatch adds a lost batch from a replica with another history. It needs deployment version 3.
func (b *EntryBuilder) AddDivergedBatch(lost *wire.LostBatch) {
	b.records = kv.AppendField(append(b.records, recordDivergedBatch), wire.Marshal(lost))
}

func (b *EntryBuilder) addInteger(kind byte, value uint64) {
	b.records = binary.BigEndian.AppendUint64(append(b.records, kind), value)
}

// Finish returns the entry and resets the builder.
func (b *EntryBuilder) Finish(scratch *wire.Scratch) []byte {
	var entry []byte
	if b.isCompressible && len(b.records) >= minCompressedBytes {
		entry = scratch.Compress([]byte{formatCompressed}, b.records)
	} else {
		entry = append(append(make([]byte, 0, 1+len(b.records)), formatPlain), b.records...)
	}
	b.records, b.isCompressible = wire.ReuseBuffer(b.records), false
	return entry
}

// unpackEntry returns the records of entry. They may alias scratch.
func unpackEntry(entry []byte, scratch *wire.Scratch) ([]byte, error) {
	switch {
	case len(entry) == 0:
		return nil, errTruncatedRecord
	case entry[0] == formatPlain:
		return entry[1:], nil
	case entry[0] == formatCompressed:
		return scratch.Decompress(entry[1:])
	}
	return nil, fmt.Errorf("log entry format %d is unknown; it was written by a newer version", entry[0])
}

// recordReader decodes fields. After the first failure, every result is zero and err is set.
type recordReader struct {
	rest []byte
	err  error
}

func (r *recordReader) fail() { r.rest, r.err = nil, errTruncatedRecord }

func (r *recordReader) readBytes(length int) []byte {
	if len(r.rest) < length {
		r.fail()
		return nil
	}
	field := r.rest[:length]
	r.rest = r.rest[length:]
	return field
}

func (r *recordReader) readUint64() uint64 {
	if field := r.readBytes(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

func (r *recordReader) readTimestamp() kv.Timestamp { return kv.Timestamp(r.readUint64()) }

func (r *recordReader) readField() []byte {
	field, rest, ok := kv.CutField(r.rest)
	if r.rest = rest; !ok {
		r.fail()
	}
	return field
}

// decodedRecord is a commit, a prepare or a decision. A decision has only the ID and the Timestamp of a Commit.
type decodedRecord struct {
	kv.Commit
	// body is the encoding of a prepare.
	body []byte
	kind byte
}

// readTransactionRecords fills records up to the first one that is about no transaction, and returns their number.
func (r *recordReader) readTransactionRecords(records []decodedRecord) (count int) {
	const prepareHeaderBytes, decisionBytes = 1 + 4, 1 + kv.TxnIDBytes + 8
	rest := r.rest
	for ; count < len(records) && len(rest) > 0; count++ {
		record, ok := &records[count], false
		switch record.kind = rest[0]; record.kind {
		case recordCommit:
			rest, ok = record.CutFrom(rest[1:])
		case recordPrepare:
			if len(rest) < prepareHeaderBytes {
				break
			}
			if end := prepareHeaderBytes + int(binary.BigEndian.Uint32(rest[1:])); end <= len(rest) {
				record.body, rest = rest[prepareHeaderBytes:end], rest[end:]
				_, ok = record.CutFrom(record.body)
			}
		case recordDecision:
			if ok = len(rest) >= decisionBytes; ok {
				record.ID, _ = kv.DecodeTxnID(rest[1 : 1+kv.TxnIDBytes])
				record.Timestamp, rest = kv.Timestamp(binary.BigEndian.Uint64(rest[1+kv.TxnIDBytes:])), rest[decisionBytes:]
			}
		default:
			r.rest = rest
			return count
		}
		if !ok {
			r.fail()
			return count
		}
	}
	r.rest = rest
	return count
}
