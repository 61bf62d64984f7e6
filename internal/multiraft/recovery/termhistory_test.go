package recovery

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func applyTerms(terms ...uint64) *wire.LogPosition {
	position := &wire.LogPosition{}
	for _, term := range terms {
		AdvancePosition(position, EntryID{term, position.Index + 1})
	}
	return position
}

func TestAreDivergent(t *testing.T) {
	reference := applyTerms(1, 2, 2, 5, 5, 7)
	for _, test := range []struct {
		name     string
		other    *wire.LogPosition
		expected bool
	}{
		{"no position", nil, false},
		{"empty log", applyTerms(), false},
		{"prefix", applyTerms(1, 2, 2, 5), false},
		{"extension", applyTerms(1, 2, 2, 5, 5, 7, 7, 8), false},
		{"longer term", applyTerms(1, 2, 2, 2), true},
		{"skipped term", applyTerms(1, 2, 2, 3), true},
		{"higher term in a shorter log", applyTerms(1, 2, 9), true},
		{"higher term in a longer log", applyTerms(1, 2, 2, 5, 5, 9, 9), true},
		{"later position without term ends", &wire.LogPosition{Term: 9, Index: 7}, false},
		{"lower term at a later index without term ends", &wire.LogPosition{Term: 6, Index: 7}, true},
	} {
		if AreDivergent(reference, test.other) != test.expected || AreDivergent(test.other, reference) != test.expected {
			t.Errorf("%s: AreDivergent is not %t in both orders", test.name, test.expected)
		}
	}
}

func TestTermEndsAreBounded(t *testing.T) {
	var terms []uint64
	for term := range uint64(maxTermEndCount + 10) {
		terms = append(terms, term+1)
	}
	position := applyTerms(terms...)
	if count := len(position.TermEnds); count != maxTermEndCount {
		t.Errorf("the position has %d term ends, expected %d", count, maxTermEndCount)
	}
	if AreDivergent(position, applyTerms(1, 2)) {
		t.Error("a prefix that precedes all term ends counts as divergent")
	}
}
