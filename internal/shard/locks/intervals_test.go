package locks

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestIntervalTreeAgreesWithLinearSearch(t *testing.T) {
	const keyCount, rankCount, ownerCount = 40, 20, 3
	random := rand.New(rand.NewPCG(1, 2))
	drawSpan := func() span {
		start := byte(random.IntN(keyCount))
		switch random.IntN(12) {
		case 0:
			return span{Range: kv.Range{Start: []byte{start}}}
		case 1, 2, 3:
			return span{Range: kv.Range{Start: []byte{start}, End: []byte{start + byte(1+random.IntN(4))}}}
		default:
			return newKeySpan([]byte{start})
		}
	}
	contains := func(s span, key []byte) bool { return s.Contains(key) || bytes.Equal(s.Start, key) }
	var tree intervalTree[int]
	var elements []*interval[int]
	for value := range 20_000 {
		if index := random.IntN(60); index < len(elements) {
			tree.remove(elements[index])
			elements = slices.Delete(elements, index, index+1)
		} else {
			elements = append(elements, tree.insertOwned(drawSpan(), random.Uint64N(rankCount), random.Uint64N(ownerCount), value))
		}
		query, maxRank, skippedOwner := drawSpan(), random.Uint64N(rankCount), random.Uint64N(ownerCount)
		var expected []int
		for _, element := range elements {
			if element.rank <= maxRank && (skippedOwner == 0 || element.owner != skippedOwner) && (contains(element.span, query.Start) || contains(query, element.Start)) {
				expected = append(expected, element.value)
			}
		}
		if actual, found := tree.find(query, maxRank, skippedOwner); found != (len(expected) > 0) || found && !slices.Contains(expected, actual) {
			t.Fatalf("find(%v, %d) = %d, %t, expected one of %v", query, maxRank, actual, found, expected)
		}
	}
}
