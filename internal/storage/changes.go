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
// It is a tournament tree, which needs half the comparisons of a binary heap.
type changeCursor struct {
	after, upTo kv.Timestamp
	// runs is in arrival order.
	runs []runCursor
	// losers[0] is the index of the run with the lowest key. Node n > 0 holds the run
	// that lost the comparison between its children 2n and 2n+1. Run i is leaf
	// len(runs)+i.
	losers []int
}

// runCursor is the unread part of a run. key is that of its first entry, if any.
type runCursor struct {
	sortedRun
	key []byte
	// prefetchSum keeps the compiler from removing the reads of prefetch.
	prefetchSum byte
}

const (
	prefetchCount  = 16
	prefetchBytes  = 320
	cacheLineBytes = 64
)

// prefetch reads the start of the next mutations. Key order is random access to
// memory that is no longer cached, and these cache misses overlap each other.
func (run *runCursor) prefetch() {
	sum := run.prefetchSum
	for _, entry := range run.entries[:prefetchCount] {
		mutation := run.data[entry.keyOffset:]
		for offset := 0; offset < min(len(mutation), prefetchBytes); offset += cacheLineBytes {
			sum += mutation[offset]
		}
	}
	run.prefetchSum = sum
}

func (frozen frozenDelta) newCursor(r kv.Range) *changeCursor {
	cursor := &changeCursor{after: frozen.after, upTo: frozen.upTo}
	for _, segment := range frozen.segments {
		if run := segment.keyOrder.getRun(segment.data).restrict(r); len(run.entries) > 0 {
			cursor.runs = append(cursor.runs, runCursor{sortedRun: run, key: run.entries[0].getKey(run.data)})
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
	if len(left.entries) == 0 || len(right.entries) == 0 {
		return len(left.entries) > 0
	}
	order := bytes.Compare(left.key, right.key)
	return order < 0 || order == 0 && leftIndex < rightIndex
}

// foldWinner passes the winning run's mutations of its next key to folder, and
// finds the next winner.
func (cursor *changeCursor) foldWinner(folder *changeFolder) {
	winner := cursor.losers[0]
	run := &cursor.runs[winner]
	for key := run.key; len(run.entries) > 0; run.entries = run.entries[1:] {
		if len(run.entries)%prefetchCount == 0 {
			run.prefetch()
		}
		entry := run.entries[0]
		if run.key = entry.getKey(run.data); !bytes.Equal(run.key, key) {
			break
		}
		if entry.timestamp > cursor.after && entry.timestamp <= cursor.upTo {
			folder.add(entry.getMutation(run.data), entry.timestamp)
		}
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
	var folder changeFolder
	for {
		run := &cursor.runs[cursor.losers[0]]
		if len(run.entries) == 0 || !folder.isEmpty() && !bytes.Equal(run.key, folder.change.Key) {
			return folder.finish(), !folder.isEmpty()
		}
		cursor.foldWinner(&folder)
	}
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
