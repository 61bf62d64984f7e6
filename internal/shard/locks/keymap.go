package locks

import (
	"bytes"

	"github.com/jinhai-freight/plimsoll/internal/sys/intrusive"
)

const minBucketCount = 64

// keyMap finds the lock of a key. Its chains run through the locks, so a search for a free key
// usually reads one word, and a removal reads no key. The built-in map has four cache misses in either.
type keyMap[H Holder] struct {
	// The length of buckets is a power of two.
	buckets []*keyLock[H]
	count   int
	free    *intrusive.FreeList[keyLock[H]]
}

func newKeyMap[H Holder](pool *Pool[H]) keyMap[H] {
	return keyMap[H]{buckets: make([]*keyLock[H], minBucketCount), free: &pool.locks}
}

func (m *keyMap[H]) getBucket(hash uint64) **keyLock[H] {
	return &m.buckets[hash&uint64(len(m.buckets)-1)]
}

// find returns the lock of key, or nil.
func (m *keyMap[H]) find(key []byte) *keyLock[H] {
	return m.findHashed(HashKey(key), key)
}

func (m *keyMap[H]) findHashed(hash uint64, key []byte) *keyLock[H] {
	lock := *m.getBucket(hash)
	for lock != nil && (lock.hash != hash || !bytes.Equal(lock.key, key)) {
		lock = lock.next
	}
	return lock
}

// findOrInsert returns the lock of key. A new one retains key, which must not change.
func (m *keyMap[H]) findOrInsert(hash uint64, key []byte) *keyLock[H] {
	lock := m.findHashed(hash, key)
	if lock == nil {
		if m.count++; 4*m.count > len(m.buckets) {
			m.resize(2 * len(m.buckets))
		}
		lock = m.free.Take()
		lock.hash, lock.key = hash, key
		m.link(lock)
	}
	return lock
}

func (m *keyMap[H]) link(lock *keyLock[H]) {
	bucket := m.getBucket(lock.hash)
	lock.next, *bucket = *bucket, lock
}

// remove recycles lock, which must have no holds.
func (m *keyMap[H]) remove(lock *keyLock[H]) {
	link := m.getBucket(lock.hash)
	for *link != lock {
		link = &(*link).next
	}
	*link, lock.next, lock.key = lock.next, nil, nil
	m.free.Put(lock)
	// The number of locks fluctuates widely, so only a large table shrinks.
	const maxIdleBucketCount = 4096
	if m.count--; len(m.buckets) > max(32*m.count, maxIdleBucketCount) {
		m.resize(len(m.buckets) / 4)
	}
}

func (m *keyMap[H]) resize(bucketCount int) {
	previous := m.buckets
	m.buckets = make([]*keyLock[H], bucketCount)
	for _, lock := range previous {
		for lock != nil {
			next := lock.next
			m.link(lock)
			lock = next
		}
	}
}
