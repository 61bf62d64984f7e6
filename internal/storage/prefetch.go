package storage

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// KeyDepthCount is the length of a lookup's chain in the delta: a slot, a version and a mutation.
const KeyDepthCount prefetch.Depth = 3

// maxPrefetchedKeyCount bounds the keys of one commit that are worth prefetching.
const maxPrefetchedKeyCount = 8

// PrefetchMutations precedes the Apply of a commit with mutations.
func (s *Store) PrefetchMutations(mutations kv.Mutations, depth prefetch.Depth) {
	if s.versions == nil || depth < 0 || depth >= KeyDepthCount {
		return
	}
	for range maxPrefetchedKeyCount {
		mutation, rest, ok := mutations.Cut()
		if mutations = rest; !ok {
			return
		}
		s.versions.prefetchKey(mutation.Key, depth)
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
