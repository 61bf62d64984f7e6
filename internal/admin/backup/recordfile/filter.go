package recordfile

import (
	"bytes"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Filter is a set of keys.
type Filter interface {
	Contains(key []byte) bool
	// Overlaps reports whether the set has a key within bounds.
	Overlaps(bounds Bounds) bool
}

// KeyRange is the Filter of a range. The zero value has all keys.
type KeyRange kv.Range

func (r KeyRange) Contains(key []byte) bool { return kv.Range(r).Contains(key) }

func (r KeyRange) Overlaps(bounds Bounds) bool {
	return bytes.Compare(bounds.LastKey, r.Start) >= 0 && (len(r.End) == 0 || bytes.Compare(bounds.FirstKey, r.End) < 0)
}

// KeyList is the Filter of keys in ascending order.
type KeyList [][]byte

// Find returns the index of the first key at or above key, and whether it equals key.
func (list KeyList) Find(key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(list, key, bytes.Compare)
}

func (list KeyList) Contains(key []byte) bool {
	_, found := list.Find(key)
	return found
}

func (list KeyList) Overlaps(bounds Bounds) bool {
	index, _ := list.Find(bounds.FirstKey)
	return index < len(list) && bytes.Compare(list[index], bounds.LastKey) <= 0
}
