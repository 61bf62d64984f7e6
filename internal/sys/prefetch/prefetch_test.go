package prefetch

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestArgumentsDoNotEscape(t *testing.T) {
	allocationCount := testing.AllocsPerRun(10, func() {
		var buffer [2 * maxBytes]byte
		Value(&buffer)
		Value((*int)(nil))
		Value(&struct{}{})
		Slice(buffer[3:70])
		Slice(buffer[:0])
	})
	if allocationCount != 0 {
		t.Errorf("got %v allocations, expected 0", allocationCount)
	}
}

// BenchmarkRandomLoads measures dependent loads from 256 MiB, prefetched in groups.
func BenchmarkRandomLoads(b *testing.B) {
	memory := make([]int, 32<<20)
	for index := range memory {
		memory[index] = 1
	}
	for _, groupSize := range []int{1, 2, 4, 8, 16, 32} {
		b.Run(fmt.Sprint(groupSize), func(b *testing.B) {
			indexes, offset := make([]int, groupSize), 0
			for b.Loop() {
				for position := range indexes {
					indexes[position] = rand.IntN(len(memory)-2) + offset
					Value(&memory[indexes[position]+1])
				}
				for _, index := range indexes {
					offset = memory[index+offset]
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*groupSize), "ns/load")
		})
	}
}
