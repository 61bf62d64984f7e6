package storage

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// The deleted keys of a queue stay in the delta and the tables for minutes, and every scan from its head would pass them
// all. So a scan that has passed many records the gap before its first row, and the next one with that start skips it.
const (
	minGapDeletionCount = 64
	maxGapCount         = 32
	// maxGapCheckBytes bounds the commits that a scan decodes to reuse a gap.
	maxGapCheckBytes = 4 << 20
)

// DeletionCountingView is a View whose scans have to pass deleted keys.
type DeletionCountingView interface {
	// ScanCountingDeletions is Scan, and adds the deleted keys that it has passed to deletionCount.
	ScanCountingDeletions(r kv.Range, deletionCount *int, visit func(row kv.Row) bool) error
}

// gap is a range in which a scan has found no row.
type gap struct {
	keys kv.Range
	// The scan has read every commit before prefixEnd. So two scans agree on each key that no commit mutates from
	// the lower prefixEnd on, whichever timestamp is higher and in whatever order the commits have arrived.
	prefixEnd location
}

// gapCache holds gaps with distinct starts, the newest first. It is safe for concurrent use, and may lose an update.
type gapCache struct{ gaps atomic.Pointer[[]gap] }

func (cache *gapCache) listGaps() []gap {
	if gaps := cache.gaps.Load(); gaps != nil {
		return *gaps
	}
	return nil
}

func (cache *gapCache) addGap(added gap) {
	gaps := []gap{added}
	for _, other := range cache.listGaps() {
		if len(gaps) < maxGapCount && !bytes.Equal(other.keys.Start, added.keys.Start) {
			gaps = append(gaps, other)
		}
	}
	cache.gaps.Store(&gaps)
}

// gapSearch is one scan's use of a gapCache.
type gapSearch struct {
	cache     *gapCache
	prefixEnd location
	// known is an earlier scan's gap, or nil. uncertain has the encoded commits that only one of the scans may read.
	known     *gap
	uncertain [][]byte
}

func (s *Store) newGapSearch(start []byte, at kv.Timestamp) gapSearch {
	search, gaps := gapSearch{cache: s.gaps, prefixEnd: s.delta.findPrefixEnd(at)}, s.gaps.listGaps()
	if index := slices.IndexFunc(gaps, func(g gap) bool { return bytes.Equal(g.keys.Start, start) }); index >= 0 {
		if uncertain, ok := s.delta.listDataFrom(min(search.prefixEnd, gaps[index].prefixEnd), maxGapCheckBytes); ok {
			search.known, search.uncertain = &gaps[index], uncertain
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

// skipGap returns the part of r that may have rows, or false if there is none.
func (search *gapSearch) skipGap(r kv.Range) (kv.Range, bool) {
	if search.known == nil {
		return r, true
	}
	empty := search.known.keys
	for _, data := range search.uncertain {
		for commit := range readCommits(data, 0) {
			for mutation := range commit.Mutations.All() {
				if !empty.Contains(mutation.Key) {
					continue
				}
				if bytes.Equal(mutation.Key, empty.Start) {
					// As an End, the empty key would mean no bound.
					return r, true
				}
				empty.End = mutation.Key
			}
		}
	}
	return kv.Range{Start: empty.End, End: r.End}, len(empty.End) > 0
}

// recordGap follows a scan of r whose first row had firstKey, which is nil if it found none.
func (search *gapSearch) recordGap(r kv.Range, firstKey []byte, deletionCount int) {
	isEmpty := !r.Contains(r.Start) || firstKey != nil && bytes.Equal(firstKey, r.Start)
	if isEmpty || search.known == nil && deletionCount < minGapDeletionCount {
		return
	}
	if firstKey != nil {
		r.End = bytes.Clone(firstKey)
	}
	search.cache.addGap(gap{keys: r, prefixEnd: search.prefixEnd})
}

// runAcrossGap is Run for an ascending scan of a Store.
func (scan *Scan) runAcrossGap() (rows []kv.Row, nextKey []byte, err error) {
	deletionCount := 0
	if remaining, mayHaveRows := scan.gaps.skipGap(scan.keyRange); mayHaveRows {
		scan.snapshot.deletionCount = &deletionCount
		if rows, nextKey, err = scan.snapshot.scanRows(remaining, kv.Ascending, scan.rowLimit, scan.sizeLimit, &scan.nextRowBytes); err != nil {
			return nil, nil, err
		}
	}
	firstKey := nextKey
	if len(rows) > 0 {
		firstKey = rows[0].Key
	}
	scan.gaps.recordGap(scan.keyRange, firstKey, deletionCount)
	return rows, nextKey, nil
}
