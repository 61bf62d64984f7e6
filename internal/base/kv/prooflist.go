package kv

import "encoding/binary"

const (
	proofEntryBytes = 8 + 8
	// maxProofListBytes holds a change of leader on each of 64 shards.
	maxProofListBytes = 64 * proofEntryBytes
)

// ProofList has the last timestamp and the FeedPosition.Proof of some intervals of a history, big-endian and in ascending order.
// It is a string so that a FeedPosition is comparable and immutable.
type ProofList string

// All iterates over the intervals.
func (list ProofList) All(yield func(end Timestamp, proof uint64) bool) {
	for ; len(list) > 0; list = list[proofEntryBytes:] {
		entry := []byte(list[:proofEntryBytes])
		if !yield(Timestamp(binary.BigEndian.Uint64(entry)), binary.BigEndian.Uint64(entry[8:])) {
			return
		}
	}
}

// Append adds an interval, unless list is full. The earliest ones are kept, because a fork is usually near the confirmed cut.
func (list ProofList) Append(end Timestamp, proof uint64) ProofList {
	if len(list) == maxProofListBytes {
		return list
	}
	return list + ProofList(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(end)), proof))
}

// Slice returns the intervals that end at or above start, and below limit.
func (list ProofList) Slice(start, limit Timestamp) ProofList {
	startOffset, limitOffset := 0, 0
	for end := range list.All {
		if end >= limit {
			break
		}
		if limitOffset += proofEntryBytes; end < start {
			startOffset = limitOffset
		}
	}
	return list[startOffset:limitOffset]
}
