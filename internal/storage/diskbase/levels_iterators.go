package diskbase

import (
	"cmp"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// maxIdleIteratorCount covers the concurrent reads of a shard that reads from disk.
const maxIdleIteratorCount = 8

// iteratorPool reuses iterators, which keep their tables open between reads. An idle
// iterator also prevents the deletion of compacted tables, so its owner must clear the pool.
type iteratorPool struct {
	// open is called under mutex, and never after close.
	open func() (*pebble.Iterator, error)

	mutex sync.Mutex
	idle  []*pebble.Iterator
	// clearCount keeps an iterator that was in use during a clear out of the pool.
	clearCount uint64
	isClosed   bool
}

// withIterator calls read with an iterator without bounds, which it must leave so.
// After close, it returns storage.ErrClosed and does not call read.
func (pool *iteratorPool) withIterator(read func(iterator *pebble.Iterator) error) error {
	iterator, clearCount, err := pool.takeIterator()
	if err != nil {
		return err
	}
	if err = read(iterator); err == nil && pool.keepIterator(iterator, clearCount) {
		return nil
	}
	return cmp.Or(err, iterator.Close())
}

func (pool *iteratorPool) takeIterator() (iterator *pebble.Iterator, clearCount uint64, err error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	switch count := len(pool.idle); {
	case pool.isClosed:
		err = storage.ErrClosed
	case count > 0:
		iterator = pool.idle[count-1]
		pool.idle = slices.Delete(pool.idle, count-1, count)
	default:
		iterator, err = pool.open()
	}
	return iterator, pool.clearCount, err
}

func (pool *iteratorPool) keepIterator(iterator *pebble.Iterator, clearCount uint64) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.idle) >= maxIdleIteratorCount || clearCount != pool.clearCount {
		return false
	}
	pool.idle = append(pool.idle, iterator)
	return true
}

// clear closes the idle iterators now, and those in use when their reads end.
func (pool *iteratorPool) clear() {
	pool.mutex.Lock()
	iterators := pool.idle
	pool.idle = nil
	pool.clearCount++
	pool.mutex.Unlock()
	for _, iterator := range iterators {
		// Close repeats the last read error, and an idle iterator has none.
		_ = iterator.Close()
	}
}

func (pool *iteratorPool) close() {
	pool.mutex.Lock()
	pool.isClosed = true
	pool.mutex.Unlock()
	pool.clear()
}
