package storage

import (
	"bytes"
	"iter"
	"runtime"
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A new segment is a share of the delta's size, so that an idle replica holds
// little and a busy one has few segments to merge.
const (
	minSegmentBytes     = 4 << 10
	maxSegmentBytes     = 1 << 20
	segmentShareDivisor = 4
)

// location addresses a byte in a sequence of segments. It only increases as data
// is appended, and is not a pointer, so the garbage collector never scans it.
type location uint64

func newLocation(segmentNumber, offset int) location {
	return location(segmentNumber)<<32 | location(offset)
}

func (l location) getSegmentNumber() int { return int(l >> 32) }
func (l location) getOffset() int        { return int(uint32(l)) }

// segment holds encoded commits in arrival order. Appended bytes never change.
type segment struct {
	data         []byte
	minTimestamp kv.Timestamp
	maxTimestamp kv.Timestamp
	keyOrder     *keyOrder
}

func (s segment) measureBytes() int { return cap(s.data) + int(s.keyOrder.byteCount.Load()) }

// commitReference places a commit in the commit order.
type commitReference struct {
	timestamp kv.Timestamp
	location  location
}

// delta holds the commits that are not yet in the base. Its oldest segments may
// also hold commits that are.
type delta struct {
	segments           []segment
	firstSegmentNumber int
	// commits is sorted by (timestamp, ID).
	commits   []commitReference
	byteCount int
	// walkedBytes is what FindChangedKey has decoded since it last sorted a segment.
	walkedBytes int
}

// append copies commit.
func (d *delta) append(commit kv.Commit) {
	tail := d.reserve(commit.MaxEncodedBytes())
	tailNumber, start := d.firstSegmentNumber+len(d.segments)-1, len(tail.data)
	tail.data = kv.AppendCommit(tail.data, commit)
	tail.minTimestamp = min(tail.minTimestamp, commit.Timestamp)
	tail.maxTimestamp = max(tail.maxTimestamp, commit.Timestamp)
	d.byteCount += len(tail.data) - start

	index := d.findInsertionIndex(commit.Timestamp, commit.ID)
	d.commits = append(d.commits, commitReference{})
	if index < len(d.commits)-1 {
		copy(d.commits[index+1:], d.commits[index:])
	}
	d.commits[index] = commitReference{commit.Timestamp, newLocation(tailNumber, start)}
}

// reserve returns the last segment, with room for byteCount more bytes.
func (d *delta) reserve(byteCount int) *segment {
	if len(d.segments) > 0 {
		if tail := &d.segments[len(d.segments)-1]; cap(tail.data)-len(tail.data) >= byteCount {
			return tail
		}
	}
	capacity := max(byteCount, min(max(d.byteCount/segmentShareDivisor, minSegmentBytes), maxSegmentBytes))
	d.segments = append(d.segments, segment{data: make([]byte, 0, capacity), minTimestamp: kv.MaxTimestamp, keyOrder: new(keyOrder)})
	return &d.segments[len(d.segments)-1]
}

// findInsertionIndex searches from the end, where almost every commit belongs.
func (d *delta) findInsertionIndex(timestamp kv.Timestamp, id kv.TxnID) int {
	low, high := 0, len(d.commits)
	if high == 0 || d.commits[high-1].timestamp < timestamp {
		return high
	}
	for step := 1; step <= high; step *= 2 {
		if !d.isAfter(high-step, timestamp, id) {
			low = high - step + 1
			break
		}
		high -= step
	}
	return low + sort.Search(high-low, func(index int) bool { return d.isAfter(low+index, timestamp, id) })
}

// isAfter reports whether the commit at index follows (timestamp, id) in the commit order.
func (d *delta) isAfter(index int, timestamp kv.Timestamp, id kv.TxnID) bool {
	reference := d.commits[index]
	if reference.timestamp != timestamp {
		return reference.timestamp > timestamp
	}
	other, _, _ := kv.CutCommit(d.bytesAt(reference.location))
	return other.ID.Compare(id) > 0
}

func (d *delta) bytesAt(l location) []byte {
	return d.segments[l.getSegmentNumber()-d.firstSegmentNumber].data[l.getOffset():]
}

// countCommitsUpTo returns the number of commits at or below timestamp.
func (d *delta) countCommitsUpTo(timestamp kv.Timestamp) int {
	return sort.Search(len(d.commits), func(index int) bool { return d.commits[index].timestamp > timestamp })
}

func (d *delta) listCommitsBetween(after, upTo kv.Timestamp) iter.Seq[kv.Commit] {
	return func(yield func(kv.Commit) bool) {
		for _, reference := range d.commits[d.countCommitsUpTo(after):] {
			if reference.timestamp > upTo {
				return
			}
			if commit, _, _ := kv.CutCommit(d.bytesAt(reference.location)); !yield(commit) {
				return
			}
		}
	}
}

// trim drops the commits at or below timestamp, and the oldest segments that
// hold no others.
func (d *delta) trim(timestamp kv.Timestamp) {
	d.commits = dropPrefix(d.commits, d.countCommitsUpTo(timestamp))
	count := 0
	for ; count < len(d.segments) && d.segments[count].maxTimestamp <= timestamp; count++ {
		d.byteCount -= len(d.segments[count].data)
	}
	d.segments = slices.Delete(d.segments, 0, count)
	d.firstSegmentNumber += count
}

// truncate drops the commits above timestamp. Jobs may be reading the segments, so
// those from the first with such a commit on are replaced by copies of their other commits.
func (d *delta) truncate(timestamp kv.Timestamp) {
	keptCount := slices.IndexFunc(d.segments, func(s segment) bool { return s.maxTimestamp > timestamp })
	if keptCount < 0 {
		return
	}
	var copied []kv.Commit
	d.commits = slices.DeleteFunc(d.commits[:d.countCommitsUpTo(timestamp)], func(reference commitReference) bool {
		isReplaced := reference.location.getSegmentNumber() >= d.firstSegmentNumber+keptCount
		if isReplaced {
			commit, _, _ := kv.CutCommit(d.bytesAt(reference.location))
			copied = append(copied, commit)
		}
		return isReplaced
	})
	for _, replaced := range d.segments[keptCount:] {
		d.byteCount -= len(replaced.data)
	}
	d.segments = slices.Delete(d.segments, keptCount, len(d.segments))
	if keptCount > 0 {
		// A job that shares this segment's sorted runs would see a copy as well as its original.
		last := &d.segments[keptCount-1]
		last.data = slices.Clip(last.data)
	}
	for _, commit := range copied {
		d.append(commit)
	}
}

// dropPrefix removes the first count elements. It keeps the capacity for the next
// checkpoint interval, unless the last interval used little of it.
func dropPrefix[Element any](elements []Element, count int) []Element {
	if len(elements) < cap(elements)/4 {
		return append([]Element(nil), elements[count:]...)
	}
	return elements[:copy(elements, elements[count:])]
}

// readCommits iterates over the commits in data[start:] and the offsets of their ends.
func readCommits(data []byte, start int) iter.Seq2[kv.Commit, int] {
	return func(yield func(kv.Commit, int) bool) {
		// Decoding is a chain of dependent reads, each of which would wait for memory.
		// A sequential search brings the data into the CPU cache much faster.
		runtime.KeepAlive(bytes.Count(data[start:], []byte{0}))
		for rest := data[start:]; len(rest) > 0; {
			var commit kv.Commit
			if commit, rest, _ = kv.CutCommit(rest); !yield(commit, len(data)-len(rest)) {
				return
			}
		}
	}
}
