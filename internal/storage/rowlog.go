package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// cacheIndexBytesPerRow is the charge for a row's share of the hash index.
	cacheIndexBytesPerRow = 40
	// cacheRowOverheadBytes bounds the version and the two length prefixes.
	cacheRowOverheadBytes = 8 + 2*binary.MaxVarintLen32
)

// rowLog is an append-only log of cached rows with a hash index. Its oldest segment
// is evicted first, so it needs no per-row pointers. It is not safe for concurrent use.
type rowLog struct {
	segments           []rowSegment
	firstSegmentNumber int
	index              *hashIndex
	// chargeBytes is the memory of the segments and of their share of the index.
	chargeBytes int
}

type rowSegment struct {
	data        []byte
	chargeBytes int
}

// rowEntry is the part of a logged row that follows its key: a version and a payload.
type rowEntry []byte

func (entry rowEntry) getVersion() kv.Timestamp {
	return kv.Timestamp(binary.LittleEndian.Uint64(entry))
}

func (entry rowEntry) setVersion(version kv.Timestamp) {
	binary.LittleEndian.PutUint64(entry, uint64(version))
}

func (entry rowEntry) getPayload() []byte {
	payload, _, _ := kv.CutField(entry[8:])
	return payload
}

func newRowLog() *rowLog {
	// Locations in segment zero would collide with the reserved references.
	log := &rowLog{firstSegmentNumber: 1}
	log.index = newHashIndex(0, func(reference uint64, key []byte) bool {
		storedKey, _ := log.getRow(location(reference))
		return bytes.Equal(storedKey, key)
	})
	return log
}

func (log *rowLog) getRow(l location) (key []byte, entry rowEntry) {
	key, entry, _ = kv.CutField(log.bytesAt(l))
	return key, entry
}

func (log *rowLog) bytesAt(l location) []byte {
	return log.segments[l.getSegmentNumber()-log.firstSegmentNumber].data[l.getOffset():]
}

// find returns the entry of key, whose hashKey is hash, and about how much has been appended after it.
func (log *rowLog) find(hash uint64, key []byte) (entry rowEntry, ageBytes int, found bool) {
	slot, found := log.index.probe(hash, key)
	if !found {
		return nil, 0, false
	}
	_, entry = log.getRow(location(slot.reference))
	newerSegmentCount := log.firstSegmentNumber + len(log.segments) - 1 - location(slot.reference).getSegmentNumber()
	return entry, log.chargeBytes / len(log.segments) * newerSegmentCount, true
}

// append replaces the entry of key. A new segment is at most segmentBytes, unless the row is larger.
func (log *rowLog) append(key []byte, version kv.Timestamp, payload []byte, segmentBytes int) {
	tail := log.reserve(cacheRowOverheadBytes+len(key)+len(payload), segmentBytes)
	start := newLocation(log.firstSegmentNumber+len(log.segments)-1, len(tail.data))
	tail.data = kv.AppendField(binary.LittleEndian.AppendUint64(kv.AppendField(tail.data, key), uint64(version)), payload)
	tail.chargeBytes += cacheIndexBytesPerRow
	log.chargeBytes += cacheIndexBytesPerRow
	log.index.swap(key, uint64(start))
}

// reserve returns the last segment, with room for byteCount more bytes.
func (log *rowLog) reserve(byteCount, segmentBytes int) *rowSegment {
	previousCapacity := 0
	if len(log.segments) > 0 {
		tail := &log.segments[len(log.segments)-1]
		if previousCapacity = cap(tail.data); previousCapacity-len(tail.data) >= byteCount {
			return tail
		}
	}
	capacity := max(byteCount, min(max(2*previousCapacity, minSegmentBytes), segmentBytes))
	log.segments = append(log.segments, rowSegment{data: make([]byte, 0, capacity), chargeBytes: capacity})
	log.chargeBytes += capacity
	return &log.segments[len(log.segments)-1]
}

func (log *rowLog) remove(key []byte) { log.index.swap(key, removedReference) }

// evictSegment leaves the oldest segment to the garbage collector, because replies may still refer to its values.
func (log *rowLog) evictSegment() {
	log.chargeBytes -= log.segments[0].chargeBytes
	log.segments[0] = rowSegment{}
	log.segments = log.segments[1:]
	log.firstSegmentNumber++
	log.index.floor = uint64(newLocation(log.firstSegmentNumber, 0))
	// An index that was sized for many more rows would exceed their charge.
	if log.index.measureBytes() > 2*log.chargeBytes {
		log.index.shrink()
	}
}
