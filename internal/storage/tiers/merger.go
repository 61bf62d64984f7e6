package tiers

import (
	"bytes"
	"cmp"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// merger yields the net change of each key of some runs.
type merger struct {
	// heap has the iterators that are at an entry. The next key is first, and of equal keys the newest.
	heap      []mergeSource
	direction kv.Direction
	// key is that of the last change. The first iterator is still at it if isKeyCurrent is set.
	key          []byte
	isKeyCurrent bool
	// entryCount counts the entries that have been passed.
	entryCount int
	err        error
}

type mergeSource struct {
	*table.Iterator
	runIndex int
}

// precedes puts the newer of equal keys first in both directions, or an Add would fold onto the Put that replaced it.
func (source mergeSource) precedes(other mergeSource, direction kv.Direction) bool {
	order := direction.Compare(source.GetKey(), other.GetKey())
	return order < 0 || order == 0 && source.runIndex < other.runIndex
}

// open positions m, which must be closed, before the first of keys in runs.
func (m *merger) open(runs []run, keys kv.Range, access table.Access) {
	var batch table.Batch
	sources := make([]mergeSource, 0, len(runs))
	for runIndex, r := range runs {
		iterator := r.NewIterator(keys.End, access)
		batch.Add(iterator, keys.Start)
		sources = append(sources, mergeSource{iterator, runIndex})
	}
	m.direction, m.err = kv.Ascending, batch.Read()
	m.buildHeap(sources, func(iterator *table.Iterator) bool { return iterator.Seek(keys.Start) })
}

// openReverse positions m, which must be closed, after the last of keys in runs.
func (m *merger) openReverse(runs []run, keys kv.Range) {
	var batch table.Batch
	sources := make([]mergeSource, len(runs))
	for runIndex, r := range runs {
		sources[runIndex] = mergeSource{r.NewReverseIterator(keys), runIndex}
		batch.AddLast(sources[runIndex].Iterator)
	}
	m.direction, m.err = kv.Descending, batch.Read()
	m.buildHeap(sources, (*table.Iterator).SeekLast)
}

// buildHeap keeps the sources that seek moves to an entry, and closes the others.
func (m *merger) buildHeap(sources []mergeSource, seek func(*table.Iterator) bool) {
	m.heap, m.isKeyCurrent = sources[:0], false
	for _, source := range sources {
		if m.err == nil && seek(source.Iterator) {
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
	m.heap = nil
}

// siftDown is that of container/heap without its dynamic calls, since it runs once per row.
func (m *merger) siftDown(index int) {
	heap := m.heap
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].precedes(heap[child], m.direction) {
			child++
		}
		if heap[index].precedes(heap[child], m.direction) {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
	}
}

// skipEntry moves past the entry of the first iterator.
func (m *merger) skipEntry() {
	var hasEntry bool
	if m.direction == kv.Descending {
		hasEntry = m.heap[0].Previous()
	} else {
		hasEntry = m.heap[0].Next()
	}
	if m.entryCount++; !hasEntry {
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
