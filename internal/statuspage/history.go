package statuspage

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

const (
	// SampleInterval is the time between calls to Page.RecordSample.
	SampleInterval = time.Second
	maxSampleCount = 300
)

// sample describes one SampleInterval.
type sample struct {
	UnixMilliseconds int64 `json:"time_ms"`
	// CommitRate covers the site; the other rates and the latencies cover this node.
	CommitRate    float64 `json:"commit_rate"`
	ThrottledRate float64 `json:"throttled_rate"`
	// The latencies are nil if the node acknowledged no commit.
	LatencyP50 *float64 `json:"latency_p50_ms"`
	LatencyP99 *float64 `json:"latency_p99_ms"`
	Lag        uint64   `json:"lag_ms"`
}

type latencyCounts [len(gateway.LatencyBounds) + 1]uint64

// totals holds the counters at one instant.
type totals struct {
	time           time.Time
	commitCounts   map[uint32]uint64
	throttledCount uint64
	latencies      latencyCounts
}

func readTotals(now time.Time, status *pb.SiteStatus, stats *gateway.Stats) totals {
	result := totals{time: now, commitCounts: map[uint32]uint64{}, throttledCount: stats.ErrorCounts[pb.Error_THROTTLED].Load()}
	for _, node := range status.Nodes {
		if node.Alive {
			result.commitCounts[node.Id] = node.CommitCount
		}
	}
	for index := range result.latencies {
		result.latencies[index] = stats.CommitLatency.Counts[index].Load()
	}
	return result
}

// history holds the most recent samples, oldest first.
type history struct {
	previous totals
	// samples is replaced, never modified, so readers may keep it.
	samples []sample
}

func (h *history) record(current totals, lagMilliseconds uint64) {
	previous := h.previous
	h.previous = current
	if previous.time.IsZero() {
		return
	}
	seconds := current.time.Sub(previous.time).Seconds()
	next := sample{
		UnixMilliseconds: current.time.UnixMilli(), Lag: lagMilliseconds,
		ThrottledRate: float64(current.throttledCount-previous.throttledCount) / seconds,
	}
	for node, count := range current.commitCounts {
		// A node that restarted, or was out of sight, has no usable difference.
		if previousCount, isKnown := previous.commitCounts[node]; isKnown && count >= previousCount {
			next.CommitRate += float64(count-previousCount) / seconds
		}
	}
	latencies := current.latencies
	for index, count := range previous.latencies {
		latencies[index] -= count
	}
	next.LatencyP50, next.LatencyP99 = latencies.estimateQuantile(0.5), latencies.estimateQuantile(0.99)
	h.samples = slices.Concat(h.samples[max(0, len(h.samples)+1-maxSampleCount):], []sample{next})
}

// estimateQuantile interpolates within a bucket and returns milliseconds, or nil without counts.
func (counts latencyCounts) estimateQuantile(quantile float64) *float64 {
	total := uint64(0)
	for _, count := range counts {
		total += count
	}
	if total == 0 {
		return nil
	}
	rank, lowerBound := quantile*float64(total), 0.0
	for index, bound := range gateway.LatencyBounds {
		count, upperBound := float64(counts[index]), bound.Seconds()*1000
		if rank <= count {
			return new(lowerBound + (upperBound-lowerBound)*rank/count)
		}
		rank, lowerBound = rank-count, upperBound
	}
	return &lowerBound
}
