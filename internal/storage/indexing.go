package storage

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// Indexing a mutation takes up to three dependent cache misses: its key's slot, that key's newest
// version, and the key in the delta. Commits are therefore indexed in batches whose misses
// overlap, when a read needs them or enough have collected. See journal/cpu-per-commit.md.
const (
	// maxUnindexedBytes bounds the work that a read has to do first.
	maxUnindexedBytes = 32 << 10
	indexBatchLength  = 32
)

// unindexedMutation is a version that is not linked to the earlier ones of its key yet.
type unindexedMutation struct {
	version
	key  []byte
	hash uint64
	// amount is that of an Add.
	amount int64
}

// updateIndex indexes all commits, if the store has an index.
func (s *Store) updateIndex() {
	if s.versions != nil && s.unindexedBytes > 0 {
		s.versions.addNewCommits(s.view.timestamp)
	}
	s.unindexedBytes = 0
}

// addNewCommits indexes the commits from end on that are above after.
func (index *versionIndex) addNewCommits(after kv.Timestamp) {
	batch := make([]unindexedMutation, 0, indexBatchLength)
	for number, d := index.end.getSegmentNumber(), index.delta; number < d.firstSegmentNumber+len(d.segments); number++ {
		index.end = max(index.end, newLocation(number, 0))
		for commit, end := range readCommits(d.segments[number-d.firstSegmentNumber].data, index.end.getOffset()) {
			index.end = newLocation(number, end)
			for rest := commit.Mutations; len(rest) > 0 && commit.Timestamp > after; {
				if len(batch) == indexBatchLength {
					index.addMutations(batch)
					batch = batch[:0]
				}
				batch = batch[:len(batch)+1]
				rest = batch[len(batch)-1].cutFrom(rest, commit.Timestamp, index.end)
			}
		}
	}
	index.addMutations(batch)
}

// cutFrom sets m to the first of mutations, which end at end in the delta, and returns the others.
func (m *unindexedMutation) cutFrom(mutations kv.Mutations, timestamp kv.Timestamp, end location) kv.Mutations {
	first, rest, _ := mutations.Cut()
	m.version = version{timestamp: timestamp, maxTimestamp: timestamp, location: end - location(len(mutations)), kind: first.Kind}
	m.key, m.hash = first.Key, hashKey(first.Key)
	if first.Kind == kv.Add {
		m.amount = first.Operand().Amount
	}
	return rest
}

func (index *versionIndex) addMutations(batch []unindexedMutation) {
	index.prefetchKeys(batch)
	for position := range batch {
		added := &batch[position]
		added.previous = index.newest.swapHashed(added.hash, added.key, index.newest.floor+uint64(index.versions.length))
		if previous := index.getVersion(added.previous); previous != nil {
			added.maxTimestamp = max(added.maxTimestamp, previous.maxTimestamp)
			if added.kind == kv.Add && previous.isSelfContained() {
				added.total, added.hasTotal = index.getInteger(previous)+added.amount, true
			}
		}
		index.versions.append(added.version)
	}
}

func (index *versionIndex) prefetchKeys(batch []unindexedMutation) {
	for position := range batch {
		index.newest.prefetchSlot(batch[position].hash)
	}
	var newest [indexBatchLength]*version
	for position := range batch {
		newest[position] = index.getVersion(index.newest.guessReference(batch[position].hash))
		prefetch.Value(newest[position])
	}
	for position, v := range newest[:len(batch)] {
		if v != nil {
			// The two lengths follow the kind byte.
			const maxHeaderBytes = 1 + 2 + 4
			mutation := index.delta.bytesAt(v.location)
			prefetch.Slice(mutation[:min(len(mutation), maxHeaderBytes+len(batch[position].key))])
		}
	}
}
