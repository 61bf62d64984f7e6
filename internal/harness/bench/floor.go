package bench

import (
	"fmt"
	"time"
)

// Floor is the latency of four round trips and one sync, without the database.
type Floor struct {
	P50Ms      float64 `json:"p50_ms"`
	P99Ms      float64 `json:"p99_ms"`
	ProbeCount uint64  `json:"probe_count"`
}

// NewFloor summarizes the latencies of probes.
func NewFloor(latencies []time.Duration) Floor {
	var histogram Histogram
	for _, latency := range latencies {
		histogram.Add(latency)
	}
	return Floor{toMilliseconds(histogram.Percentile(50)), toMilliseconds(histogram.Percentile(99)), histogram.Count}
}

// String formats f for a terminal.
func (f Floor) String() string {
	return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, %d probes", f.P50Ms, f.P99Ms, f.ProbeCount)
}
