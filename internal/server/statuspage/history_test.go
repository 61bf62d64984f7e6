package statuspage

import (
	"math"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

type nodeStatuses = map[uint32]*pb.NodeStatus

// The first status after a pause of this node still has the peer's counters from before it.
func TestPauseCausesNoSpike(t *testing.T) {
	var h history
	for _, seconds := range [][2]uint64{{1, 1}, {2, 2}, {12, 2}, {13, 13}, {14, 14}} {
		peer := &pb.NodeStatus{UptimeMs: 1000 * seconds[1], CommitCount: 500 * seconds[1], Admission: &pb.AdmissionStatus{ThrottledCount: 7 * seconds[1]}}
		h.record(totals{time: time.Unix(int64(seconds[0]), 0), nodes: nodeStatuses{2: peer}}, nil)
	}
	if len(h.samples) != 3 || slices.ContainsFunc(h.samples, func(s sample) bool { return s.CommitRate != 500 || s.ThrottledRate != 7 }) {
		t.Errorf("samples are %+v, expected three with 500 commits and 7 refusals a second", h.samples)
	}
}

func TestCommitRateIgnoresRestartedAndNewNodes(t *testing.T) {
	var h history
	start := time.Unix(1000, 0)
	h.record(totals{time: start, nodes: nodeStatuses{1: {CommitCount: 100}, 2: {CommitCount: 5000}}}, nil)
	h.record(totals{time: start.Add(2 * time.Second), nodes: nodeStatuses{1: {CommitCount: 300}, 2: {CommitCount: 10}, 3: {CommitCount: 9000}}}, nil)
	if len(h.samples) != 1 || h.samples[0].CommitRate != 100 || h.samples[0].LatencyP50 != nil {
		t.Errorf("samples are %+v, expected one with a rate of 100 and no latency", h.samples)
	}
}

func TestHistoryKeepsTheNewestSamples(t *testing.T) {
	var h history
	for second := range uint64(2 * maxSampleCount) {
		h.record(totals{time: time.Unix(int64(second), 0)}, &second)
	}
	if len(h.samples) != maxSampleCount || *h.samples[0].Lag != maxSampleCount {
		t.Errorf("%d samples from second %d, expected %d from second %[3]d", len(h.samples), *h.samples[0].Lag, maxSampleCount)
	}
}

func TestEstimateQuantile(t *testing.T) {
	// 80 latencies are between 0.25 and 0.5 ms, and 20 exceed the last bound of 2.5 s.
	counts := latencyCounts{2: 80, len(latencyCounts{}) - 1: 20}
	for quantile, expected := range map[float64]float64{0.4: 0.375, 0.8: 0.5, 0.99: 2500} {
		if estimate := *counts.estimateQuantile(quantile); math.Abs(estimate-expected) > 1e-9 {
			t.Errorf("quantile %v is %v ms, expected %v", quantile, estimate, expected)
		}
	}
}
