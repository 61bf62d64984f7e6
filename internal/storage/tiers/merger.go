package tiers

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

const (
	// A run is sparse if the bottom is sparseRunDivisor times as large. Most short scans find no key in it.
	sparseRunDivisor = 16
	// A scan across all shards takes only a few rows from each.
	maxShortScanEntryCount = 8
	// minLookaheadBytes is two ordinary blocks.
	minLookaheadBytes      = 12 << 10
	lookaheadBytesPerEntry = 256
	typicalKeyBytes        = 64
)

// merger yields the net change of each key of some runs.
type merger struct {
	runs []run
	end  []byte
	// deferred has the runs that are opened only once the merger is near their first keys, in the order of those.
	deferred []runPosition

	// heap has the iterators that are at an entry. The lowest key is first, and of equal keys the newest.
	heap []mergeSource
	// key is that of the last change. The first iterator is still at it if isKeyCurrent is set.
	key          []byte
	isKeyCurrent bool
	// entryCount counts the entries that have been passed.
	entryCount int
	err        error
}

// runPosition says where and how a run is to be opened.
type runPosition struct {
	runIndex int
	key      []byte
	access   table.Access
}

type mergeSource struct {
	*table.Iterator
	runIndex int
}

func (source mergeSource) precedes(other mergeSource) bool {
	order := bytes.Compare(source.GetKey(), other.GetKey())
	return order < 0 || order == 0 && source.runIndex < other.runIndex
}

// open positions m, which must be closed, before the first of keys in runs. It expects that all will be read.
func (m *merger) open(runs []run, keys kv.Range) {
	m.runs, m.end, m.isKeyCurrent = runs, keys.End, false
	var positions []runPosition
	for runIndex, r := range runs {
		if r.Overlaps(keys) {
			positions = append(positions, runPosition{runIndex, keys.Start, table.SequentialAccess})
		}
	}
	m.openRuns(positions)
}

// openLazily is open for a scan, which may stop after a few keys.
func (m *merger) openLazily(runs []run, keys kv.Range) {
	m.runs, m.end, m.isKeyCurrent = runs, keys.End, false
	positions := make([]runPosition, 0, len(runs))
	prefix, hasPrefix := table.HashTagPrefix(keys)
	for runIndex, r := range runs {
		if hasPrefix && !r.PassesPrefixFilter(prefix) || !r.Overlaps(keys) {
			continue
		}
		if r.byteCount*sparseRunDivisor > runs[len(runs)-1].byteCount {
			positions = append(positions, runPosition{runIndex, keys.Start, table.RandomAccess})
		} else if key, isKnown := r.FindCachedKey(keys.Start, make([]byte, typicalKeyBytes)); !isKnown {
			positions = append(positions, runPosition{runIndex, keys.Start, table.SparseAccess})
		} else if keys.Contains(key) {
			m.deferred = append(m.deferred, runPosition{runIndex, key, table.RandomAccess})
		}
	}
	slices.SortFunc(m.deferred, func(left, right runPosition) int { return bytes.Compare(left.key, right.key) })
	m.openRuns(positions)
}

// takeNextDeferred removes the first deferred run. Once the scan is not short, it
// adds those that start within the next blocks of the bottom, so that they are read in one round.
func (m *merger) takeNextDeferred() (taken []runPosition) {
	bottom, lookaheadBytes := m.runs[len(m.runs)-1], int64(max(minLookaheadBytes, m.entryCount*lookaheadBytesPerEntry))
	count := 1
	for m.entryCount >= maxShortScanEntryCount && count < len(m.deferred) &&
		bottom.EstimateBytes(kv.Range{Start: m.deferred[0].key, End: m.deferred[count].key}) <= lookaheadBytes {
		count++
	}
	taken, m.deferred = m.deferred[:count], m.deferred[count:]
	return taken
}

// openRuns reads the first block of each of positions, and adds them to the heap.
func (m *merger) openRuns(positions []runPosition) {
	var batch table.Batch
	m.heap = slices.Grow(m.heap, len(positions))
	sources := m.heap[len(m.heap):]
	for _, position := range positions {
		iterator := m.runs[position.runIndex].NewIterator(m.end, position.access)
		batch.Add(iterator, position.key)
		sources = append(sources, mergeSource{iterator, position.runIndex})
	}
	m.err = cmp.Or(m.err, batch.Read())
	for index, source := range sources {
		if m.err == nil && source.Seek(positions[index].key) {
			m.heap = append(m.heap, source)
		} else {
			m.closeSource(source)
		}
	}
	for index := len(m.heap)/2 - 1; index >= 0; index-- {
		m.siftDown(index)
	}
}

func (m *merger) closeSource(source mergeSource) {
	m.err = cmp.Or(m.err, source.Err())
	source.Close()
}

func (m *merger) close() {
	for _, source := range m.heap {
		source.Close()
	}
	m.heap, m.deferred = nil, nil
}

// siftDown is that of container/heap without its dynamic calls, since it runs once per row.
func (m *merger) siftDown(index int) {
	heap := m.heap
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].precedes(heap[child]) {
			child++
		}
		if heap[index].precedes(heap[child]) {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
	}
}

// skipEntry moves past the entry of the first iterator.
func (m *merger) skipEntry() {
	if m.entryCount++; !m.heap[0].Next() {
		m.closeSource(m.heap[0])
		m.heap[0], m.heap = m.heap[len(m.heap)-1], m.heap[:len(m.heap)-1]
	}
	m.siftDown(0)
	m.isKeyCurrent = len(m.heap) > 0 && bytes.Equal(m.heap[0].GetKey(), m.key)
}

// next returns the next change, whose slices are valid until the following call. It returns false at the end or after an error.
func (m *merger) next() (storage.Change, bool) {
	for m.isKeyCurrent {
		m.skipEntry()
	}
	for len(m.deferred) > 0 && (len(m.heap) == 0 || bytes.Compare(m.deferred[0].key, m.heap[0].GetKey()) <= 0) {
		m.openRuns(m.takeNextDeferred())
	}
	if len(m.heap) == 0 {
		return storage.Change{}, false
	}
	change := m.heap[0].GetChange()
	m.key, m.isKeyCurrent = append(m.key[:0], change.Key...), true
	for change.Key = m.key; !IsFinal(change); change = foldChanges(change, m.heap[0].GetChange()) {
		if m.skipEntry(); !m.isKeyCurrent {
			break
		}
	}
	return change, m.err == nil
}
