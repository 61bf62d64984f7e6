package statuspage

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

const (
	// SampleInterval is the time between calls to Page.RecordSample.
	SampleInterval = time.Second
	maxSampleCount = 300
	// After a longer interval, the process was paused and what it knows of its peers is outdated.
	maxSampleInterval = 2 * SampleInterval
)

// sample describes one SampleInterval.
type sample struct {
	UnixMilliseconds int64 `json:"time_ms"`
	// The rates cover the site, and the latencies this node.
	// IsPartial means that the node could not know the site's rates, so that they cover only some nodes.
	IsPartial     bool    `json:"partial,omitempty"`
	CommitRate    float64 `json:"commit_rate"`
	ThrottledRate float64 `json:"throttled_rate"`
	// The latencies are nil if the node acknowledged no commit.
	LatencyP50 *float64 `json:"latency_p50_ms"`
	LatencyP99 *float64 `json:"latency_p99_ms"`
	// Lag is nil unless the node measures it.
	Lag *uint64 `json:"lag_ms"`
}

type latencyCounts [len(stagetime.Bounds) + 1]uint64

// totals holds the counters at one instant.
type totals struct {
	time      time.Time
	nodes     map[uint32]*pb.NodeStatus
	latencies latencyCounts
	isPartial bool
}

// getLag returns nil unless status is of a primary that has heard of a cut on its timeline, from a node that is in contact with its site.
func getLag(status *pb.SiteStatus) (milliseconds *uint64) {
	if status.Role != pb.SiteRole_PRIMARY || !health.KnowsSiteFigures(status) || status.Standby.GetLagMs() == 0 || status.Standby.GetVisibleCut() == 0 {
		return nil
	}
	return new(status.Standby.LagMs)
}

func readTotals(now time.Time, status *pb.SiteStatus, stats *gateway.Stats) totals {
	result := totals{time: now, nodes: map[uint32]*pb.NodeStatus{}, isPartial: !health.KnowsSiteFigures(status)}
	for _, node := range status.Nodes {
		if node.Alive {
			result.nodes[node.Id] = node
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

// addRates adds one node's rates. They are on that node's clock, because its counters can
// arrive late. interval applies to a node of the first release, which reports no uptime.
func (s *sample) addRates(previous, current *pb.NodeStatus, interval time.Duration) {
	if current.UptimeMs != 0 {
		interval = time.Duration(int64(current.UptimeMs)-int64(previous.GetUptimeMs())) * time.Millisecond
	}
	previousThrottled, currentThrottled := previous.GetAdmission().GetThrottledCount(), current.GetAdmission().GetThrottledCount()
	// A node that restarted, or was considered dead, has no usable difference.
	if previous == nil || interval <= 0 || current.CommitCount < previous.CommitCount || currentThrottled < previousThrottled {
		return
	}
	s.CommitRate += float64(current.CommitCount-previous.CommitCount) / interval.Seconds()
	s.ThrottledRate += float64(currentThrottled-previousThrottled) / interval.Seconds()
}

func (h *history) record(current totals, lagMilliseconds *uint64) {
	previous, interval := h.previous, current.time.Sub(h.previous.time)
	if interval < SampleInterval/2 {
		// A late tick is followed by a punctual one.
		return
	}
	if h.previous = current; interval > maxSampleInterval {
		return
	}
	next := sample{UnixMilliseconds: current.time.UnixMilli(), Lag: lagMilliseconds, IsPartial: previous.isPartial || current.isPartial}
	for id, node := range current.nodes {
		next.addRates(previous.nodes[id], node, interval)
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
	for index, bound := range stagetime.Bounds {
		count, upperBound := float64(counts[index]), bound.Seconds()*1000
		if rank <= count {
			return new(lowerBound + (upperBound-lowerBound)*rank/count)
		}
		rank, lowerBound = rank-count, upperBound
	}
	return &lowerBound
}
