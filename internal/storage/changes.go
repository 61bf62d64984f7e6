package storage

import (
	"bytes"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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
// It is a tournament tree, which needs half the comparisons of a binary heap.
type changeCursor struct {
	after, upTo kv.Timestamp
	direction   kv.Direction
	// keyStep is 1, or -1 in a descending cursor.
	keyStep int
	// runs is in arrival order.
	runs []runCursor
	// losers[0] is the index of the run with the next key. Node n > 0 holds the run
	// that lost the comparison between its children 2n and 2n+1. Run i is leaf
	// len(runs)+i.
	losers []int
}

// runCursor is the unread keys of a run, from keyIndex up or down to the exclusive endIndex. key is the first.
type runCursor struct {
	run                *sortedRun
	keyIndex, endIndex int
	key                []byte
}

func (cursor *runCursor) isExhausted() bool { return cursor.keyIndex == cursor.endIndex }

func (frozen frozenDelta) newCursor(r kv.Range) *changeCursor {
	return frozen.newDirectedCursor(r, kv.Ascending)
}

func (frozen frozenDelta) newDirectedCursor(r kv.Range, direction kv.Direction) *changeCursor {
	cursor := &changeCursor{after: frozen.after, upTo: frozen.upTo, direction: direction, keyStep: 1}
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
	if len(cursor.runs) == 0 {
		cursor.runs = []runCursor{{}}
	}
	cursor.losers = make([]int, len(cursor.runs))
	cursor.losers[0] = cursor.buildTree(1)
	return cursor
}

// buildTree fills in the subtree of node and returns its winner.
func (cursor *changeCursor) buildTree(node int) int {
	if node >= len(cursor.runs) {
		return node - len(cursor.runs)
	}
	winner, loser := cursor.buildTree(2*node), cursor.buildTree(2*node+1)
	if cursor.precedes(loser, winner) {
		winner, loser = loser, winner
	}
	cursor.losers[node] = loser
	return winner
}

// precedes orders runs by their next key and then by arrival, exhausted runs last.
func (cursor *changeCursor) precedes(leftIndex, rightIndex int) bool {
	left, right := &cursor.runs[leftIndex], &cursor.runs[rightIndex]
	if left.isExhausted() || right.isExhausted() {
		return !left.isExhausted()
	}
	order := cursor.direction.Compare(left.key, right.key)
	return order < 0 || order == 0 && leftIndex < rightIndex
}

// foldWinner passes the winning run's mutations of its next key to reducer, and
// finds the next winner.
func (cursor *changeCursor) foldWinner(reducer *changeReducer) {
	winner := cursor.losers[0]
	head := &cursor.runs[winner]
	for _, entry := range head.run.getEntries(head.keyIndex) {
		if entry.timestamp > cursor.after && entry.timestamp <= cursor.upTo {
			reducer.add(head, entry)
		}
	}
	if head.keyIndex += cursor.keyStep; !head.isExhausted() {
		head.key = head.run.getKey(head.keyIndex)
	}
	for node := (len(cursor.runs) + winner) / 2; node > 0; node /= 2 {
		if cursor.precedes(cursor.losers[node], winner) {
			winner, cursor.losers[node] = cursor.losers[node], winner
		}
	}
	cursor.losers[0] = winner
}

// next returns the net change of the next key, and false at the end.
func (cursor *changeCursor) next() (Change, bool) {
	var reducer changeReducer
	for {
		run := &cursor.runs[cursor.losers[0]]
		if run.isExhausted() || !reducer.isEmpty() && !bytes.Equal(run.key, reducer.change.Key) {
			return reducer.finish(), !reducer.isEmpty()
		}
		cursor.foldWinner(&reducer)
	}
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
