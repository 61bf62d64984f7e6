package shard

import (
	"bytes"
	"math"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// These bound the rows that one read loads at a time. The first applies until it has seen a value.
	minReadAheadKeyCount = 8
	maxReadAheadKeyCount = 64
	// minReadAheadBytes applies to the values after the first of a load, if little of the read's byte limit remains.
	minReadAheadBytes = minReadAheadKeyCount * maxAlwaysLoadedBytes
)

// loadAhead loads the next key together with those after it. Their sizes are only estimates, so
// they share twice the rest of the byte limit, and a value above its part waits for a later load.
func (rd *read) loadAhead() {
	if rd.server.loads.isFull() {
		rd.fail(wire.Failure_FAILURE_OVERLOADED)
		return
	}
	keys := rd.request.Keys[len(rd.result.Values):]
	remainingBytes, keyCount, maxFirstBytes := rd.getByteLimit()-rd.byteCount, minReadAheadKeyCount, math.MaxInt
	valueCount := len(rd.result.Values)
	if expectedBytes := max(rd.byteCount/max(valueCount, 1), rd.server.sizeHints.get(keys[0])); valueCount > 0 || expectedBytes > 0 {
		// A skipped value is still read from the disk, so a mean of few values justifies only few keys.
		keyCount = min(remainingBytes/(expectedBytes+1)+1, max(valueCount, 1)*minReadAheadKeyCount, maxReadAheadKeyCount)
	}
	if rd.request.StrictByteLimit {
		maxFirstBytes = max(remainingBytes, maxAlwaysLoadedBytes)
	}
	keys = keys[:min(len(keys), keyCount)]
	maxLaterBytes := min(max(2*remainingBytes, minReadAheadBytes)/len(keys), maxFirstBytes)
	rd.markSlow()
	rd.server.loads.loadWithLimits(keys, func(key []byte) int {
		if bytes.Equal(key, keys[0]) {
			return maxFirstBytes
		}
		return maxLaterBytes
	}, rd.resume)
}
