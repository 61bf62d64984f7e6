package bench

import (
	"errors"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// The limits that define the headline rate.
const (
	latencyLimit = 50 * time.Millisecond
	lagLimit     = time.Second
)

// Measurement describes the measured window of a Stage.
type Measurement struct {
	// Rate is the offered rate.
	Rate     float64
	Duration time.Duration
	// CommitCount and ReadCount count the acknowledgments that arrived in the window.
	CommitCount, ReadCount uint64

	// The latencies, misses and retries belong to the operations whose intended start is in the window.
	OneShardLatency, CrossShardLatency, ReadLatency Histogram
	LatencyByKind                                   map[string]*Histogram
	MissCountByCause                                map[string]uint64
	ReadMissCount, RetryCount                       uint64

	// StartDelay is from an operation's intended start until the client has it, and ClientQueue a request's wait there.
	StartDelay, ClientQueue Histogram

	StandbyLag Histogram
	// UnreadLagSampleCount counts the samples of StandbyLag that the standby confirmed, but whose row it did not serve.
	UnreadLagSampleCount uint64
	// StandbyRoundTrip is a generator's fastest standby read, the highest of all generators.
	StandbyRoundTrip time.Duration
	LongestStall     time.Duration
	// AuditCounts counts the completed audits by workload.Site, and AuditErrorCount the failed scans.
	AuditCounts     [2]uint64
	AuditErrorCount uint64
	Usage           Usage
	// Timeline is the final result of Run.GetTimeline.
	Timeline []uint64
	// feedSamples are some of the first generator's commits, if it consumes the change feed.
	feedSamples []timedPosition
}

// merge adds the figures of other, which covers the same window.
func (m *Measurement) merge(other *Measurement) {
	m.CommitCount += other.CommitCount
	m.ReadCount += other.ReadCount
	m.OneShardLatency.Merge(other.OneShardLatency)
	m.CrossShardLatency.Merge(other.CrossShardLatency)
	m.ReadLatency.Merge(other.ReadLatency)
	for kind, latency := range other.LatencyByKind {
		m.getKindLatency(kind).Merge(*latency)
	}
	for cause, count := range other.MissCountByCause {
		m.addMisses(cause, count)
	}
	m.ReadMissCount += other.ReadMissCount
	m.RetryCount += other.RetryCount
	m.StartDelay.Merge(other.StartDelay)
	m.ClientQueue.Merge(other.ClientQueue)
	m.StandbyLag.Merge(other.StandbyLag)
	m.UnreadLagSampleCount += other.UnreadLagSampleCount
	m.StandbyRoundTrip = max(m.StandbyRoundTrip, other.StandbyRoundTrip)
	m.LongestStall = max(m.LongestStall, other.LongestStall)
	m.Usage.ClientCPU += other.Usage.ClientCPU
	m.Timeline = addCounts(m.Timeline, other.Timeline)
}

func (m *Measurement) getKindLatency(kind string) *Histogram {
	latency := m.LatencyByKind[kind]
	if latency == nil {
		if m.LatencyByKind == nil {
			m.LatencyByKind = make(map[string]*Histogram)
		}
		latency = new(Histogram)
		m.LatencyByKind[kind] = latency
	}
	return latency
}

func (m *Measurement) addMisses(cause string, count uint64) {
	if m.MissCountByCause == nil {
		m.MissCountByCause = make(map[string]uint64)
	}
	m.MissCountByCause[cause] += count
}

// mergeLatency returns the latencies of all read-write transactions.
func (m *Measurement) mergeLatency() *Histogram {
	var latency Histogram
	latency.Merge(m.OneShardLatency)
	latency.Merge(m.CrossShardLatency)
	return &latency
}

func (m *Measurement) isWithinLimits() bool {
	return m.CommitCount > 0 && m.mergeLatency().Percentile(99) <= latencyLimit && m.StandbyLag.Max <= lagLimit
}

// classifyMiss returns the key of err in Measurement.MissCountByCause.
func classifyMiss(err error) string {
	for _, candidate := range []struct {
		err   error
		cause string
	}{
		{errDropped, "dropped"},
		{client.ErrOutcomeUnknown, "outcome_unknown"},
		{client.ErrThrottled, "throttled"},
		{client.ErrConflict, "conflict"},
		{client.ErrSnapshotExpired, "snapshot_expired"},
		{client.ErrUnavailable, "unavailable"},
		{workload.ErrViolation, "violation"},
	} {
		if errors.Is(err, candidate.err) {
			return candidate.cause
		}
	}
	return "other"
}

// sample is the result of one operation.
type sample struct {
	kind                                   string
	isRead, isCrossShard                   bool
	isIntendedInWindow, isFinishedInWindow bool
	finishTime, latency                    time.Duration
	// stall is the longest stall of the operation's shards at finishTime.
	stall      time.Duration
	retryCount uint64
	err        error
}

// recentActivity describes the read-write transactions since the last progress line.
type recentActivity struct {
	commitCount, missCount, retryCount uint64
	latency                            Histogram
	longestStall                       time.Duration
	lastError                          error
}

// collector accumulates the samples of a Run.
type collector struct {
	mutex       sync.Mutex
	measurement Measurement
	recent      recentActivity
}

func (c *collector) addSample(added sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if added.isRead {
		c.measurement.addRead(added)
		return
	}
	c.measurement.addTransaction(added)
	c.recent.latency.Add(added.latency)
	c.recent.longestStall = max(c.recent.longestStall, added.stall)
	c.recent.retryCount += added.retryCount
	if added.err == nil {
		c.recent.commitCount++
	} else {
		c.recent.missCount++
		c.recent.lastError = added.err
	}
}

func (m *Measurement) addRead(added sample) {
	if added.err == nil && added.isFinishedInWindow {
		m.ReadCount++
	}
	if added.isIntendedInWindow {
		m.ReadLatency.Add(added.latency)
		if added.err != nil {
			m.ReadMissCount++
		}
	}
}

func (m *Measurement) addTransaction(added sample) {
	if added.err == nil {
		interval := int(added.finishTime / TimelineInterval)
		m.Timeline = extendTo(m.Timeline, interval+1)
		m.Timeline[interval]++
		if added.isFinishedInWindow {
			m.CommitCount++
		}
	}
	if !added.isIntendedInWindow {
		return
	}
	m.RetryCount += added.retryCount
	m.getKindLatency(added.kind).Add(added.latency)
	if added.isCrossShard {
		m.CrossShardLatency.Add(added.latency)
	} else {
		m.OneShardLatency.Add(added.latency)
	}
	if added.err != nil {
		m.addMisses(classifyMiss(added.err), 1)
	}
}

// copyTimeline returns the first length intervals of the timeline.
func (c *collector) copyTimeline(length int) []uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	timeline := make([]uint64, length)
	copy(timeline, c.measurement.Timeline)
	return timeline
}

// takeRecent returns and resets the recent activity.
func (c *collector) takeRecent() recentActivity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recent := c.recent
	c.recent = recentActivity{}
	return recent
}
