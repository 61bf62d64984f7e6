package storage

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Deleted keys stay in the delta until a checkpoint, and in the tables until a merge. So a scan that has passed
// many between two rows records that gap, and later scans in either direction skip it. See journal/deleted-rows.md.
const (
	minGapDeletionCount = 64
	// maxGapCacheBytes holds about 2,000 gaps with short keys.
	maxGapCacheBytes = 256 << 10
	gapOverheadBytes = 64
	// maxGapCheckBytes bounds the commits that a scan decodes to reuse gaps.
	maxGapCheckBytes = 4 << 20
	// A scan can use maxEdgeGapCount gaps at each end of its range.
	maxEdgeGapCount = 8
)

// DeletionCountingView is a View whose scans have to pass deleted keys.
type DeletionCountingView interface {
	// ScanCountingDeletions is Scan or ScanReverse, and increments deletionCount as it passes each deleted key.
	ScanCountingDeletions(r kv.Range, direction kv.Direction, deletionCount *int, visit func(row kv.Row) bool) error
}

// gap is a range in which a scan has found no row.
type gap struct {
	keys kv.Range
	// The scan has read every commit before prefixEnd. So two scans agree on each key that no commit mutates from
	// the lower prefixEnd on, whichever timestamp is higher and in whatever order the commits have arrived.
	prefixEnd location
}

func (g gap) measureBytes() int { return len(g.keys.Start) + len(g.keys.End) + gapOverheadBytes }

// gapCache holds disjoint gaps in key order. It is safe for concurrent use.
type gapCache struct {
	mutex     sync.Mutex
	gaps      []gap
	byteCount int
}

// findOverlapping returns the gaps that overlap r as gaps[first:end]. It requires mutex.
func (cache *gapCache) findOverlapping(r kv.Range) (first, end int) {
	gaps := cache.gaps
	first = sort.Search(len(gaps), func(index int) bool {
		return len(gaps[index].keys.End) == 0 || bytes.Compare(gaps[index].keys.End, r.Start) > 0
	})
	return first, first + sort.Search(len(gaps)-first, func(index int) bool {
		return len(r.End) > 0 && bytes.Compare(gaps[first+index].keys.Start, r.End) >= 0
	})
}

// listGaps returns the first and the last gaps that overlap r.
func (cache *gapCache) listGaps(r kv.Range) []gap {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	first, end := cache.findOverlapping(r)
	if end-first > 2*maxEdgeGapCount {
		return slices.Concat(cache.gaps[first:first+maxEdgeGapCount], cache.gaps[end-maxEdgeGapCount:end])
	}
	return slices.Clone(cache.gaps[first:end])
}

// addGap replaces the gaps that added overlaps. With isRefresh, it keeps one that has all of added and more.
func (cache *gapCache) addGap(added gap, isRefresh bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	first, end := cache.findOverlapping(added.keys)
	if isRefresh && end-first == 1 {
		known := cache.gaps[first].keys
		if shared, _ := known.Intersect(added.keys); isSameRange(shared, added.keys) && !isSameRange(shared, known) {
			return
		}
	}
	for _, replaced := range cache.gaps[first:end] {
		cache.byteCount -= replaced.measureBytes()
	}
	cache.gaps, cache.byteCount = slices.Replace(cache.gaps, first, end, added), cache.byteCount+added.measureBytes()
	for cache.byteCount > maxGapCacheBytes {
		oldest := slices.MinFunc(cache.gaps, func(left, right gap) int { return cmp.Compare(left.prefixEnd, right.prefixEnd) })
		index, _ := cache.findOverlapping(oldest.keys)
		cache.gaps, cache.byteCount = slices.Delete(cache.gaps, index, index+1), cache.byteCount-oldest.measureBytes()
	}
}

func isSameRange(left, right kv.Range) bool {
	return bytes.Equal(left.Start, right.Start) && bytes.Equal(left.End, right.End)
}

// gapSearch is one scan's use of a gapCache.
type gapSearch struct {
	cache     *gapCache
	prefixEnd location
	// known are the gaps of earlier scans, in key order.
	known []knownGap
}

// knownGap is a gap with the encoded commits that only one of the two scans may read.
type knownGap struct {
	keys      kv.Range
	uncertain [][]byte
}

func (s *Store) newGapSearch(r kv.Range, at kv.Timestamp) gapSearch {
	search := gapSearch{cache: s.gaps, prefixEnd: s.delta.findPrefixEnd(at)}
	for _, known := range s.gaps.listGaps(r) {
		if uncertain, ok := s.delta.listDataFrom(min(search.prefixEnd, known.prefixEnd), maxGapCheckBytes); ok {
			search.known = append(search.known, knownGap{known.keys, uncertain})
		}
	}
	return search
}

// findPrefixEnd returns the location of the first commit above timestamp, or else the end of the delta.
func (d *delta) findPrefixEnd(timestamp kv.Timestamp) location {
	end := newLocation(d.firstSegmentNumber, 0)
	if last := len(d.segments) - 1; last >= 0 {
		end = newLocation(d.firstSegmentNumber+last, len(d.segments[last].data))
	}
	for index := len(d.commits) - 1; index >= 0 && d.commits[index].timestamp > timestamp; index-- {
		end = min(end, d.commits[index].location)
	}
	return end
}

// listDataFrom returns false if a checkpoint has freed start, or more than byteLimit bytes follow it.
func (d *delta) listDataFrom(start location, byteLimit int) (parts [][]byte, ok bool) {
	first, offset := start.getSegmentNumber()-d.firstSegmentNumber, start.getOffset()
	if first < 0 {
		return nil, false
	}
	for _, following := range d.segments[first:] {
		parts, byteLimit, offset = append(parts, following.data[offset:]), byteLimit-len(following.data[offset:]), 0
		if byteLimit < 0 {
			return nil, false
		}
	}
	return parts, true
}

// findEmptyPart returns the keys of g in r that a scan in direction reaches before any that an uncertain commit mutates.
// It returns false if there is none, or if it would decode more than budgetBytes, which it reduces.
func (g knownGap) findEmptyPart(r kv.Range, direction kv.Direction, budgetBytes *int) (kv.Range, bool) {
	empty, hasKeys := g.keys.Intersect(r)
	for _, data := range g.uncertain {
		if *budgetBytes -= len(data); !hasKeys || *budgetBytes < 0 {
			return empty, false
		}
		for commit := range readCommits(data, 0) {
			for mutation := range commit.Mutations.All() {
				switch {
				case !empty.Contains(mutation.Key):
				case direction == kv.Descending:
					empty.Start = kv.GetSuccessor(mutation.Key)
				case bytes.Equal(mutation.Key, empty.Start):
					// As an End, the empty key would mean no bound.
					return empty, false
				default:
					empty.End = mutation.Key
				}
			}
		}
	}
	return empty, hasKeys && empty.Contains(empty.Start)
}

// gapRecorder finds the gaps between the rows of one scan.
type gapRecorder struct {
	search    *gapSearch
	direction kv.Direction
	// keys is the range of the scan, and previousKey that of the last row, if hasRow is set.
	keys        kv.Range
	previousKey []byte
	hasRow      bool
	// deletionCount and hasSkipped describe the keys since the last row.
	deletionCount int
	hasSkipped    bool
}

// finishGap records the keys between the last row and the next one, or the end of the scan without hasNext.
func (recorder *gapRecorder) finishGap(nextKey []byte, hasNext bool) {
	lowKey, hasLow, highKey, hasHigh := recorder.previousKey, recorder.hasRow, nextKey, hasNext
	if recorder.direction == kv.Descending {
		lowKey, hasLow, highKey, hasHigh = highKey, hasHigh, lowKey, hasLow
	}
	isCostly := recorder.deletionCount >= minGapDeletionCount
	if empty := recorder.keys; (isCostly || recorder.hasSkipped) && (!hasHigh || len(highKey) > 0) {
		if hasLow {
			empty.Start = kv.GetSuccessor(lowKey)
		}
		if hasHigh {
			empty.End = bytes.Clone(highKey)
		}
		if empty.Contains(empty.Start) {
			recorder.search.cache.addGap(gap{empty, recorder.search.prefixEnd}, !isCostly)
		}
	}
	recorder.previousKey, recorder.hasRow = append(recorder.previousKey[:0], nextKey...), true
	recorder.deletionCount, recorder.hasSkipped = 0, false
}

// visitRows is Snapshot.visitRowsInDirection for the only scan of snapshot. It skips the known gaps, and records new ones.
func (search *gapSearch) visitRows(snapshot *Snapshot, r kv.Range, direction kv.Direction, visit func(row kv.Row) bool) error {
	recorder, isStopped := &gapRecorder{search: search, direction: direction, keys: r}, false
	snapshot.deletionCount = &recorder.deletionCount
	visitRow := func(row kv.Row) bool {
		recorder.finishGap(row.Key, true)
		isStopped = !visit(row)
		return !isStopped
	}
	if direction == kv.Descending {
		slices.Reverse(search.known)
	}
	budgetBytes, hasUnread := maxGapCheckBytes, true
	for index := 0; hasUnread; index++ {
		// The rows before a gap may suffice, which saves its check.
		part, hasPart := r, true
		if hasUnread = index < len(search.known); hasUnread {
			part, hasPart = getKeysBefore(r, search.known[index].keys, direction)
		}
		if hasPart {
			if err := snapshot.visitRowsInDirection(part, direction, visitRow); err != nil || isStopped {
				return err
			}
			r, hasUnread = getKeysBefore(r, part, !direction)
		}
		if hasUnread {
			if empty, ok := search.known[index].findEmptyPart(r, direction, &budgetBytes); ok {
				r, hasUnread = getKeysBefore(r, empty, !direction)
				recorder.hasSkipped = true
			}
		}
	}
	recorder.finishGap(nil, false)
	return nil
}

// getKeysBefore returns the keys of r that a scan in direction reaches before other, and false if there is none.
func getKeysBefore(r, other kv.Range, direction kv.Direction) (kv.Range, bool) {
	if direction == kv.Descending {
		before, hasKeys := r.Intersect(kv.Range{Start: other.End})
		return before, hasKeys && len(other.End) > 0
	}
	before, hasKeys := r.Intersect(kv.Range{End: other.Start})
	return before, hasKeys && len(other.Start) > 0
}
