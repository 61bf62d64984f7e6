package locks

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

type voter struct{ vote kv.Timestamp }

func (v *voter) GetVote() kv.Timestamp { return v.vote }
func (*voter) GetClaim() *Claim        { return nil }

// The votes may repeat or be out of order, as for the prepares that a new leader inherits.
func TestHoldListKeepsOrderThroughRemovals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var list holdList[*voter]
		var expected []*voter
		for step := range rapid.IntRange(1, 200).Draw(t, "step count") {
			if index := rapid.IntRange(-len(expected), len(expected)).Draw(t, "removed index"); index >= 0 && index < len(expected) {
				if removed := list.remove(expected[index]); removed.holder != expected[index] {
					t.Fatalf("remove returned the hold of %v, expected %v", removed.holder, expected[index])
				}
				expected = slices.Delete(expected, index, index+1)
			} else {
				expected = append(expected, &voter{kv.Timestamp(step + rapid.IntRange(0, 5).Draw(t, "vote offset"))})
				list.add(hold[*voter]{holder: expected[len(expected)-1]})
			}
			var forward, backward []*voter
			for h := range list.iterateForward {
				forward = append(forward, h.holder)
			}
			for h := range list.iterateBackward {
				backward = slices.Insert(backward, 0, h.holder)
			}
			if !slices.Equal(forward, expected) || !slices.Equal(backward, expected) || list.count != len(expected) || len(list.holds) > 2*list.count {
				t.Fatalf("the list has %v in %d slots and the count %d, expected %v", forward, len(list.holds), list.count, expected)
			}
		}
	})
}
