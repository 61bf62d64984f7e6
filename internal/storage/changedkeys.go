package storage

import (
	"bytes"
	"container/heap"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// lookaheadKeyCount is the number of keys whose rows a changedKeys prefetches together.
const lookaheadKeyCount = 64

// changedKeys iterates in order over a superset of the keys of a snapshot that
// changed after since. It merges the base's key lists and the delta.
type changedKeys struct {
	since kv.Timestamp
	lists keyListHeap
	// position is a lower bound of every key that has not been skipped.
	position []byte
	// upcoming is the next keys.
	upcoming [][]byte
	// prefetch, if not nil, is called with each refill of upcoming.
	prefetch func(keys [][]byte)
}

func (snapshot *Snapshot) openChangedKeys(since kv.Timestamp) (*changedKeys, error) {
	lists := []KeyList{deltaKeyList{snapshot.delta.newCursor(kv.Range{})}}
	if since < snapshot.view.timestamp {
		baseLists, err := snapshot.view.OpenKeyLists(since)
		if err != nil {
			return nil, err
		}
		lists = append(lists, baseLists...)
	}
	keys := &changedKeys{since: since}
	for _, list := range lists {
		key, ok, err := list.Next()
		if err != nil {
			return nil, err
		}
		if ok {
			keys.lists = append(keys.lists, keyListHead{key, list})
		}
	}
	heap.Init(&keys.lists)
	return keys, nil
}

// seek returns the first key at or above start, which must be at or above
// position. The key is valid until the next call.
func (keys *changedKeys) seek(start []byte) (key []byte, ok bool, err error) {
	keys.position = append(keys.position[:0], start...)
	for len(keys.upcoming) > 0 && bytes.Compare(keys.upcoming[0], start) < 0 {
		keys.upcoming = keys.upcoming[1:]
	}
	if len(keys.upcoming) == 0 {
		if err := keys.refillUpcoming(); err != nil || len(keys.upcoming) == 0 {
			return nil, false, err
		}
	}
	return keys.upcoming[0], true, nil
}

func (keys *changedKeys) refillUpcoming() error {
	keys.upcoming = make([][]byte, 0, lookaheadKeyCount)
	for start := keys.position; len(keys.upcoming) < lookaheadKeyCount; {
		key, ok, err := keys.seekLists(start)
		if err != nil {
			return err
		}
		if !ok {
			break
		}
		start = kv.GetSuccessor(key)
		keys.upcoming = append(keys.upcoming, start[:len(key):len(key)])
	}
	if keys.prefetch != nil {
		keys.prefetch(keys.upcoming)
	}
	return nil
}

func (keys *changedKeys) seekLists(start []byte) (key []byte, ok bool, err error) {
	for len(keys.lists) > 0 {
		head := &keys.lists[0]
		if bytes.Compare(head.key, start) >= 0 {
			return head.key, true, nil
		}
		if head.key, ok, err = head.list.Next(); err != nil {
			return nil, false, err
		}
		if ok {
			heap.Fix(&keys.lists, 0)
		} else {
			heap.Pop(&keys.lists)
		}
	}
	return nil, false, nil
}

type deltaKeyList struct{ cursor *changeCursor }

func (list deltaKeyList) Next() ([]byte, bool, error) {
	change, ok := list.cursor.next()
	return change.Key, ok, nil
}

type keyListHead struct {
	key  []byte
	list KeyList
}

// keyListHeap implements heap.Interface.
type keyListHeap []keyListHead

func (h keyListHeap) Len() int           { return len(h) }
func (h keyListHeap) Less(i, j int) bool { return bytes.Compare(h[i].key, h[j].key) < 0 }
func (h keyListHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *keyListHeap) Push(head any)     { *h = append(*h, head.(keyListHead)) }

func (h *keyListHeap) Pop() any {
	head := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return head
}
