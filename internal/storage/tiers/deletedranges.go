package tiers

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// A range in which every key is deleted becomes a partition without runs. That writes no table, so it
// needs no free space, and scans no longer pass the deletions. See journal/deleted-rows.md.
const (
	// minDroppedBytes is the size of the deletions that are worth a commit and two partitions.
	minDroppedBytes = 32 << 10
	// maxHintBytes bounds the memory of a list of hints.
	maxHintBytes = 256 << 10
	// With maxSmallPartitionCount, only a range that adds at most one partition is dropped.
	maxSmallPartitionCount = 256
)

func measureKeyBytes(key []byte) int64 { return int64(len(key) + entryOverheadBytes) }

// hintCollector selects hints, which are keys that follow many consecutive deletions and so may lie in a deleted range.
type hintCollector struct {
	keys [][]byte
	// intervalBytes of consecutive deletions give one hint, and pendingBytes have followed the last one.
	intervalBytes, pendingBytes, keyBytes int64
}

func (tree *Tree) newHintCollector() hintCollector {
	return hintCollector{intervalBytes: tree.environment.ScaleSize(minDroppedBytes)}
}

func (c *hintCollector) addChange(change *storage.Change) {
	if change.Kind != kv.Delete {
		c.pendingBytes = 0
	} else if c.pendingBytes += measureKeyBytes(change.Key); c.pendingBytes >= c.intervalBytes {
		c.addHint(change.Key)
	}
}

// addHint keeps every second hint once they have maxHintBytes.
func (c *hintCollector) addHint(key []byte) {
	c.keys, c.pendingBytes = append(c.keys, bytes.Clone(key)), 0
	if c.keyBytes += measureKeyBytes(key); c.keyBytes < maxHintBytes {
		return
	}
	all := c.keys
	c.keys, c.keyBytes, c.intervalBytes = nil, 0, 2*c.intervalBytes
	for pair := range slices.Chunk(all, 2) {
		c.keys, c.keyBytes = append(c.keys, pair[0]), c.keyBytes+measureKeyBytes(pair[0])
	}
}

// hintQueue holds hints until the next compaction step. It is safe for concurrent use, and discards what exceeds its bound.
type hintQueue struct {
	mutex    sync.Mutex
	keys     [][]byte
	keyBytes int64
}

func (queue *hintQueue) addHints(collector *hintCollector) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.keyBytes < maxHintBytes {
		queue.keys, queue.keyBytes = append(queue.keys, collector.keys...), queue.keyBytes+collector.keyBytes
	}
}

// takeHints returns the hints in ascending order.
func (queue *hintQueue) takeHints() [][]byte {
	queue.mutex.Lock()
	keys := queue.keys
	queue.keys, queue.keyBytes = nil, 0
	queue.mutex.Unlock()
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// findLiveKey returns the first key of keys in direction whose net change is no deletion, and the size of the deletions before it.
func (p *partition) findLiveKey(keys kv.Range, direction kv.Direction, poll func() error) (key []byte, isFound bool, deletionBytes int64, err error) {
	var changes merger
	if direction == kv.Descending {
		changes.openReverse(selectRuns(p.runs, keys), keys)
	} else {
		changes.open(selectRuns(p.runs, keys), keys, table.RandomAccess)
	}
	defer changes.close()
	for change := changes.next(); change != nil && err == nil; change = changes.next() {
		if change.Kind != kv.Delete {
			return bytes.Clone(change.Key), true, deletionBytes, nil
		}
		deletionBytes, err = deletionBytes+measureKeyBytes(change.Key), poll()
	}
	return nil, false, deletionBytes, cmp.Or(err, changes.err)
}

// findDeletedRange returns the widest range of p around hint that has no row, and the size of its deletions.
// That size is zero, and the range meaningless, unless the first entry from hint on is a deletion.
func (p *partition) findDeletedRange(hint []byte, poll func() error) (deleted kv.Range, deletionBytes int64, _ error) {
	deleted = p.Range
	next, hasNext, deletionBytes, err := p.findLiveKey(kv.Range{Start: hint, End: p.End}, kv.Ascending, poll)
	if hasNext {
		deleted.End = next
	}
	if err != nil || deletionBytes == 0 || bytes.Equal(hint, p.Start) {
		return deleted, deletionBytes, err
	}
	previous, hasPrevious, earlierBytes, err := p.findLiveKey(kv.Range{Start: p.Start, End: hint}, kv.Descending, poll)
	if hasPrevious {
		deleted.Start = kv.GetSuccessor(previous)
	}
	return deleted, deletionBytes + earlierBytes, err
}

// planDrop returns the Edit that drops the deleted ranges around the ascending hints, or nil if there is none.
func (version *Version) planDrop(hints [][]byte, poll func() error) (*Edit, error) {
	var dropped []partition
	scale, smallPartitionCount := version.tree.environment.ScaleSize, 0
	for _, p := range version.partitions {
		if sumBytes(p.runs) < scale(minAppendedBytes) {
			smallPartitionCount++
		}
	}
	for len(hints) > 0 {
		p, err := version.loadPartition(hints[0])
		if err != nil {
			return nil, err
		}
		deleted, deletionBytes, err := p.findDeletedRange(hints[0], poll)
		if err != nil {
			return nil, err
		}
		for hints = hints[1:]; deletionBytes > 0 && len(hints) > 0 && deleted.Contains(hints[0]); {
			hints = hints[1:]
		}
		isAtBound := bytes.Equal(deleted.Start, p.Start) || bytes.Equal(deleted.End, p.End)
		if deletionBytes >= max(scale(minDroppedBytes), 1) && (isAtBound || smallPartitionCount+len(dropped) < maxSmallPartitionCount) {
			dropped = append(dropped, partition{Range: deleted, runs: p.runs})
		}
	}
	if len(dropped) == 0 {
		return nil, nil
	}
	return &Edit{tree: version.tree, keepsContent: true, applyTo: func(draft *layout) error { return draft.dropRanges(dropped) }}, nil
}

// dropRanges removes the runs of each of dropped within its range. The runs of later batches stay.
func (l *layout) dropRanges(dropped []partition) error {
	for _, deleted := range dropped {
		if err := cmp.Or(l.split(deleted.Start), l.split(deleted.End)); err != nil {
			return err
		}
		l.removeRuns(deleted.Range, deleted.runs, true)
	}
	joined := l.partitions[:1]
	for _, p := range l.partitions[1:] {
		if last := &joined[len(joined)-1]; len(last.runs)+len(p.runs) == 0 {
			last.End = p.End
		} else {
			joined = append(joined, p)
		}
	}
	l.partitions = joined
	return nil
}
