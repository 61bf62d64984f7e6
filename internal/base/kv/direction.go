package kv

import "bytes"

// Direction is the key order of a scan. It converts from and to the `reverse` fields of requests.
type Direction bool

const (
	// Ascending starts at the lowest key.
	Ascending Direction = false
	// Descending starts at the highest key.
	Descending Direction = true
)

// Compare returns a negative number if a scan reaches left before right, zero if they are equal, and otherwise a positive one.
func (direction Direction) Compare(left, right []byte) int {
	if direction == Descending {
		left, right = right, left
	}
	return bytes.Compare(left, right)
}

// StartAt returns the part of r that a scan has yet to read when its next key is key.
func (direction Direction) StartAt(r Range, key []byte) Range {
	if direction == Descending {
		return Range{Start: r.Start, End: GetSuccessor(key)}
	}
	return Range{Start: key, End: r.End}
}

// GetBoundAfter returns the range bound between key and the keys that a scan reaches later, in new memory.
func (direction Direction) GetBoundAfter(key []byte) []byte {
	if direction == Descending {
		return bytes.Clone(key)
	}
	return GetSuccessor(key)
}

// SplitRange returns the parts of r that a scan reads before and after bound, which must not be empty.
func (direction Direction) SplitRange(r Range, bound []byte) (before, after Range) {
	lower, upper := Range{Start: r.Start, End: bound}, Range{Start: bound, End: r.End}
	if direction == Descending {
		return upper, lower
	}
	return lower, upper
}
