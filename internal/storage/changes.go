package storage

import (
	"bytes"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// frozenDelta is the commits of a delta in (after, upTo]. It is safe for
// concurrent use while the delta grows or is trimmed.
type frozenDelta struct {
	segments    []segment
	after, upTo kv.Timestamp
}

func (s *Store) freezeDelta(upTo kv.Timestamp) frozenDelta {
	frozen := frozenDelta{after: s.view.timestamp, upTo: upTo}
	if s.delta.countCommitsUpTo(upTo) > 0 {
		segments := s.delta.segments
		for segments[len(segments)-1].minTimestamp > upTo {
			segments = segments[:len(segments)-1]
		}
		frozen.segments = slices.Clone(segments)
	}
	return frozen
}

// changeCursor merges the sorted runs of a frozenDelta into one Change per key.
type changeCursor struct {
	after, upTo kv.Timestamp
	// runs is in arrival order. Each starts at its next unread entry.
	runs []sortedRun
	// heap holds the indexes of the runs that have entries left.
	heap []int
}

func (frozen frozenDelta) newCursor(r kv.Range) *changeCursor {
	cursor := &changeCursor{after: frozen.after, upTo: frozen.upTo}
	for _, segment := range frozen.segments {
		if run := segment.keyOrder.getRun(segment.data).restrict(r); len(run.entries) > 0 {
			cursor.heap = append(cursor.heap, len(cursor.runs))
			cursor.runs = append(cursor.runs, run)
		}
	}
	for position := len(cursor.heap)/2 - 1; position >= 0; position-- {
		cursor.siftDown(position)
	}
	return cursor
}

// precedes orders runs by their next key and then by arrival.
func (cursor *changeCursor) precedes(leftIndex, rightIndex int) bool {
	left, right := &cursor.runs[leftIndex], &cursor.runs[rightIndex]
	order := compareKeys(&left.entries[0], left.data, &right.entries[0], right.data)
	return order < 0 || order == 0 && leftIndex < rightIndex
}

// siftDown is written out because container/heap's indirect calls would dominate
// the cost of a checkpoint's merge.
func (cursor *changeCursor) siftDown(position int) {
	heap := cursor.heap
	for child := 2*position + 1; child < len(heap); position, child = child, 2*child+1 {
		if child+1 < len(heap) && cursor.precedes(heap[child+1], heap[child]) {
			child++
		}
		if !cursor.precedes(heap[child], heap[position]) {
			return
		}
		heap[position], heap[child] = heap[child], heap[position]
	}
}

// next returns the net change of the next key, and false at the end.
func (cursor *changeCursor) next() (Change, bool) {
	var folder changeFolder
	for len(cursor.heap) > 0 {
		run := &cursor.runs[cursor.heap[0]]
		if entry := &run.entries[0]; entry.timestamp > cursor.after && entry.timestamp <= cursor.upTo {
			mutation, _, _ := kv.Mutations(run.data[entry.offset:]).Cut()
			if !folder.isEmpty() && !bytes.Equal(mutation.Key, folder.change.Key) {
				break
			}
			folder.add(mutation, entry.timestamp)
		}
		if run.entries = run.entries[1:]; len(run.entries) == 0 {
			last := len(cursor.heap) - 1
			cursor.heap[0], cursor.heap = cursor.heap[last], cursor.heap[:last]
		}
		cursor.siftDown(0)
	}
	return folder.finish(), !folder.isEmpty()
}

// changeFolder reduces the mutations of one key, in arrival order, to a Change.
type changeFolder struct {
	// change has the kind and value of the last Put or Delete, if there was one,
	// and the amount of the Adds after it.
	change  Change
	hasAdds bool
}

func (folder *changeFolder) isEmpty() bool { return folder.change.Kind == 0 }

func (folder *changeFolder) add(mutation kv.Mutation, timestamp kv.Timestamp) {
	if mutation.Kind != kv.Add || folder.isEmpty() {
		*folder = changeFolder{change: Change{Kind: mutation.Kind, Key: mutation.Key}}
	}
	switch mutation.Kind {
	case kv.Put:
		folder.change.Value = mutation.Payload
	case kv.Add:
		folder.change.Amount += mutation.Operand().Amount
		folder.hasAdds = true
	case kv.Delete:
	}
	folder.change.Version = max(folder.change.Version, timestamp)
}

func (folder *changeFolder) finish() Change {
	change := folder.change
	if folder.hasAdds && change.Kind != kv.Add {
		change.Value = kv.FormatInteger(IntegerOrZero(change.Value) + change.Amount)
		change.Kind, change.Amount = kv.Put, 0
	}
	return change
}
