package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A sort item packs digitBytes bytes of a key above the index of its mutation, so
// that items sort as plain integers, and equal keys stay in arrival order.
const (
	digitBytes    = 5
	itemIndexBits = 64 - 8*digitBytes
	itemIndexMask = 1<<itemIndexBits - 1
	// minDigitSortCount is the size below which comparing whole keys is faster.
	minDigitSortCount = 8
	// minRadixSortCount is the size below which comparing items is faster.
	minRadixSortCount = 128
)

// keySorter is a most-significant-digit sort. Keys share long prefixes such as
// table names, which a comparison sort would read again in every comparison.
type keySorter struct {
	data      []byte
	mutations []unsortedMutation
	items     []uint64
	// spare is the second array of sortByDigit.
	spare []uint64
}

type unsortedMutation struct {
	runEntry
	keyOffset, keyEnd uint32
}

var sorterPool = sync.Pool{New: func() any { return new(keySorter) }}

// sortCommits returns the run of the commits in data[start:].
func sortCommits(data []byte, start int) *sortedRun {
	sorter := sorterPool.Get().(*keySorter)
	sorter.data = data
	keyBytes := sorter.listMutations(start)
	sorter.sortItems(sorter.items, 0)
	run := &sortedRun{
		data:    data,
		start:   start,
		keys:    make([]byte, 0, keyBytes),
		entries: make([]runEntry, len(sorter.items)),
		bounds:  make([]keyBound, 0, len(sorter.items)+1),
	}
	var previousKey []byte
	for index, item := range sorter.items {
		run.entries[index] = sorter.mutations[item&itemIndexMask].runEntry
		if key := sorter.getKey(item); index == 0 || !bytes.Equal(key, previousKey) {
			run.bounds = append(run.bounds, keyBound{uint32(len(run.keys)), uint32(index)})
			run.keys, previousKey = append(run.keys, key...), key
		}
	}
	run.bounds = append(run.bounds, keyBound{uint32(len(run.keys)), uint32(len(run.entries))})
	sorter.data = nil
	sorterPool.Put(sorter)
	return run
}

func (sorter *keySorter) getKey(item uint64) []byte {
	mutation := &sorter.mutations[item&itemIndexMask]
	return sorter.data[mutation.keyOffset:mutation.keyEnd]
}

// listMutations sets the mutations and items, and returns the size of their keys.
func (sorter *keySorter) listMutations(start int) (keyBytes int) {
	sorter.mutations, sorter.items = sorter.mutations[:0], sorter.items[:0]
	for commit, end := range readCommits(sorter.data, start) {
		for rest := []byte(commit.Mutations); len(rest) > 0; {
			key, afterKey, _ := kv.CutField(rest[1:])
			mutation := kv.Mutation{Kind: kv.MutationKind(rest[0])}
			mutation.Payload, rest, _ = kv.CutField(afterKey)
			entry, keyEnd := newRunEntry(mutation, commit.Timestamp, end-len(rest)), end-len(afterKey)
			sorter.items = append(sorter.items, uint64(len(sorter.mutations)))
			sorter.mutations = append(sorter.mutations, unsortedMutation{entry, uint32(keyEnd - len(key)), uint32(keyEnd)})
			keyBytes += len(key)
		}
	}
	return keyBytes
}

// sortItems sorts items, which are in arrival order and whose keys, padded with
// zeros, are equal in the first depth bytes.
func (sorter *keySorter) sortItems(items []uint64, depth int) {
	if len(items) >= minDigitSortCount {
		depth += sorter.measureCommonPrefix(items, depth)
	}
	if len(items) < minDigitSortCount || !slices.ContainsFunc(items, func(item uint64) bool { return len(sorter.getKey(item)) > depth }) {
		slices.SortFunc(items, func(left, right uint64) int {
			return cmp.Or(bytes.Compare(sorter.getKey(left), sorter.getKey(right)), cmp.Compare(left&itemIndexMask, right&itemIndexMask))
		})
		return
	}
	for index, item := range items {
		items[index] = readWord(sorter.getKey(item), depth)&^itemIndexMask | item&itemIndexMask
	}
	sorter.sortByDigit(items)
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count]>>itemIndexBits == items[0]>>itemIndexBits {
			count++
		}
		if count > 1 {
			sorter.sortItems(items[:count], depth+digitBytes)
		}
		items = items[count:]
	}
}

// sortByDigit sorts items, which are in arrival order. It makes one stable pass per byte in which their digits differ.
func (sorter *keySorter) sortByDigit(items []uint64) {
	if len(items) < minRadixSortCount {
		slices.Sort(items)
		return
	}
	var differingBits uint64
	for _, item := range items {
		differingBits |= item ^ items[0]
	}
	sorter.spare = slices.Grow(sorter.spare[:0], len(items))
	source, target := items, sorter.spare[:len(items)]
	for shift := uint(itemIndexBits); shift < 64; shift += 8 {
		if byte(differingBits>>shift) == 0 {
			continue
		}
		var offsets [256]uint32
		for _, item := range source {
			offsets[byte(item>>shift)]++
		}
		var total uint32
		for value, count := range &offsets {
			offsets[value], total = total, total+count
		}
		for _, item := range source {
			offset := &offsets[byte(item>>shift)]
			target[*offset] = item
			*offset++
		}
		source, target = target, source
	}
	copy(items, source)
}

// measureCommonPrefix returns how many bytes from depth all keys of items share.
func (sorter *keySorter) measureCommonPrefix(items []uint64, depth int) int {
	getSuffix := func(item uint64) []byte {
		key := sorter.getKey(item)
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
