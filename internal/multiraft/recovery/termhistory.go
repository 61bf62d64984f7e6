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
	return excludesEntry(left, getEntryID(right)) || excludesEntry(right, getEntryID(left))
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

// isDivergentFrom reports whether the sender of report has committed another history than this replica.
func (v *View) isDivergentFrom(report *wire.LogReport) bool {
	return report.IsDivergent || excludesEntry(v.Applied, getEntryID(report.Applied))
}
