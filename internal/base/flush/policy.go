// Package flush decides how long work collects before it is sent.
//
// Every packet, Raft entry and thread wake-up has a fixed cost, and a network gets
// slower with its packet rate. A node therefore has one interval, which follows its
// measured round trip and its load. Each queue on a request's path flushes at once if
// it has not flushed within that time, and otherwise when the time is over. On a fast
// network at light load, nothing waits. See journal/flush-policy.md.
package flush

import "time"

const (
	// The interval is at least the round trip divided by roundTripDivisor, so a hop takes a quarter longer on average.
	roundTripDivisor = 4
	// A round trip below slowRoundTrip is ignored, because a timer can fire a millisecond late.
	slowRoundTrip = 1500 * time.Microsecond
	// Each sample moves the estimate of the round trip by 1/medianStepDivisor, so it settles at their median.
	medianStepDivisor = 16

	// From lightRequestRate to busyRequestRate requests per second, the interval grows linearly to that of a busy node.
	lightRequestRate, busyRequestRate = 4_000, 24_000
	// A busy node has minBusyInterval or, in a large site, intervalPerNode for each node, which is 10,000 writes per second.
	minBusyInterval = time.Millisecond
	intervalPerNode = 100 * time.Microsecond
	// Beyond busyRequestRate the interval keeps growing, up to peakInterval. See journal/node-pass.md.
	peakInterval = 2 * time.Millisecond
	// intervalStep keeps the interval, and so the times of aligned flushes, from changing with every sample.
	intervalStep = minBusyInterval / 4
	// minPassBatch is the Intervals.Batch from which a node runs in passes. A timer cannot keep much shorter intervals.
	minPassBatch = 3 * intervalStep / 2
	// syncsPerProposal relates GetProposal to GetLogSync. See journal/thread-preemption.md.
	syncsPerProposal = 3
	// standbyLogSyncInterval adds to the lag. No client waits for a standby's log, whose batches arrive from all shards' leaders.
	standbyLogSyncInterval = 5 * time.Millisecond
	// rateWindow is the time constant of the request rate's moving average.
	rateWindow = 100 * time.Millisecond

	// MaxInterval bounds Intervals.Write.
	MaxInterval = 5 * time.Millisecond
	// MinStreamRequestCount is the number of unanswered requests from which a client's stream waits for
	// the interval. With fewer, each caller may be waiting for a response, and would only be slowed down.
	MinStreamRequestCount = 8
)

// Intervals are the minimum times between the flushes of a node's queues. The zero value delays nothing.
type Intervals struct {
	// Write applies to each connection with a peer or a client, and to the epoch fetches of a busy gateway.
	Write time.Duration
	// Batch applies to the event loops. Their batches cost no packets, so it depends only on the load.
	Batch time.Duration
	// FetchesShareWrites makes epoch fetches wait for the writes of data. On a fast network, that would multiply their latency.
	FetchesShareWrites bool
	// IsStandby means that the node's site follows the primary.
	IsStandby bool
}

// GetPass returns the interval of a busy node's passes, which replace Write and Batch. It is zero at a lower load.
func (intervals Intervals) GetPass() time.Duration {
	if intervals.Batch < minPassBatch {
		return 0
	}
	return intervals.Write
}

// GetRound returns the age at which an unanswered epoch fetch no longer holds back the next one.
func (intervals Intervals) GetRound() time.Duration { return max(intervals.Write*3/2, slowRoundTrip) }

// GetProposal is GetRound for a shard's Raft entries. Each costs CPU on three nodes, so a busy node waits longer.
func (intervals Intervals) GetProposal() time.Duration {
	return max(intervals.GetRound(), syncsPerProposal*intervals.GetLogSync())
}

// GetLogSync applies to the write-ahead log while no passes run. On a primary, it depends only on the load.
func (intervals Intervals) GetLogSync() time.Duration {
	if intervals.IsStandby {
		return standbyLogSyncInterval
	}
	return min(2*intervals.Batch, minBusyInterval)
}

// Policy derives a node's Intervals from its measurements. It has no clock. The zero value is ready for use.
type Policy struct {
	roundTrip time.Duration
	// requestRate is per second, as of requestCount requests at updateTime.
	requestRate  float64
	requestCount uint64
	updateTime   time.Duration
}

// RecordRoundTrip takes the time in which other nodes of the site have answered a message.
func (p *Policy) RecordRoundTrip(sample time.Duration) {
	step := max(p.roundTrip, slowRoundTrip) / medianStepDivisor
	p.roundTrip = min(max(sample, p.roundTrip-step), p.roundTrip+step)
}

// Update takes the node's client requests up to now, and returns the intervals for a site of nodeCount nodes.
func (p *Policy) Update(now time.Duration, requestCount uint64, nodeCount int) Intervals {
	p.requestRate = (p.requestRate*rateWindow.Seconds() + float64(requestCount-p.requestCount)) / (rateWindow + now - p.updateTime).Seconds()
	p.updateTime, p.requestCount = now, requestCount

	load := max((p.requestRate-lightRequestRate)/(busyRequestRate-lightRequestRate), 0)
	busyInterval := min(max(time.Duration(nodeCount)*intervalPerNode, minBusyInterval), MaxInterval)
	interval := min(time.Duration(load*float64(busyInterval)), max(busyInterval, peakInterval)).Round(intervalStep)
	intervals := Intervals{Write: interval, Batch: interval / 2}
	if p.roundTrip >= slowRoundTrip {
		intervals.FetchesShareWrites = interval > 0
		intervals.Write = min(max(interval, (p.roundTrip/roundTripDivisor).Round(intervalStep)), MaxInterval)
	}
	return intervals
}
