package catalog

import (
	"bytes"
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// PrefixSet has prefixes in ascending order, none of which starts with another. It covers no system key.
type PrefixSet [][]byte

// Covers reports whether key starts with one of the prefixes.
func (set PrefixSet) Covers(key []byte) bool {
	count := sort.Search(len(set), func(index int) bool { return bytes.Compare(set[index], key) > 0 })
	return count > 0 && bytes.HasPrefix(key, set[count-1]) && !kv.IsSystemKey(key)
}

// Intersect returns the parts of keyRange that the prefixes cover.
func (set PrefixSet) Intersect(keyRange kv.Range) (parts kv.RangeSet) {
	for _, prefix := range set {
		part := GetPrefixRange(prefix)
		if bytes.Compare(keyRange.Start, part.Start) > 0 {
			part.Start = keyRange.Start
		}
		if len(keyRange.End) > 0 && bytes.Compare(keyRange.End, part.End) < 0 {
			part.End = keyRange.End
		}
		if bytes.Compare(part.Start, part.End) < 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

// OverlapsPrepare reports whether prepare reads, checks or writes a key that the prefixes cover.
func (set PrefixSet) OverlapsPrepare(prepare *wire.Prepare) bool {
	if len(set) == 0 {
		return false
	}
	for mutation := range kv.Mutations(prepare.Mutations).All() {
		if set.Covers(mutation.Key) {
			return true
		}
	}
	for _, condition := range prepare.Conditions {
		if set.Covers(condition.Key) {
			return true
		}
	}
	for _, keyRange := range prepare.ReadRanges {
		if len(set.Intersect(kv.Range{Start: keyRange.Start, End: keyRange.End})) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(prepare.ReadKeys, set.Covers) || slices.ContainsFunc(prepare.CheckedKeys, set.Covers)
}

// GetPrefixRange returns the keys that a declaration for prefix applies to. The range has an end.
func GetPrefixRange(prefix []byte) kv.Range {
	keyRange := kv.PrefixRange(prefix)
	if len(keyRange.End) == 0 {
		keyRange.End = []byte(kv.SystemKeyPrefix)
	}
	return keyRange
}
