package locks

import (
	"hash/maphash"

	"github.com/jinhai-freight/plimsoll/internal/prefetch"
)

// PrefetchKey precedes a search for the holders of key.
func (t *Table[H]) PrefetchKey(key []byte) {
	prefetch.Value(t.keys.getBucket(maphash.Bytes(keySeed, key)))
}

// PrefetchRelease precedes the Release of grant, which may be nil.
func (t *Table[H]) PrefetchRelease(grant *Grant[H], depth prefetch.Depth) {
	if grant == nil || depth < 0 {
		return
	}
	if depth == 0 {
		prefetch.Value(grant)
		return
	}
	for index := range min(len(grant.keyHolds), maxRecycledHoldCount) {
		switch node := &grant.keyHolds[index]; depth {
		case 1:
			prefetch.Value(node)
		case 2:
			prefetch.Value(node.Value.lock)
		case 3:
			prefetch.Value(t.keys.getBucket(node.Value.lock.hash))
		}
	}
}
