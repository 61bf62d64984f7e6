package stagetime

import (
	"slices"
	"sync/atomic"
	"time"
)

const microsecond, millisecond = time.Microsecond, time.Millisecond

// Bounds holds the inclusive upper bounds of a Histogram's buckets.
var Bounds = [...]time.Duration{
	100 * microsecond, 250 * microsecond, 500 * microsecond, 750 * microsecond,
	millisecond, 1500 * microsecond, 2500 * microsecond, 3500 * microsecond, 5 * millisecond, 7500 * microsecond,
	10 * millisecond, 15 * millisecond, 25 * millisecond, 35 * millisecond, 50 * millisecond, 75 * millisecond,
	100 * millisecond, 250 * millisecond, 500 * millisecond, time.Second, 2500 * millisecond,
}

// Histogram counts durations. It is safe for concurrent use.
type Histogram struct {
	// Counts is not cumulative. Its last element counts the durations above all Bounds.
	Counts [len(Bounds) + 1]atomic.Uint64
	// SumMicroseconds lasts for centuries at a million samples of a millisecond per second.
	SumMicroseconds atomic.Uint64
}

// Record counts duration count times.
func (h *Histogram) Record(duration time.Duration, count int) {
	index, _ := slices.BinarySearch(Bounds[:], duration)
	h.Counts[index].Add(uint64(count))
	h.SumMicroseconds.Add(uint64((max(duration, 0) * time.Duration(count)).Microseconds()))
}

// GetTotals returns the sum, which may wrap around, and the number of the recorded durations.
func (h *Histogram) GetTotals() (total time.Duration, count uint64) {
	for index := range h.Counts {
		count += h.Counts[index].Load()
	}
	return time.Duration(h.SumMicroseconds.Load()) * microsecond, count
}
