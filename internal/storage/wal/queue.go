package wal

import (
	"fmt"
	"math"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// MaxBatchBytes limits the size of one Batch, so that offsets in a frame fit 32 bits.
const MaxBatchBytes = 1 << 30

// Upper bounds of the encoded size of each item, apart from keys and data.
const (
	batchOverheadBytes    = 10
	updateOverheadBytes   = 96
	entryOverheadBytes    = 16
	metadataOverheadBytes = 10
)

func (b Batch) isEmpty() bool { return len(b.Updates) == 0 && len(b.Metadata) == 0 }

// estimateSize returns an upper bound of the encoded size of b.
func (b Batch) estimateSize() int {
	size := batchOverheadBytes
	for i := range b.Updates {
		size += updateOverheadBytes
		for j := range b.Updates[i].Entries {
			size += entryOverheadBytes + len(b.Updates[i].Entries[j].Data)
		}
	}
	for _, item := range b.Metadata {
		size += metadataOverheadBytes + len(item.Key) + len(item.Value)
	}
	return size
}

// Request is one call of Log.Append.
type Request struct {
	Batch Batch
	Done  func()
	size  int
}

// groupTail describes a group as it will be once all queued batches are durable.
type groupTail struct {
	releasedIndex, lastIndex uint64
}

// Queue holds the batches that are not yet durable, and orders Log.Release with
// them. It rejects an invalid batch before it can reach the disk. It is exported
// for implementations of Log and is not safe for concurrent use.
type Queue struct {
	requests  []Request
	byteCount int
	tails     map[kv.ShardID]*groupTail
}

// NewQueue returns an empty queue that continues from table, with nothing released.
func NewQueue(table *Table) *Queue {
	queue := &Queue{tails: map[kv.ShardID]*groupTail{}}
	for group, state := range table.groups {
		queue.tails[group] = &groupTail{releasedIndex: state.FirstIndex - 1, lastIndex: state.LastIndex}
	}
	return queue
}

// Push validates and queues batch. After an error, the queue must not be used again.
func (q *Queue) Push(batch Batch, done func()) error {
	size := batch.estimateSize()
	if size > MaxBatchBytes {
		return fmt.Errorf("wal: batch of %d bytes exceeds the limit of %d", size, MaxBatchBytes)
	}
	if err := q.advanceTails(batch); err != nil {
		return err
	}
	q.requests = append(q.requests, Request{Batch: batch, Done: done, size: size})
	q.byteCount += size
	return nil
}

func (q *Queue) advanceTails(batch Batch) error {
	for i := range batch.Updates {
		if err := q.advanceTail(&batch.Updates[i]); err != nil {
			return fmt.Errorf("wal: invalid update of group %d: %w", batch.Updates[i].Group, err)
		}
	}
	return nil
}

func (q *Queue) advanceTail(update *Update) error {
	if update.Delete {
		delete(q.tails, update.Group)
	}
	if reset := update.Reset; reset != nil {
		if reset.Index > math.MaxInt64 {
			return fmt.Errorf("reset index %d exceeds %d", reset.Index, math.MaxInt64)
		}
		q.tails[update.Group] = &groupTail{releasedIndex: reset.Index, lastIndex: reset.Index}
	}
	tail := q.tails[update.Group]
	if tail == nil && (len(update.Entries) > 0 || update.HardState != nil) {
		return fmt.Errorf("%d entries or a hard state precede the Reset that creates the group", len(update.Entries))
	}
	if len(update.Entries) == 0 {
		return nil
	}
	first := update.Entries[0].Index
	if first <= tail.releasedIndex || first > tail.lastIndex+1 {
		return fmt.Errorf("first index %d must be above the released index %d and at most %d",
			first, tail.releasedIndex, tail.lastIndex+1)
	}
	for i := range update.Entries {
		if index := update.Entries[i].Index; index != first+uint64(i) {
			return fmt.Errorf("entry has index %d, expected %d", index, first+uint64(i))
		}
	}
	tail.lastIndex = first + uint64(len(update.Entries)) - 1
	return nil
}

// Release implements Log.Release.
func (q *Queue) Release(group kv.ShardID, index uint64) {
	if tail := q.tails[group]; tail != nil {
		tail.releasedIndex = max(tail.releasedIndex, min(index, tail.lastIndex))
	}
}

// GetReleasedIndexes returns, per group, the highest durable index that may be
// deleted. A release does not cover durable entries that a queued batch will
// replace, because a crash could still drop that batch.
func (q *Queue) GetReleasedIndexes() map[kv.ShardID]uint64 {
	released := make(map[kv.ShardID]uint64, len(q.tails))
	for group, tail := range q.tails {
		released[group] = tail.releasedIndex
	}
	for _, request := range q.requests {
		for _, update := range request.Batch.Updates {
			if update.Delete || update.Reset != nil {
				released[update.Group] = 0
			} else if len(update.Entries) > 0 {
				released[update.Group] = min(released[update.Group], update.Entries[0].Index-1)
			}
		}
	}
	return released
}

// GetRequests returns the queued requests, oldest first, valid until the next RemoveFirst.
func (q *Queue) GetRequests() []Request { return q.requests }

// GetByteCount returns the value of Stats.PendingBytes.
func (q *Queue) GetByteCount() uint64 { return uint64(q.byteCount) }

// RemoveFirst drops the oldest count requests.
func (q *Queue) RemoveFirst(count int) {
	for _, request := range q.requests[:count] {
		q.byteCount -= request.size
	}
	q.requests = slices.Delete(q.requests, 0, count)
}
