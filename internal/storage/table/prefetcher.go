package table

import "slices"

// maxPrefetchBytes bounds the memory of a Prefetcher.
const maxPrefetchBytes = 1 << 20

// Prefetcher reads blocks into the cache, all at the same time. The zero value is empty.
type Prefetcher struct {
	batch     Batch
	iterators []*Iterator
}

// Add selects the block of key in t.
func (p *Prefetcher) Add(t *Table, key []byte) {
	block := t.index.findBlock(key)
	isSelected := slices.ContainsFunc(p.iterators, func(it *Iterator) bool { return it.table == t && it.block.offset == block.offset })
	if isSelected || block.byteCount > maxCachedBlockBytes || p.batch.GetBytes() >= maxPrefetchBytes {
		return
	}
	iterator := t.NewIterator(nil, ClusteredAccess)
	p.batch.Add(iterator, key)
	p.iterators = append(p.iterators, iterator)
}

// Finish caches the selected blocks. It leaves errors to the reads that need them.
func (p *Prefetcher) Finish() {
	err := p.batch.Read()
	for _, iterator := range p.iterators {
		if err == nil {
			iterator.openBlock()
		}
		iterator.Close()
	}
}
