package storage

import (
	"bytes"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// version is one mutation in the chain of a key. The chain is in arrival order,
// newest first, which differs from timestamp order only within a run of Adds.
type version struct {
	timestamp kv.Timestamp
	// maxTimestamp is the highest timestamp of this and all earlier arrivals.
	maxTimestamp kv.Timestamp
	location     location
	previous     uint64
	// total is the value after this and all earlier arrivals. An Add has it once
	// the start of its run is known, which makes reading a hot counter O(1).
	total    int64
	hasTotal bool
	kind     kv.MutationKind
}

// isSelfContained reports whether the value after v is known without the base.
func (v *version) isSelfContained() bool { return v.kind != kv.Add || v.hasTotal }

// versionIndex finds the versions of a key in the delta.
type versionIndex struct {
	delta *delta
	// end is where the commits start that are not indexed yet.
	end location
	// Element i of versions has the reference newest.floor+i.
	versions chunkedQueue[version]
	newest   *hashIndex
}

// newVersionIndex indexes the commits of d that are above after.
func newVersionIndex(d *delta, after kv.Timestamp) *versionIndex {
	index := &versionIndex{delta: d, end: newLocation(d.firstSegmentNumber, 0)}
	index.newest = newHashIndex(len(d.commits), func(reference uint64, key []byte) bool {
		return bytes.Equal(index.getMutation(index.getVersion(reference)).Key, key)
	})
	index.addNewCommits(after)
	return index
}

// getVersion returns nil if reference is empty or has been trimmed.
func (index *versionIndex) getVersion(reference uint64) *version {
	if reference < index.newest.floor {
		return nil
	}
	return index.versions.getElement(int(reference - index.newest.floor))
}

// findNewest returns the version of key that arrived last, or nil.
func (index *versionIndex) findNewest(key []byte) *version {
	reference, ok := index.newest.get(key)
	if !ok {
		return nil
	}
	return index.getVersion(reference)
}

func (index *versionIndex) getMutation(v *version) kv.Mutation {
	mutation, _, _ := kv.Mutations(index.delta.bytesAt(v.location)).Cut()
	return mutation
}

// getInteger returns the value after the self-contained version v.
func (index *versionIndex) getInteger(v *version) int64 {
	switch v.kind {
	case kv.Add:
		return v.total
	case kv.Put:
		return IntegerOrZero(index.getMutation(v).Payload)
	default:
		return 0
	}
}

// findAnchor returns the newest self-contained version that, like all before it,
// is at or below at. It returns nil if the value at that timestamp needs the base.
func (index *versionIndex) findAnchor(newest *version, at kv.Timestamp) *version {
	for v := newest; v != nil; v = index.getVersion(v.previous) {
		if v.maxTimestamp <= at {
			if v.isSelfContained() {
				return v
			}
			return nil
		}
	}
	return nil
}

// getState returns the row after the self-contained version v.
func (index *versionIndex) getState(v *version) rowState {
	switch v.kind {
	case kv.Add:
		return rowState{exists: true, isSum: true, sum: v.total, version: v.maxTimestamp}
	case kv.Put:
		return rowState{exists: true, value: index.getMutation(v).Payload, version: v.timestamp}
	default:
		return rowState{}
	}
}

// foldAdds applies to state the Adds in (after, upTo] from newest back to, and
// excluding, stop.
func (index *versionIndex) foldAdds(state rowState, newest, stop *version, after, upTo kv.Timestamp) rowState {
	for v := newest; v != stop; v = index.getVersion(v.previous) {
		if v.kind == kv.Add && v.timestamp > after && v.timestamp <= upTo {
			state.add(index.getMutation(v).Operand().Amount, v.timestamp)
		}
	}
	return state
}

// setTotals makes a chain of Adds self-contained, given the value after newest.
func (index *versionIndex) setTotals(newest *version, total int64) {
	for v := newest; v != nil; v = index.getVersion(v.previous) {
		v.total, v.hasTotal = total, true
		total -= index.getMutation(v).Operand().Amount
	}
}

// trim drops the versions in segments that the delta has dropped.
func (index *versionIndex) trim() {
	count := sort.Search(index.versions.length, func(position int) bool {
		return index.versions.getElement(position).location.getSegmentNumber() >= index.delta.firstSegmentNumber
	})
	index.versions.dropPrefix(count)
	index.newest.floor += uint64(count)
	index.end = max(index.end, newLocation(index.delta.firstSegmentNumber, 0))
}
