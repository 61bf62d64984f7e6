package storage

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/tournament"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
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
	// keyStep is 1, or -1 in a descending cursor.
	keyStep int
	// runs is in arrival order.
	runs []runCursor
	tree tournament.Tree
}

// runCursor is the unread keys of a run, from keyIndex up or down to the exclusive endIndex. key is the first.
type runCursor struct {
	run                *sortedRun
	keyIndex, endIndex int
	key                []byte
}

func (frozen frozenDelta) newCursor(r kv.Range) *changeCursor {
	return frozen.newDirectedCursor(r, kv.Ascending)
}

func (frozen frozenDelta) newDirectedCursor(r kv.Range, direction kv.Direction) *changeCursor {
	cursor := &changeCursor{after: frozen.after, upTo: frozen.upTo, keyStep: 1}
	if direction == kv.Descending {
		cursor.keyStep = -1
	}
	for _, segment := range frozen.segments {
		for _, run := range segment.keyOrder.getRuns(segment.data) {
			if first, end := run.findRange(r); first < end {
				if direction == kv.Descending {
					first, end = end-1, first-1
				}
				cursor.runs = append(cursor.runs, runCursor{run, first, end, run.getKey(first)})
			}
		}
	}
	cursor.tree.Reset(direction, len(cursor.runs), func(source int) []byte { return cursor.runs[source].key })
	return cursor
}

// foldWinner passes the winning run's mutations of its next key to reducer, and
// finds the next winner.
func (cursor *changeCursor) foldWinner(reducer *changeReducer) {
	head := &cursor.runs[cursor.tree.GetWinner()]
	for _, entry := range head.run.getEntries(head.keyIndex) {
		if entry.timestamp > cursor.after && entry.timestamp <= cursor.upTo {
			reducer.add(head, entry)
		}
	}
	if head.keyIndex += cursor.keyStep; head.keyIndex == head.endIndex {
		cursor.tree.RemoveWinner()
		return
	}
	if head.keyIndex%prefetchedKeyCount == 0 && cursor.keyStep > 0 {
		head.run.prefetchKeys(head.keyIndex+prefetchedKeyCount, head.endIndex)
	}
	key := head.run.getKey(head.keyIndex)
	cursor.tree.AdvanceWinner(head.key, key)
	head.key = key
}

// next returns the net change of the next key, and false at the end.
func (cursor *changeCursor) next() (Change, bool) {
	var reducer changeReducer
	for !cursor.tree.IsExhausted() && (reducer.isEmpty() || cursor.tree.IsKeyRepeated()) {
		cursor.foldWinner(&reducer)
	}
	return reducer.finish(), !reducer.isEmpty()
}

// nextBatch fills changes up to its capacity, and returns an empty slice at the end.
func (cursor *changeCursor) nextBatch(changes []Change) []Change {
	for changes = changes[:0]; len(changes) < cap(changes); {
		change, ok := cursor.next()
		if !ok {
			break
		}
		// Key order is random access to memory that is no longer cached.
		prefetch.Slice(change.Value)
		changes = append(changes, change)
	}
	return changes
}

// changeReducer reduces the mutations of one key, in arrival order, to a Change.
type changeReducer struct {
	// change has the kind and value of the last Put or Delete, if there was one,
	// and the amount of the Adds after it.
	change  Change
	hasAdds bool
}

func (reducer *changeReducer) isEmpty() bool { return reducer.change.Kind == 0 }

// add folds entry, a mutation of the first key of head.
func (reducer *changeReducer) add(head *runCursor, entry runEntry) {
	if entry.kind != kv.Add || reducer.isEmpty() {
		*reducer = changeReducer{change: Change{Kind: entry.kind, Key: head.key}}
	}
	if entry.kind == kv.Add {
		reducer.change.Amount += entry.operand
		reducer.hasAdds = true
	} else {
		reducer.change.Value = head.run.getValue(entry)
	}
	reducer.change.Version = max(reducer.change.Version, entry.timestamp)
}

func (reducer *changeReducer) finish() Change {
	change := reducer.change
	if reducer.hasAdds && change.Kind != kv.Add {
		change.Value = kv.FormatInteger(IntegerOrZero(change.Value) + change.Amount)
		change.Kind, change.Amount = kv.Put, 0
	}
	return change
}
