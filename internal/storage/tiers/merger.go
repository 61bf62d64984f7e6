package tiers

import (
	"cmp"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
	"github.com/jinhai-freight/plimsoll/internal/storage/tournament"
)

// merger yields the net change of each key of some runs.
type merger struct {
	// sources is the newest run first. An iterator is nil once it has ended.
	sources   []*table.Iterator
	tree      tournament.Tree
	direction kv.Direction
	change    storage.Change
	// key is that of change. The winner of tree is still at it if isKeyCurrent is set.
	key          []byte
	isKeyCurrent bool
	// entryCount counts the entries that have been passed.
	entryCount int
	err        error
}

// open positions m, which must be closed, before the first of keys in runs.
func (m *merger) open(runs []run, keys kv.Range, access table.Access) {
	var batch table.Batch
	sources := make([]*table.Iterator, 0, len(runs))
	for _, r := range runs {
		iterator := r.NewIterator(keys.End, access)
		batch.Add(iterator, keys.Start)
		sources = append(sources, iterator)
	}
	m.direction, m.err = kv.Ascending, batch.Read()
	m.buildTree(sources, func(iterator *table.Iterator) bool { return iterator.Seek(keys.Start) })
}

// openReverse positions m, which must be closed, after the last of keys in runs.
func (m *merger) openReverse(runs []run, keys kv.Range) {
	var batch table.Batch
	sources := make([]*table.Iterator, len(runs))
	for runIndex, r := range runs {
		sources[runIndex] = r.NewReverseIterator(keys)
		batch.AddLast(sources[runIndex])
	}
	m.direction, m.err = kv.Descending, batch.Read()
	m.buildTree(sources, (*table.Iterator).SeekLast)
}

// buildTree keeps the sources that seek moves to an entry, and closes the others.
func (m *merger) buildTree(sources []*table.Iterator, seek func(*table.Iterator) bool) {
	m.sources, m.isKeyCurrent = sources[:0], false
	for _, source := range sources {
		if m.err == nil && seek(source) {
			m.sources = append(m.sources, source)
		} else {
			m.closeSource(source)
		}
	}
	// The newer of equal keys wins in both directions, or an Add would fold onto the Put that replaced it.
	m.tree.Reset(m.direction, len(m.sources), func(source int) []byte { return m.sources[source].GetKey() })
}

func (m *merger) closeSource(source *table.Iterator) {
	m.err = cmp.Or(m.err, source.Err())
	source.Close()
}

func (m *merger) close() {
	for _, source := range m.sources {
		if source != nil {
			source.Close()
		}
	}
	m.sources, m.isKeyCurrent = nil, false
	m.tree.Reset(m.direction, 0, nil)
}

func (m *merger) getWinner() *table.Iterator { return m.sources[m.tree.GetWinner()] }

// skipEntry moves the winner past its entry of key.
func (m *merger) skipEntry() {
	winner, hasEntry := m.getWinner(), false
	if m.direction == kv.Descending {
		hasEntry = winner.Previous()
	} else {
		hasEntry = winner.Next()
	}
	if m.entryCount++; hasEntry {
		m.tree.AdvanceWinner(m.key, winner.GetKey())
	} else {
		m.closeSource(winner)
		m.sources[m.tree.GetWinner()] = nil
		m.tree.RemoveWinner()
	}
	m.isKeyCurrent = m.tree.IsKeyRepeated()
}

// next returns the next change, which is valid until the following call. It returns nil at the end or after an error.
func (m *merger) next() *storage.Change {
	for m.isKeyCurrent {
		m.skipEntry()
	}
	if m.tree.IsExhausted() {
		return nil
	}
	change := &m.change
	m.getWinner().ReadChange(change)
	m.key, m.isKeyCurrent = append(m.key[:0], change.Key...), true
	for change.Key = m.key; change.Kind == kv.Add; *change = foldChanges(*change, m.getWinner().GetChange()) {
		if m.skipEntry(); !m.isKeyCurrent {
			break
		}
	}
	if m.err != nil {
		return nil
	}
	return change
}
