package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// orderEntry refers to one mutation in a segment.
type orderEntry struct {
	timestamp kv.Timestamp
	keyOffset uint32
	keyLength uint16
	kind      kv.MutationKind
}

func (entry orderEntry) getKey(data []byte) []byte {
	end := entry.keyOffset + uint32(entry.keyLength)
	return data[entry.keyOffset:end:end]
}

func (entry orderEntry) getMutation(data []byte) kv.Mutation {
	payload, _, _ := kv.CutField(data[entry.keyOffset+uint32(entry.keyLength):])
	return kv.Mutation{Kind: entry.kind, Key: entry.getKey(data), Payload: payload}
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
	sorter := sorterPool.Get().(*entrySorter)
	defer sorterPool.Put(sorter)
	sorter.listMutations(data, len(run.data))
	sorter.sortItems(data, sorter.items, 0)
	merged, rest := make([]orderEntry, 0, len(run.entries)+len(sorter.entries)), run.entries
	for _, item := range sorter.items {
		entry := sorter.entries[item&itemIndexMask]
		count := sort.Search(len(rest), func(index int) bool {
			return bytes.Compare(rest[index].getKey(data), entry.getKey(data)) > 0
		})
		merged, rest = append(append(merged, rest[:count]...), entry), rest[count:]
	}
	return sortedRun{data, append(merged, rest...)}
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
	return sort.Search(len(run.entries), func(index int) bool {
		return bytes.Compare(run.entries[index].getKey(run.data), key) >= 0
	})
}

// A sort item packs digitBytes bytes of a key above the index of its entry, so
// that items sort as plain integers, and equal keys stay in arrival order.
const (
	digitBytes    = 5
	itemIndexBits = 64 - 8*digitBytes
	itemIndexMask = 1<<itemIndexBits - 1
	// minDigitSortCount is the size below which comparing whole keys is faster.
	minDigitSortCount = 8
)

// entrySorter is a most-significant-digit sort. Keys share long prefixes such as
// table names, which a comparison sort would read again in every comparison.
type entrySorter struct {
	entries []orderEntry
	items   []uint64
}

var sorterPool = sync.Pool{New: func() any { return new(entrySorter) }}

// listMutations sets the entries to the mutations of the commits in data[start:].
func (sorter *entrySorter) listMutations(data []byte, start int) {
	sorter.entries, sorter.items = sorter.entries[:0], sorter.items[:0]
	for commit, end := range readCommits(data, start) {
		for mutations := []byte(commit.Mutations); len(mutations) > 0; {
			kind := kv.MutationKind(mutations[0])
			key, afterKey, _ := kv.CutField(mutations[1:])
			keyOffset := end - len(afterKey) - len(key)
			sorter.items = append(sorter.items, uint64(len(sorter.entries)))
			sorter.entries = append(sorter.entries, orderEntry{commit.Timestamp, uint32(keyOffset), uint16(len(key)), kind})
			_, mutations, _ = kv.CutField(afterKey)
		}
	}
}

// sortItems sorts items, which are in arrival order and whose keys, padded with
// zeros, are equal in the first depth bytes.
func (sorter *entrySorter) sortItems(data []byte, items []uint64, depth int) {
	getKey := func(item uint64) []byte { return sorter.entries[item&itemIndexMask].getKey(data) }
	if len(items) >= minDigitSortCount {
		depth += sorter.measureCommonPrefix(data, items, depth)
	}
	if len(items) < minDigitSortCount || !slices.ContainsFunc(items, func(item uint64) bool { return len(getKey(item)) > depth }) {
		slices.SortFunc(items, func(left, right uint64) int {
			return cmp.Or(bytes.Compare(getKey(left), getKey(right)), cmp.Compare(left&itemIndexMask, right&itemIndexMask))
		})
		return
	}
	for index, item := range items {
		items[index] = readWord(getKey(item), depth)&^itemIndexMask | item&itemIndexMask
	}
	slices.Sort(items)
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count]>>itemIndexBits == items[0]>>itemIndexBits {
			count++
		}
		if count > 1 {
			sorter.sortItems(data, items[:count], depth+digitBytes)
		}
		items = items[count:]
	}
}

// measureCommonPrefix returns how many bytes from depth all keys of items share.
func (sorter *entrySorter) measureCommonPrefix(data []byte, items []uint64, depth int) int {
	getSuffix := func(item uint64) []byte {
		key := sorter.entries[item&itemIndexMask].getKey(data)
		return key[min(depth, len(key)):]
	}
	common := getSuffix(items[0])
	for _, item := range items[1:] {
		if suffix := getSuffix(item); !bytes.HasPrefix(suffix, common) {
			common = common[:crbytes.CommonPrefix(common, suffix)]
		}
	}
	return len(common)
}

// readWord returns the 8 bytes of key from offset, padded with zeros, as an
// integer that orders as they do.
func readWord(key []byte, offset int) uint64 {
	if offset+8 <= len(key) {
		return binary.BigEndian.Uint64(key[offset:])
	}
	var word [8]byte
	copy(word[:], key[min(offset, len(key)):])
	return binary.BigEndian.Uint64(word[:])
}
