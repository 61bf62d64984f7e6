package wal

import (
	"testing"
	"time"
)

func TestOnlySlowLogZeroesNewSpaceAhead(t *testing.T) {
	const frameBytes, capacity = blockSize, 8 * (zeroAheadBytes + blockSize)
	const slowInterval = 2 * minZeroAheadInterval * frameBytes / zeroAheadBytes
	for _, test := range []struct {
		name              string
		segment           segmentWriter
		frameInterval     time.Duration
		expectedFillCount int
	}{
		{"slow", segmentWriter{isNew: true, isAllocated: true, capacity: capacity}, slowInterval, 7},
		{"slow, with a partial last fill", segmentWriter{isNew: true, isAllocated: true, capacity: capacity - blockSize}, slowInterval, 7},
		{"fast", segmentWriter{isNew: true, isAllocated: true, capacity: capacity}, slowInterval / 4, 0},
		{"recycled", segmentWriter{isAllocated: true, capacity: capacity}, slowInterval, 0},
		{"on a full disk", segmentWriter{isNew: true, capacity: capacity}, slowInterval, 0},
	} {
		fillCount, now := 0, time.Now()
		for segment := &test.segment; segment.offset < segment.capacity; segment.offset += frameBytes {
			now = now.Add(test.frameInterval)
			zeroCount := segment.planZeroAhead(frameBytes, now)
			if zeroCount < 0 || zeroCount%blockSize != 0 || segment.offset+frameBytes+zeroCount > segment.capacity {
				t.Fatalf("%s: %d zeros at offset %d, expected whole blocks within %d bytes", test.name, zeroCount, segment.offset, segment.capacity)
			}
			if zeroCount > 0 {
				fillCount++
			}
		}
		if fillCount != test.expectedFillCount {
			t.Errorf("%s: %d writes had zeros, expected %d", test.name, fillCount, test.expectedFillCount)
		}
	}
}
