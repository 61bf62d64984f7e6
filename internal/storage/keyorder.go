package storage

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/background"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// runEntry is one mutation of a sortedRun.
type runEntry struct {
	timestamp kv.Timestamp
	// operand is the amount of an Add, or the offset of a Put's value in the segment.
	operand     int64
	valueLength uint32
	kind        kv.MutationKind
}

// newRunEntry describes mutation, which ends at offset end of its segment.
func newRunEntry(mutation kv.Mutation, timestamp kv.Timestamp, end int) runEntry {
	if mutation.Kind == kv.Add {
		return runEntry{timestamp: timestamp, operand: mutation.Operand().Amount, kind: kv.Add}
	}
	return runEntry{timestamp, int64(end - len(mutation.Payload)), uint32(len(mutation.Payload)), mutation.Kind}
}

// keyBound is where a key starts in a run's keys and entries, and the one before ends.
type keyBound struct{ keyOffset, entryIndex uint32 }

// sortedRun is the mutations in data[start:], ordered by key and then by arrival.
// It is immutable. It has its own copy of the keys and amounts, so that a merge
// reads memory sequentially, and the segment only for the values that survive.
type sortedRun struct {
	data    []byte
	start   int
	keys    []byte
	entries []runEntry
	// bounds has one element per distinct key, and one more.
	bounds []keyBound
}

func (run *sortedRun) getKey(keyIndex int) []byte {
	end := run.bounds[keyIndex+1].keyOffset
	return run.keys[run.bounds[keyIndex].keyOffset:end:end]
}

func (run *sortedRun) getEntries(keyIndex int) []runEntry {
	return run.entries[run.bounds[keyIndex].entryIndex:run.bounds[keyIndex+1].entryIndex]
}

func (run *sortedRun) getValue(entry runEntry) []byte {
	end := entry.operand + int64(entry.valueLength)
	return run.data[entry.operand:end:end]
}

// prefetchedKeyCount is how far a merge prefetches at a time. The hardware does not follow the three arrays of each of many runs.
const prefetchedKeyCount = 8

// prefetchKeys prefetches up to prefetchedKeyCount keys from firstIndex and below endIndex, their entries, and the bounds that follow.
func (run *sortedRun) prefetchKeys(firstIndex, endIndex int) {
	if firstIndex >= endIndex {
		return
	}
	first, end := run.bounds[firstIndex], run.bounds[min(firstIndex+prefetchedKeyCount, endIndex)]
	prefetch.Slice(run.keys[first.keyOffset:end.keyOffset])
	prefetch.Slice(run.entries[first.entryIndex:end.entryIndex])
	prefetch.Value(&run.bounds[min(firstIndex+2*prefetchedKeyCount, endIndex)])
}

// findRange returns the indexes of the first key in r and of the first beyond it.
func (run *sortedRun) findRange(r kv.Range) (first, end int) {
	search := func(low, high int, key []byte) int {
		return low + sort.Search(high-low, func(index int) bool { return bytes.Compare(run.getKey(low+index), key) >= 0 })
	}
	end = len(run.bounds) - 1
	if len(r.Start) > 0 {
		first = search(0, end, r.Start)
	}
	if len(r.End) == 0 {
		return first, end
	}
	// A short range usually has no key in this run.
	if first == end || bytes.Compare(run.getKey(first), r.End) >= 0 {
		return first, first
	}
	return first, search(first, end, r.End)
}

// keyOrder caches the sorted runs of a segment. Jobs build them on demand, off the
// event loop, so writes never maintain an ordered index.
type keyOrder struct {
	mutex sync.Mutex
	// runs are adjacent, and each is more than twice as large as the next.
	runs atomic.Pointer[[]*sortedRun]
	// byteCount is the memory of runs, and coveredBytes the part of the segment that they cover.
	byteCount, coveredBytes atomic.Int64
}

// getRuns returns runs that cover at least data, a prefix of the segment. Under
// frequent scans, a mutation is sorted a logarithmic number of times.
func (order *keyOrder) getRuns(data []byte) []*sortedRun {
	order.mutex.Lock()
	defer order.mutex.Unlock()
	return order.extendRuns(data)
}

// trySort is getRuns for the event loop, which must not wait for a job.
func (order *keyOrder) trySort(data []byte) {
	if order.mutex.TryLock() {
		defer order.mutex.Unlock()
		order.extendRuns(data)
	}
}

func (order *keyOrder) extendRuns(data []byte) []*sortedRun {
	runs, start := order.getCachedRuns(), 0
	if len(runs) > 0 {
		start = len(runs[len(runs)-1].data)
	}
	if start >= len(data) {
		return runs
	}
	for len(runs) > 0 && start-runs[len(runs)-1].start <= 2*(len(data)-start) {
		start, runs = runs[len(runs)-1].start, runs[:len(runs)-1]
	}
	runs = append(slices.Clip(runs), sortCommits(data, start))
	order.runs.Store(new(runs))
	byteCount := 0
	for _, run := range runs {
		byteCount += cap(run.keys) + cap(run.entries)*int(unsafe.Sizeof(runEntry{})) + cap(run.bounds)*int(unsafe.Sizeof(keyBound{}))
	}
	order.coveredBytes.Store(int64(len(data)))
	order.byteCount.Store(int64(byteCount))
	return runs
}

// getCachedRuns does not wait for a job that is sorting.
func (order *keyOrder) getCachedRuns() []*sortedRun {
	if runs := order.runs.Load(); runs != nil {
		return *runs
	}
	return nil
}

// sortInBackground builds the large runs at the priority of a long job. A cursor would build them all at once.
func (frozen frozenDelta) sortInBackground() {
	const minStepBytes = 64 << 10
	for _, segment := range frozen.segments {
		if len(segment.data)-int(segment.keyOrder.coveredBytes.Load()) > minStepBytes {
			background.RunStep(func() { segment.keyOrder.getRuns(segment.data) })
		}
	}
}
