package intrusive

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestListKeepsOrderThroughRemovals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var list List[int]
		var expected []*Node[int]
		for range rapid.IntRange(1, 200).Draw(t, "step count") {
			if index := rapid.IntRange(-len(expected), len(expected)).Draw(t, "removed index"); index >= 0 && index < len(expected) {
				list.Remove(expected[index])
				expected = slices.Delete(expected, index, index+1)
			} else {
				expected = append(expected, &Node[int]{})
				list.PushBack(expected[len(expected)-1])
			}
			var forward, backward []*Node[int]
			for node := range list.All {
				forward = append(forward, node)
			}
			for node := range list.Backward {
				backward = slices.Insert(backward, 0, node)
			}
			if !slices.Equal(forward, expected) || !slices.Equal(backward, expected) || list.Len() != len(expected) {
				t.Fatalf("the list has %v and the length %d, expected %v", forward, list.Len(), expected)
			}
		}
	})
}
