package kv

import (
	"bytes"
	"slices"
	"sort"
)

// Range is the key range [Start, End). An empty End means no upper bound.
type Range struct{ Start, End []byte }

// Contains reports whether key is in r.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && (len(r.End) == 0 || bytes.Compare(key, r.End) < 0)
}

// Intersect returns the keys of both ranges, and false if there is none.
func (r Range) Intersect(other Range) (Range, bool) {
	if bytes.Compare(other.Start, r.Start) > 0 {
		r.Start = other.Start
	}
	if len(other.End) > 0 && (len(r.End) == 0 || bytes.Compare(other.End, r.End) < 0) {
		r.End = other.End
	}
	return r, r.Contains(r.Start)
}

// GetSuccessor returns the lowest key above key, in new memory.
func GetSuccessor(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// PrefixRange returns the range of all keys that start with prefix.
func PrefixRange(prefix []byte) Range {
	for length := len(prefix); length > 0; length-- {
		if prefix[length-1] != 0xff {
			end := bytes.Clone(prefix[:length])
			end[length-1]++
			return Range{Start: prefix, End: end}
		}
	}
	return Range{Start: prefix}
}

// RangeSet is a union of disjoint ranges in ascending order.
type RangeSet []Range

// MergeRanges returns the union of ranges, whose memory it reuses.
func MergeRanges(ranges []Range) RangeSet {
	slices.SortFunc(ranges, func(left, right Range) int { return bytes.Compare(left.Start, right.Start) })
	set := ranges[:0]
	for _, next := range ranges {
		if last := len(set) - 1; last < 0 || !set[last].Contains(next.Start) {
			set = append(set, next)
		} else if len(set[last].End) > 0 && next.Contains(set[last].End) {
			set[last].End = next.End
		}
	}
	return set
}

// Contains reports whether key is in one of the ranges, in logarithmic time.
func (set RangeSet) Contains(key []byte) bool {
	count := sort.Search(len(set), func(index int) bool { return bytes.Compare(set[index].Start, key) > 0 })
	return count > 0 && set[count-1].Contains(key)
}
