package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

const keyPrefixBytes = 16

// orderEntry refers to one mutation in a segment.
type orderEntry struct {
	// prefixHigh and prefixLow are the zero-padded start of the key, which decides
	// most comparisons without a cache miss in the segment.
	prefixHigh, prefixLow uint64
	timestamp             kv.Timestamp
	offset                uint32
}

func newOrderEntry(key []byte, timestamp kv.Timestamp, offset int) orderEntry {
	var prefix [keyPrefixBytes]byte
	copy(prefix[:], key)
	return orderEntry{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), timestamp, uint32(offset)}
}

func (entry *orderEntry) getKey(data []byte) []byte {
	key, _, _ := kv.CutField(data[entry.offset+1:])
	return key
}

// compareKeys orders two entries, each with the data of its segment.
func compareKeys(left *orderEntry, leftData []byte, right *orderEntry, rightData []byte) int {
	if left.prefixHigh != right.prefixHigh {
		return cmp.Compare(left.prefixHigh, right.prefixHigh)
	}
	if left.prefixLow != right.prefixLow {
		return cmp.Compare(left.prefixLow, right.prefixLow)
	}
	return bytes.Compare(left.getKey(leftData), right.getKey(rightData))
}

// sortedRun is the mutations in data, ordered by key and then by arrival. It is
// immutable.
type sortedRun struct {
	data    []byte
	entries []orderEntry
}

// keyOrder caches the sortedRun of a segment. Jobs build it on demand, off the
// event loop, so writes never maintain an ordered index.
type keyOrder struct {
	mutex sync.Mutex
	run   sortedRun
}

// getRun returns a run that covers at least data, a prefix of the segment.
func (order *keyOrder) getRun(data []byte) sortedRun {
	order.mutex.Lock()
	defer order.mutex.Unlock()
	if len(data) > len(order.run.data) {
		order.run = order.run.extend(data)
	}
	return order.run
}

// extend returns the run of data, of which run.data is a prefix.
func (run sortedRun) extend(data []byte) sortedRun {
	compare := func(left, right orderEntry) int {
		if order := compareKeys(&left, data, &right, data); order != 0 {
			return order
		}
		return cmp.Compare(left.offset, right.offset)
	}
	added := listMutations(data, len(run.data))
	slices.SortFunc(added, compare)
	if len(run.entries) == 0 {
		return sortedRun{data, added}
	}
	merged, rest := make([]orderEntry, 0, len(run.entries)+len(added)), run.entries
	for _, entry := range added {
		count, _ := slices.BinarySearchFunc(rest, entry, compare)
		merged, rest = append(append(merged, rest[:count]...), entry), rest[count:]
	}
	return sortedRun{data, append(merged, rest...)}
}

// listMutations returns the mutations of the commits in data[start:].
func listMutations(data []byte, start int) []orderEntry {
	const expectedBytesPerMutation = 128
	entries := make([]orderEntry, 0, min(len(data)-start, maxSegmentBytes)/expectedBytesPerMutation)
	for rest := data[start:]; len(rest) > 0; {
		var commit kv.Commit
		commit, rest = cutCommit(rest)
		for mutations := commit.Mutations; len(mutations) > 0; {
			offset := len(data) - len(rest) - len(mutations)
			var mutation kv.Mutation
			mutation, mutations, _ = mutations.Cut()
			entries = append(entries, newOrderEntry(mutation.Key, commit.Timestamp, offset))
		}
	}
	return entries
}

// restrict returns the part of run that is in r.
func (run sortedRun) restrict(r kv.Range) sortedRun {
	if len(r.Start) > 0 {
		run.entries = run.entries[run.countBelow(r.Start):]
	}
	if len(r.End) > 0 {
		run.entries = run.entries[:run.countBelow(r.End)]
	}
	return run
}

func (run sortedRun) countBelow(key []byte) int {
	bound := newOrderEntry(key, 0, 0)
	return sort.Search(len(run.entries), func(index int) bool {
		entry := &run.entries[index]
		if entry.prefixHigh != bound.prefixHigh {
			return entry.prefixHigh > bound.prefixHigh
		}
		if entry.prefixLow != bound.prefixLow {
			return entry.prefixLow > bound.prefixLow
		}
		return bytes.Compare(entry.getKey(run.data), key) >= 0
	})
}
