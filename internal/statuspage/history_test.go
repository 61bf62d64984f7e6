package statuspage

import (
	"math"
	"testing"
	"time"
)

func TestCommitRateIgnoresRestartedAndNewNodes(t *testing.T) {
	var h history
	start := time.Unix(1000, 0)
	h.record(totals{time: start, commitCounts: map[uint32]uint64{1: 100, 2: 5000}}, 0)
	h.record(totals{time: start.Add(2 * time.Second), commitCounts: map[uint32]uint64{1: 300, 2: 10, 3: 9000}}, 0)
	if len(h.samples) != 1 || h.samples[0].CommitRate != 100 || h.samples[0].LatencyP50 != nil {
		t.Errorf("samples are %+v, expected one with a rate of 100 and no latency", h.samples)
	}
}

func TestHistoryKeepsTheNewestSamples(t *testing.T) {
	var h history
	for second := range uint64(2 * maxSampleCount) {
		h.record(totals{time: time.Unix(int64(second), 0)}, second)
	}
	if len(h.samples) != maxSampleCount || h.samples[0].Lag != maxSampleCount {
		t.Errorf("%d samples from second %d, expected %d from second %[3]d", len(h.samples), h.samples[0].Lag, maxSampleCount)
	}
}

func TestEstimateQuantile(t *testing.T) {
	// 80 latencies are between 0.5 and 1 ms, and 20 exceed the last bound of 2.5 s.
	counts := latencyCounts{2: 80, len(latencyCounts{}) - 1: 20}
	for quantile, expected := range map[float64]float64{0.4: 0.75, 0.8: 1, 0.99: 2500} {
		if estimate := *counts.estimateQuantile(quantile); math.Abs(estimate-expected) > 1e-9 {
			t.Errorf("quantile %v is %v ms, expected %v", quantile, estimate, expected)
		}
	}
}
