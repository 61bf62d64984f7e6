package keybloom

import (
	"fmt"
	"testing"
)

func TestFullFilterHasNoFalseNegativesAndFewFalsePositives(t *testing.T) {
	const keyCount = 100_000
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "row/%d", index) }
	filter := New(keyCount)
	addKeys := func(start, end int) {
		for index := start; index < end; index++ {
			filter.Add([]uint64{HashKey(formatKey(index))})
		}
	}
	addKeys(0, keyCount)
	falsePositiveCount := 0
	for index := range keyCount {
		if !filter.MayContain(formatKey(index)) {
			t.Fatalf("the filter excludes the added key %s", formatKey(index))
		}
		if filter.MayContain(formatKey(keyCount + index)) {
			falsePositiveCount++
		}
	}
	if falsePositiveCount > keyCount/50 || filter.IsOverfull() {
		t.Errorf("at its capacity the filter has %d false positives in %d keys, and IsOverfull is %t", falsePositiveCount, keyCount, filter.IsOverfull())
	}
	if addKeys(keyCount, keyCount*11/10); !filter.IsOverfull() {
		t.Error("IsOverfull is false at 110% of the capacity")
	}
}
