package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

// maxUnindexedBarrierCount is above the usual number of barriers, which a linear search finds faster than a map.
const maxUnindexedBarrierCount = 32

// readBarriers holds the keys that direct reads have returned before their fetches finished, by hash. The zero value is empty.
type readBarriers struct {
	list []readBarrier
	// indexes covers a prefix of list.
	indexes map[uint64]int
}

type readBarrier struct {
	hash, fetch uint64
	// hasWriter keeps further reads from extending the barrier, which would starve the write.
	hasWriter bool
}

// find returns the barrier of hash, or nil. It is valid until the next insertion or removal.
func (barriers *readBarriers) find(hash uint64) *readBarrier {
	if len(barriers.list) <= maxUnindexedBarrierCount {
		for index := range barriers.list {
			if barriers.list[index].hash == hash {
				return &barriers.list[index]
			}
		}
		return nil
	}
	if barriers.indexes == nil {
		barriers.indexes = make(map[uint64]int, 2*len(barriers.list))
	}
	for index := len(barriers.indexes); index < len(barriers.list); index++ {
		barriers.indexes[barriers.list[index].hash] = index
	}
	if index, found := barriers.indexes[hash]; found {
		return &barriers.list[index]
	}
	return nil
}

func (barriers *readBarriers) findOrInsert(hash uint64) *readBarrier {
	if barrier := barriers.find(hash); barrier != nil {
		return barrier
	}
	barriers.list = append(barriers.list, readBarrier{hash: hash})
	return &barriers.list[len(barriers.list)-1]
}

// tryPlace returns false if a write waits for the barrier on key.
func (barriers *readBarriers) tryPlace(key []byte, fetch uint64) bool {
	barrier := barriers.findOrInsert(locks.HashKey(key))
	if !barrier.hasWriter {
		barrier.fetch = max(barrier.fetch, fetch)
	}
	return !barrier.hasWriter
}

// blockWrites reports whether a written key has a barrier, and if so keeps reads from placing later ones on any.
func (barriers *readBarriers) blockWrites(keys *locks.KeyTable) (isBlocked bool) {
	if len(barriers.list) == 0 {
		return false
	}
	var lastFetch uint64
	for hash := range keys.ListWrittenHashes {
		if barrier := barriers.find(hash); barrier != nil {
			lastFetch = max(lastFetch, barrier.fetch)
		}
	}
	if lastFetch == 0 {
		return false
	}
	for hash := range keys.ListWrittenHashes {
		barrier := barriers.findOrInsert(hash)
		barrier.fetch, barrier.hasWriter = lastFetch, true
	}
	return true
}

// removeUpTo also frees the memory that a large transaction has taken.
func (barriers *readBarriers) removeUpTo(fetch uint64) {
	const maxReusedCount = 1024
	barriers.list = slices.DeleteFunc(barriers.list, func(barrier readBarrier) bool { return barrier.fetch <= fetch })
	if barriers.indexes = nil; cap(barriers.list) > maxReusedCount {
		barriers.list = append([]readBarrier(nil), barriers.list...)
	}
}
