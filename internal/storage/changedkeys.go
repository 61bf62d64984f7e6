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
	since, upTo kv.Timestamp
	lists       keyListHeap
	// position is a lower bound of every key that has not been skipped.
	position []byte
	// upcoming is the next keys, and maxVersions has the highest KeyList.GetMaxVersion of each.
	upcoming    [][]byte
	maxVersions []VersionBound
	// prefetch, if not nil, is called with each refill of upcoming.
	prefetch func(keys [][]byte)
}

func (snapshot *Snapshot) openChangedKeys(since kv.Timestamp) (*changedKeys, error) {
	lists := []KeyList{&deltaKeyList{cursor: snapshot.delta.newCursor(kv.Range{})}}
	if since < snapshot.view.timestamp {
		baseLists, err := snapshot.view.OpenKeyLists(since)
		if err != nil {
			return nil, err
		}
		lists = append(lists, baseLists...)
	}
	keys := &changedKeys{since: since, upTo: snapshot.Timestamp()}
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
		keys.upcoming, keys.maxVersions = keys.upcoming[1:], keys.maxVersions[1:]
	}
	if len(keys.upcoming) == 0 {
		if err := keys.refillUpcoming(); err != nil || len(keys.upcoming) == 0 {
			return nil, false, err
		}
	}
	return keys.upcoming[0], true, nil
}

// getMaxVersion bounds the version of the last change to the key that seek has returned.
func (keys *changedKeys) getMaxVersion() VersionBound {
	// The lists of an abandoned history can have timestamps above the refill that has undone it.
	if keys.maxVersions[0].Version > keys.upTo {
		return VersionBound{Version: keys.upTo}
	}
	return keys.maxVersions[0]
}

func (keys *changedKeys) refillUpcoming() error {
	keys.upcoming, keys.maxVersions = make([][]byte, 0, lookaheadKeyCount), make([]VersionBound, 0, lookaheadKeyCount)
	if _, err := keys.skipListedKeys(keys.position); err != nil {
		return err
	}
	for len(keys.lists) > 0 && len(keys.upcoming) < lookaheadKeyCount {
		length, successor := len(keys.lists[0].key), kv.GetSuccessor(keys.lists[0].key)
		maxVersion, err := keys.skipListedKeys(successor)
		if err != nil {
			return err
		}
		keys.upcoming, keys.maxVersions = append(keys.upcoming, successor[:length:length]), append(keys.maxVersions, maxVersion)
	}
	if keys.prefetch != nil {
		keys.prefetch(keys.upcoming)
	}
	return nil
}

// skipListedKeys advances all lists to end, and returns the highest KeyList.GetMaxVersion of the keys below it.
func (keys *changedKeys) skipListedKeys(end []byte) (maxVersion VersionBound, err error) {
	for len(keys.lists) > 0 && bytes.Compare(keys.lists[0].key, end) < 0 {
		head, ok := &keys.lists[0], false
		if bound := head.list.GetMaxVersion(); bound.Version > maxVersion.Version {
			maxVersion = bound
		}
		if head.key, ok, err = head.list.Next(); err != nil {
			return VersionBound{}, err
		}
		if ok {
			heap.Fix(&keys.lists, 0)
		} else {
			heap.Pop(&keys.lists)
		}
	}
	return maxVersion, nil
}

type deltaKeyList struct {
	cursor  *changeCursor
	version kv.Timestamp
}

func (list *deltaKeyList) Next() ([]byte, bool, error) {
	change, ok := list.cursor.next()
	list.version = change.Version
	return change.Key, ok, nil
}

func (list *deltaKeyList) GetMaxVersion() VersionBound {
	return VersionBound{Version: list.version, IsExact: true}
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
