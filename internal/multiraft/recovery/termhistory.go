package recovery

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxTermEndCount is the number of leader changes over which two compacted logs can be compared.
const maxTermEndCount = 1024

// AdvancePosition moves position to next, the entry that follows it. It does not modify the slices of position.
func AdvancePosition(position *wire.LogPosition, next EntryID) {
	if ends := position.TermEnds; next.Term != position.Term && position.Index != 0 {
		end := &wire.TermEnd{Term: position.Term, Index: position.Index}
		position.TermEnds = append(slices.Clip(ends[max(len(ends)+1-maxTermEndCount, 0):]), end)
	}
	position.Term, position.Index = next.Term, next.Index
}

// AreDivergent reports whether no log can contain both committed positions.
func AreDivergent(left, right *wire.LogPosition) bool {
	return excludesEntry(left, getEntryID(right)) || excludesEntry(right, getEntryID(left)) || haveDifferentTermEnds(left, right)
}

// haveDifferentTermEnds compares the terms that both positions have passed and still list. Two histories can share a later term.
func haveDifferentTermEnds(left, right *wire.LogPosition) bool {
	if len(left.GetTermEnds()) == 0 || len(right.GetTermEnds()) == 0 {
		return false
	}
	first, limit := max(left.TermEnds[0].Term, right.TermEnds[0].Term), min(left.Term, right.Term)
	selectEnds := func(position *wire.LogPosition) []*wire.TermEnd {
		return slices.DeleteFunc(slices.Clone(position.TermEnds), func(end *wire.TermEnd) bool { return end.Term < first || end.Term >= limit })
	}
	return !slices.EqualFunc(selectEnds(left), selectEnds(right), func(a, b *wire.TermEnd) bool { return a.Term == b.Term && a.Index == b.Index })
}

// excludesEntry reports whether no log that contains position can contain entry. It is false
// for an entry that precedes all TermEnds of position.
func excludesEntry(position *wire.LogPosition, entry EntryID) bool {
	if entry.Term >= position.GetTerm() {
		return entry.Term > position.GetTerm() && entry.Index <= position.GetIndex()
	}
	oldestIndex := position.Index
	for _, end := range slices.Backward(position.TermEnds) {
		if end.Term <= entry.Term {
			return end.Term < entry.Term || end.Index < entry.Index
		}
		oldestIndex = end.Index
	}
	return entry.Index >= oldestIndex
}

// containsEntry reports whether every log that contains position contains the committed entry, or will.
func containsEntry(position *wire.LogPosition, entry EntryID) bool {
	return entry.Term <= InitialTerm || entry.Term == position.Term || slices.ContainsFunc(position.TermEnds, func(end *wire.TermEnd) bool {
		return end.Term == entry.Term && end.Index >= entry.Index
	})
}

// isRecoveredAfter reports whether quorum recovery or a promotion has continued the log of position
// above term. Either gives up the entries that it lacks.
func isRecoveredAfter(position *wire.LogPosition, term uint64) bool {
	next := position.Term
	for _, end := range slices.Backward(position.TermEnds) {
		if next > term && next-end.Term >= orderedTermGap {
			return true
		}
		next = end.Term
	}
	return false
}

// isDivergentFrom reports whether the sender of report has committed another history than this replica.
func (v *View) isDivergentFrom(report *wire.LogReport) bool {
	return report.IsDivergent || excludesEntry(v.Applied, getEntryID(report.Applied))
}
