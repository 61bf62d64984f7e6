package storage

import (
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/prefetch"
)

// KeyDepthCount is the length of a lookup's chain in the delta: a slot, a version and a mutation.
const KeyDepthCount prefetch.Depth = 3

// MaxPrefetchedKeyCount bounds the keys of one request that are worth prefetching.
const MaxPrefetchedKeyCount = 8

// PrefetchKey precedes a read of key.
func (s *Store) PrefetchKey(key []byte, depth prefetch.Depth) {
	if s.versions != nil && depth >= 0 && depth < KeyDepthCount {
		s.versions.prefetchKey(key, depth)
		s.cache.prefetchKey(key, depth)
	}
}

// PrefetchMutations precedes the Apply of a commit with mutations.
func (s *Store) PrefetchMutations(mutations kv.Mutations, depth prefetch.Depth) {
	if s.versions == nil || depth < 0 || depth >= KeyDepthCount {
		return
	}
	for range MaxPrefetchedKeyCount {
		mutation, rest, ok := mutations.Cut()
		if mutations = rest; !ok {
			return
		}
		s.versions.prefetchKey(mutation.Key, depth)
	}
}

func (cache *rowCache) prefetchKey(key []byte, depth prefetch.Depth) {
	if depth > 1 || !cache.mutex.TryLock() {
		return
	}
	defer cache.mutex.Unlock()
	hash := hashKey(key)
	for _, log := range cache.logs {
		if depth == 0 {
			log.index.prefetchSlot(hash)
		} else if reference := log.index.guessReference(hash); reference >= log.index.floor {
			row := log.getBytes(location(reference))
			prefetch.Slice(row[:min(len(row), cacheRowOverheadBytes+len(key))])
		}
	}
}

func (index *versionIndex) prefetchKey(key []byte, depth prefetch.Depth) {
	if depth == 0 {
		index.newest.prefetchSlot(hashKey(key))
		return
	}
	switch newest := index.getVersion(index.newest.guessReference(hashKey(key))); {
	case newest == nil:
	case depth == 1:
		prefetch.Value(newest)
	default:
		// The two lengths follow the kind byte.
		const maxHeaderBytes = 1 + 2 + 4
		mutation := index.delta.bytesAt(newest.location)
		prefetch.Slice(mutation[:min(len(mutation), maxHeaderBytes+len(key))])
	}
}
