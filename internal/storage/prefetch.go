package storage

import "github.com/jinhai-freight/plimsoll/internal/sys/prefetch"

// ReadPrefetcher overlaps the cache misses of point reads, which may be of different stores on one loop. The zero value is empty.
type ReadPrefetcher struct{ reads []prefetchedRead }

type prefetchedRead struct {
	store *Store
	hash  uint64
	// needsValue is false for a read of only the key's version.
	needsValue bool
	newest     *version
}

// The first lines of a row have its key. A value is copied by another goroutine.
const prefetchedRowBytes = 96

// Add announces a read of key. Unless needsValue, it is a search for changes.
func (p *ReadPrefetcher) Add(store *Store, key []byte, needsValue bool) {
	if store.versions != nil {
		p.reads = append(p.reads, prefetchedRead{store: store, hash: hashKey(key), needsValue: needsValue})
	}
}

// Finish prefetches for the announced reads and forgets them. Each pass reads what the previous one has requested.
func (p *ReadPrefetcher) Finish() {
	for index := range p.reads {
		read := &p.reads[index]
		read.store.versions.newest.prefetchSlot(read.hash)
	}
	for index := range p.reads {
		read := &p.reads[index]
		versions := read.store.versions
		if read.newest = versions.getVersion(versions.newest.guessReference(read.hash)); read.newest != nil {
			prefetch.Value(read.newest)
		} else if read.needsValue {
			read.store.cache.prefetchSlots(read.hash)
		}
	}
	for index := range p.reads {
		if read := &p.reads[index]; read.newest != nil {
			prefetchRow(read.store.delta.bytesAt(read.newest.location))
		} else if read.needsValue {
			read.store.cache.prefetchEntry(read.hash)
		}
	}
	clear(p.reads)
	p.reads = p.reads[:0]
}

func prefetchRow(data []byte) { prefetch.Slice(data[:min(len(data), prefetchedRowBytes)]) }

func (cache *rowCache) prefetchSlots(hash uint64) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.prefetch([]uint64{hash})
}

func (cache *rowCache) prefetchEntry(hash uint64) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, log := range cache.logs {
		if reference := log.index.guessReference(hash); reference >= log.index.floor {
			prefetchRow(log.bytesAt(location(reference)))
			return
		}
	}
}
