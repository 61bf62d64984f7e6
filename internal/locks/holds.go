package locks

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

type hold[H Holder] struct {
	holder  H
	vote    kv.Timestamp
	operand kv.Operand // if additive
	mode    mode
	// isRemoved marks a hold that holdList has not compacted away yet.
	isRemoved bool
}

// holdList keeps holds in the order of acquisition, which is ascending vote order.
// A hot key has thousands, released in any order. If a release took linear time, a
// backlog would slow the shard further. See journal/separate-machines.md.
type holdList[H Holder] struct {
	holds []hold[H]
	// count excludes the removed holds.
	count int
}

func (l *holdList[H]) add(h hold[H]) {
	h.vote = h.holder.GetVote()
	l.holds, l.count = append(l.holds, h), l.count+1
}

// remove returns a hold of holder, which must have one, in amortized logarithmic time.
func (l *holdList[H]) remove(holder H) hold[H] {
	isMatch := func(h hold[H]) bool { return h.holder == holder && !h.isRemoved }
	start, _ := slices.BinarySearchFunc(l.holds, holder.GetVote(), func(h hold[H], vote kv.Timestamp) int { return cmp.Compare(h.vote, vote) })
	index := start + slices.IndexFunc(l.holds[start:], isMatch)
	if index < start {
		// The order only speeds up the search.
		index = slices.IndexFunc(l.holds, isMatch)
	}
	removed := l.holds[index]
	l.holds[index] = hold[H]{vote: removed.vote, isRemoved: true}
	if l.count--; 2*l.count < len(l.holds) {
		l.holds = slices.DeleteFunc(l.holds, func(h hold[H]) bool { return h.isRemoved })
	}
	return removed
}

// iterateBackward yields the holds from the newest to the oldest.
func (l *holdList[H]) iterateBackward(yield func(*hold[H]) bool) {
	for index := len(l.holds) - 1; index >= 0; index-- {
		if h := &l.holds[index]; !h.isRemoved && !yield(h) {
			return
		}
	}
}

// iterateForward yields the holds from the oldest to the newest.
func (l *holdList[H]) iterateForward(yield func(*hold[H]) bool) {
	for index := range l.holds {
		if h := &l.holds[index]; !h.isRemoved && !yield(h) {
			return
		}
	}
}
