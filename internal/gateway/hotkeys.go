package gateway

import "github.com/cespare/xxhash/v2"

const (
	keyBucketCount = 1 << 14
	// maxTrackedKeyCount keeps large transactions from filling all buckets.
	maxTrackedKeyCount = 16
	// A key is hot while minHotCallCount calls in flight write or lock it.
	minHotCallCount = 32
)

// keyBuckets has the hash buckets of the first keys that a request writes or locks.
type keyBuckets struct {
	indexes [maxTrackedKeyCount]uint16
	count   uint8
}

// addHash takes the xxHash of a key. It returns false once the buckets are full.
func (b *keyBuckets) addHash(hash uint64) bool {
	b.indexes[b.count] = uint16(hash % keyBucketCount)
	b.count++
	return b.count < maxTrackedKeyCount
}

func (b *keyBuckets) addKeys(keys [][]byte) {
	for index := 0; index < len(keys) && b.addHash(xxhash.Sum64(keys[index])); {
		index++
	}
}

func (b *keyBuckets) listIndexes() []uint16 { return b.indexes[:b.count] }

// hotKeyTable counts the calls in flight per key bucket. Those on a hot key may wait for its lock instead of for capacity.
type hotKeyTable struct {
	bucketCallCounts []int32
	// hotCallCount is the number of calls with Call.hasHotKey.
	hotCallCount int
}

func newHotKeyTable() hotKeyTable {
	return hotKeyTable{bucketCallCounts: make([]int32, keyBucketCount)}
}

func (t *hotKeyTable) hasHotKey(call *Call) bool {
	for _, index := range call.keyBuckets.listIndexes() {
		if t.bucketCallCounts[index] >= minHotCallCount {
			return true
		}
	}
	return false
}

func (t *hotKeyTable) addCall(call *Call) {
	call.hasHotKey = t.hasHotKey(call)
	t.adjustCounts(call, 1)
}

func (t *hotKeyTable) removeCall(call *Call) { t.adjustCounts(call, -1) }

func (t *hotKeyTable) adjustCounts(call *Call, delta int32) {
	for _, index := range call.keyBuckets.listIndexes() {
		t.bucketCallCounts[index] += delta
	}
	if call.hasHotKey {
		t.hotCallCount += int(delta)
	}
}
