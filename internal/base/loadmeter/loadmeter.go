// Package loadmeter turns the busy times of a node's actors into the wire.Load
// messages that make its workers shed leaderships. The event loop and the
// simulator both use it, so it has no clock. See journal/hot-shard.md.
package loadmeter

import (
	"math"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// MinSheddingNodeCount is the smallest site that sheds. In a smaller one, a node's
// leaderships would overload the few others, so its load counts as zero.
const MinSheddingNodeCount = 5

// SheddingPercent is the load from which a node hands leaderships to less loaded
// followers. Clients follow the leaders, so the gateway's work moves too.
const SheddingPercent = 80

const (
	sampleInterval = 100 * time.Millisecond
	// The load is averaged over about averagedSampleCount intervals, so that one slow batch moves no leader.
	averagedSampleCount = 4
	// The workers shed round-robin, slowly enough for the load to show the effect.
	samplesPerSlot = 2
	// Balancing follows the speed of the machines, so its average is longer and its slots are further apart.
	balancingSampleCount, samplesPerBalancingSlot = 50, 8
	// Below minBalancedShare, a node's workers are too idle for fewer leaderships to shorten their queues.
	minBalancedShare = 0.15
	// The load of a node with fewer than minSheddingRequestRate requests per second is not caused by its leaderships.
	minSheddingRequestRate = 500
	// From minBalancingRequestRate on, requests wait for each other in the mailboxes.
	minBalancingRequestRate = 6500
	// An actor whose busy share is within bottleneckMargin of the highest counts as a bottleneck.
	bottleneckMargin = 0.1
)

// Node is the state of the measured node at one time.
type Node struct {
	SiteNodeCount int
	// RequestCount is the total of the clients' requests.
	RequestCount uint64
	// QueueTime is the total time for which EventCount events have waited in the mailboxes.
	QueueTime  time.Duration
	EventCount uint64
}

// Meter measures the share of time for which each actor is busy. Only its timers are safe for concurrent use.
type Meter struct {
	lastTime time.Duration
	// These slices are indexed by actor.ID. busyTimes has the totals of the timers at lastTime.
	timers    []BusyTimer
	busyTimes []time.Duration
	// shares are averages over averagedSampleCount samples, and longShares over balancingSampleCount.
	shares, longShares []float64
	queueDelay         delayAverage
	// requestRate is per second, averaged like shares, as of requestCount requests.
	requestRate  float64
	requestCount uint64
	// mayShed lasts until an overload has ended, because the overload itself lowers the rate.
	mayShed bool
	// sampleCount selects the worker that may shed a leadership.
	sampleCount int
}

// New returns a meter for a node of actorCount actors, whose clock starts at zero.
func New(actorCount int) *Meter {
	return &Meter{
		timers: make([]BusyTimer, actorCount), busyTimes: make([]time.Duration, actorCount),
		shares: make([]float64, actorCount), longShares: make([]float64, actorCount),
	}
}

// GetTimer returns the timer with which the loop of an actor measures its batches.
func (m *Meter) GetTimer(id actor.ID) *BusyTimer { return &m.timers[id] }

// MaybePublish calls send for each worker, unless the previous sample is younger than sampleInterval.
func (m *Meter) MaybePublish(now time.Duration, node Node, send func(worker actor.ID, load *wire.Load)) {
	elapsed := now - m.lastTime
	if elapsed < sampleInterval {
		return
	}
	m.lastTime, m.sampleCount = now, m.sampleCount+1
	for id := range m.shares {
		busyTime := m.timers[id].GetTotal(now)
		share := float64(busyTime-m.busyTimes[id]) / float64(elapsed)
		m.shares[id] += (share - m.shares[id]) / averagedSampleCount
		m.longShares[id] += (share - m.longShares[id]) / balancingSampleCount
		m.busyTimes[id] = busyTime
	}
	highest := slices.Max(m.shares)
	if node.SiteNodeCount < MinSheddingNodeCount {
		highest = 0
	}
	m.requestRate += (float64(node.RequestCount-m.requestCount)/elapsed.Seconds() - m.requestRate) / averagedSampleCount
	m.requestCount, m.mayShed = node.RequestCount, m.requestRate >= minSheddingRequestRate || m.mayShed && 100*highest >= SheddingPercent
	workerShares := m.shares[actor.FirstWorker:]
	queueDelayUs, balancingWorker := m.planBalancing(node)
	for index, share := range workerShares {
		// The shards of another worker do not relieve the busiest one.
		isBottleneck := max(share, slices.Max(m.shares[:actor.FirstWorker])) >= highest-bottleneckMargin
		send(actor.FirstWorker+actor.ID(index), &wire.Load{
			Percent:         uint32(100 * min(highest, 1)),
			QueueDelayUs:    queueDelayUs,
			MayBalance:      index == balancingWorker,
			IsBusiestWorker: share == highest,
			MayShed:         index*samplesPerSlot == m.sampleCount%(samplesPerSlot*len(workerShares)) && m.mayShed && isBottleneck,
		})
	}
}

// planBalancing returns wire.Load.QueueDelayUs, and the index of the worker that may balance now, or -1.
func (m *Meter) planBalancing(node Node) (queueDelayUs uint32, worker int) {
	if queueDelayUs = m.queueDelay.addSample(node.QueueTime, node.EventCount); node.SiteNodeCount < MinSheddingNodeCount || m.requestRate < minBalancingRequestRate {
		return 0, -1
	}
	workerShares, meanShare := m.longShares[actor.FirstWorker:], 0.0
	for _, share := range workerShares {
		meanShare += share / float64(len(workerShares))
	}
	worker = m.sampleCount / samplesPerBalancingSlot % len(workerShares)
	if m.sampleCount%samplesPerBalancingSlot != 0 || workerShares[worker] < meanShare || meanShare < minBalancedShare {
		worker = -1
	}
	return queueDelayUs, worker
}

// delayAverage is a moving geometric mean, which one long pause does not dominate.
type delayAverage struct {
	total      time.Duration
	eventCount uint64
	logarithm  float64
}

// addSample takes running totals, and returns the average in microseconds.
func (a *delayAverage) addSample(total time.Duration, eventCount uint64) uint32 {
	if eventCount > a.eventCount {
		mean := float64((total - a.total).Microseconds()) / float64(eventCount-a.eventCount)
		a.logarithm += (math.Log1p(mean) - a.logarithm) / balancingSampleCount
	}
	a.total, a.eventCount = total, eventCount
	return uint32(math.Expm1(a.logarithm))
}
