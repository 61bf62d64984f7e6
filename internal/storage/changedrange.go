package storage

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// maxWalkedBytes of commits take about as long to decode as a segment's runs take to search.
	maxWalkedBytes = 8 << 10
	// sortCostFactor is about how much longer commits take to sort than to decode.
	sortCostFactor = 4
)

// FindChangedKey returns a key in ranges that has a version above since. Unless ranges is empty,
// since must be at or above the checkpoint timestamp. It searches the runs that scans have sorted,
// and decodes only the other commits.
func (s *Store) FindChangedKey(ranges kv.RangeSet, since kv.Timestamp) (key []byte, found bool) {
	if len(ranges) == 0 {
		return nil, false
	}
	if !s.delta.prepareRunSearch(since) {
		for commit := range s.Commits(since, kv.MaxTimestamp) {
			if key, found = findMutatedKey(commit, ranges); found {
				break
			}
		}
		return key, found
	}
	for _, candidate := range s.delta.segments {
		if key, found = candidate.findChangedKey(ranges, since); found {
			break
		}
	}
	return key, found
}

// prepareRunSearch returns true if the segments with commits above since have fewer unsorted bytes than those
// commits. It sorts a segment once decoding has cost as much, as in a burst of validations without a scan.
func (d *delta) prepareRunSearch(since kv.Timestamp) bool {
	commitBytes := d.byteCount / max(len(d.commits), 1) * (len(d.commits) - d.countCommitsUpTo(since))
	if commitBytes <= maxWalkedBytes {
		return false
	}
	unsortedBytes := 0
	for _, candidate := range d.segments {
		if candidate.maxTimestamp <= since {
			continue
		}
		if byteCount := candidate.countUnsortedBytes(); byteCount > maxWalkedBytes && d.walkedBytes >= sortCostFactor*byteCount {
			candidate.keyOrder.trySort(candidate.data)
			d.walkedBytes = 0
		}
		unsortedBytes += candidate.countUnsortedBytes()
	}
	d.walkedBytes += min(unsortedBytes, commitBytes)
	return unsortedBytes < commitBytes
}

func (s segment) countUnsortedBytes() int { return len(s.data) - int(s.keyOrder.coveredBytes.Load()) }

func (s segment) findChangedKey(ranges kv.RangeSet, since kv.Timestamp) ([]byte, bool) {
	if s.maxTimestamp <= since {
		return nil, false
	}
	sortedBytes := 0
	for _, run := range s.keyOrder.getCachedRuns() {
		if key, found := run.findChangedKey(ranges, since); found {
			return key, true
		}
		sortedBytes = len(run.data)
	}
	for commit := range readCommits(s.data, sortedBytes) {
		if key, found := findMutatedKey(commit, ranges); found && commit.Timestamp > since {
			return key, true
		}
	}
	return nil, false
}

func (run *sortedRun) findChangedKey(ranges kv.RangeSet, since kv.Timestamp) ([]byte, bool) {
	for _, keys := range ranges {
		for index, end := run.findRange(keys); index < end; index++ {
			for _, entry := range slices.Backward(run.getEntries(index)) {
				if entry.timestamp > since {
					return run.getKey(index), true
				}
			}
		}
	}
	return nil, false
}

func findMutatedKey(commit kv.Commit, ranges kv.RangeSet) ([]byte, bool) {
	for mutation := range commit.Mutations.All() {
		if ranges.Contains(mutation.Key) {
			return mutation.Key, true
		}
	}
	return nil, false
}
