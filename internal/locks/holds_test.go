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

func TestHoldListKeepsOrderThroughRemovals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var list holdList[*voter]
		var expected []*hold[*voter]
		for range rapid.IntRange(1, 200).Draw(t, "step count") {
			if index := rapid.IntRange(-len(expected), len(expected)).Draw(t, "removed index"); index >= 0 && index < len(expected) {
				list.remove(expected[index])
				expected = slices.Delete(expected, index, index+1)
			} else {
				expected = append(expected, &hold[*voter]{})
				list.add(expected[len(expected)-1])
			}
			var forward, backward []*hold[*voter]
			for h := range list.iterateForward {
				forward = append(forward, h)
			}
			for h := range list.iterateBackward {
				backward = slices.Insert(backward, 0, h)
			}
			if !slices.Equal(forward, expected) || !slices.Equal(backward, expected) || list.count != len(expected) {
				t.Fatalf("the list has %v and the count %d, expected %v", forward, list.count, expected)
			}
		}
	})
}
