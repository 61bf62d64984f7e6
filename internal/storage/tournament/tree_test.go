package tournament_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/tournament"
)

type entry struct {
	key        string
	source     int
	isRepeated bool
}

func TestMergeEqualsStableSort(t *testing.T) {
	var tree tournament.Tree
	// Zeros resemble the padding of a column, and the prefixes end in each of its positions.
	keys := rapid.Custom(func(t *rapid.T) string {
		suffix := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 0xff}), 0, 3).Draw(t, "suffix")
		return "aaaaaaaaa"[:rapid.IntRange(0, 9).Draw(t, "prefixBytes")] + string(suffix)
	})
	rapid.Check(t, func(t *rapid.T) {
		direction := kv.Direction(rapid.Bool().Draw(t, "isDescending"))
		compareKeys := func(left, right string) int { return direction.Compare([]byte(left), []byte(right)) }
		sources := rapid.SliceOfN(rapid.SliceOfNDistinct(keys, 1, 30, rapid.ID), 0, 20).Draw(t, "sources")
		var expected, actual []entry
		for source, sourceKeys := range sources {
			slices.SortFunc(sourceKeys, compareKeys)
			for _, key := range sourceKeys {
				expected = append(expected, entry{key: key, source: source})
			}
		}
		slices.SortStableFunc(expected, func(left, right entry) int { return compareKeys(left.key, right.key) })
		for index := 1; index < len(expected); index++ {
			expected[index].isRepeated = expected[index].key == expected[index-1].key
		}

		tree.Reset(direction, len(sources), func(source int) []byte { return []byte(sources[source][0]) })
		for !tree.IsExhausted() {
			source := tree.GetWinner()
			key := sources[source][0]
			actual = append(actual, entry{key, source, len(actual) > 0 && tree.IsKeyRepeated()})
			if sources[source] = sources[source][1:]; len(sources[source]) == 0 {
				tree.RemoveWinner()
			} else {
				tree.AdvanceWinner([]byte(key), []byte(sources[source][0]))
			}
		}
		require.Equal(t, expected, actual)
	})
}
