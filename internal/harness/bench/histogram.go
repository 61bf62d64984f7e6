package bench

import (
	"math"
	"math/bits"
	"time"
)

// precisionBits gives each power of two 128 buckets, so the error is below 1%.
const precisionBits = 7

// Histogram counts durations in log-linear buckets of microseconds. The zero value is empty.
type Histogram struct {
	Buckets []uint64
	Count   uint64
	Max     time.Duration
}

func findBucket(microseconds uint64) int {
	shift := max(bits.Len64(microseconds)-precisionBits-1, 0)
	return shift<<precisionBits + int(microseconds>>shift)
}

// getUpperBound returns the lowest duration above bucket.
func getUpperBound(bucket int) time.Duration {
	shift := max(bucket>>precisionBits-1, 0)
	return time.Duration(bucket-shift<<precisionBits+1) << shift * time.Microsecond
}

// Add counts one duration.
func (h *Histogram) Add(duration time.Duration) {
	bucket := findBucket(uint64(max(duration.Microseconds(), 0)))
	h.Buckets = extendTo(h.Buckets, bucket+1)
	h.Buckets[bucket]++
	h.Count++
	h.Max = max(h.Max, duration)
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	h.Buckets = addCounts(h.Buckets, other.Buckets)
	h.Count += other.Count
	h.Max = max(h.Max, other.Max)
}

// Percentile returns the duration that percent of the samples do not exceed,
// rounded up to a bucket boundary. It returns zero if h is empty.
func (h *Histogram) Percentile(percent float64) time.Duration {
	rank := uint64(math.Ceil(percent * float64(h.Count) / 100))
	var seen uint64
	for bucket, count := range h.Buckets {
		if seen += count; seen >= rank {
			return min(getUpperBound(bucket), h.Max)
		}
	}
	return h.Max
}

// extendTo pads counts with zeros to at least length elements.
func extendTo(counts []uint64, length int) []uint64 {
	if length <= len(counts) {
		return counts
	}
	return append(counts, make([]uint64, length-len(counts))...)
}

// addCounts adds addend to sum element by element.
func addCounts(sum, addend []uint64) []uint64 {
	sum = extendTo(sum, len(addend))
	for index, count := range addend {
		sum[index] += count
	}
	return sum
}
