package gateway

import (
	"cmp"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A prepare that is queued at a saturated shard holds locks and the watermark on
// its other shards. So each gateway limits its unanswered prepares for such a shard
// to one interval of that shard's votes. Further commits wait here, where they
// hold nothing, and beyond that are refused. See journal/hot-shard.md.
const (
	// The interval is at least minWindowInterval and medianLatencyFactor times the median
	// commit latency. A site that is slow as a whole is left to overloadLimiter.
	minWindowInterval   = 100 * time.Millisecond
	medianLatencyFactor = 3
	// Each sample moves the estimate of the median by 1/medianStepDivisor of its value.
	medianStepDivisor = 64

	minWindowSize = 16
	// maxSitePendingCount is divided among the gateways of a site, whatever they have measured. A worker's mailbox
	// has room for that many prepares and their decisions. A full one would block all messages to its node.
	maxSitePendingCount = 16 << 10
	// maxWaitingWindowCount bounds the commits that wait for a shard, in multiples of its window.
	maxWaitingWindowCount = 3

	// A shard that is silent for maxSampleDuration may have lost the prepares, and is limited only by maxSitePendingCount.
	maxSampleDuration = time.Second
	// maxLatencyEstimate bounds how long a backlog can postpone retransmission and resolution.
	maxLatencyEstimate = 500 * time.Millisecond
)

var errShardBacklogged = newError(pb.Error_THROTTLED, "a shard of the transaction is overloaded: too many commits wait for it")

// prepareWindow tracks this gateway's prepares for one shard. Like CoDel, it detects a
// standing queue by the lowest latency of an interval, which lock waits, lost
// messages and bursts do not raise.
type prepareWindow struct {
	pendingCount int
	// size limits pendingCount. It is zero, for no limit, unless the shard has a standing queue or waiting commits.
	size int
	// maxSize always limits pendingCount, unless it is zero.
	maxSize int
	// latency is the minLatency of the previous sample.
	latency time.Duration

	// A sample ends with the first interval that has a vote, because a long queue is answered in bursts.
	sampleDuration time.Duration
	voteCount      int
	minLatency     time.Duration
}

func (w *prepareWindow) isFull() bool { return w.getLimit() > 0 && w.pendingCount >= w.getLimit() }

func (w *prepareWindow) getLimit() int { return min(cmp.Or(w.size, w.maxSize), w.maxSize) }

// estimateLatency returns how long the shard's queue delays a vote. A full window is evidence even without a recent vote.
func (w *prepareWindow) estimateLatency() time.Duration {
	if w.isFull() {
		return maxLatencyEstimate
	}
	return w.latency
}

func (w *prepareWindow) recordVote(latency time.Duration) {
	if w.voteCount++; w.voteCount == 1 || latency < w.minLatency {
		w.minLatency = latency
	}
}

// reset forgets all measurements.
func (w *prepareWindow) reset() { *w = prepareWindow{pendingCount: w.pendingCount, maxSize: w.maxSize} }

// finishInterval sets size to the votes per interval. That lowers it while the
// latency exceeds the interval, and raises it while the latency is below.
func (w *prepareWindow) finishInterval(interval time.Duration, hasWaiters bool) {
	w.sampleDuration += interval
	if w.voteCount == 0 && w.pendingCount > 0 && w.sampleDuration < maxSampleDuration {
		return
	}
	next := prepareWindow{pendingCount: w.pendingCount, maxSize: w.maxSize, latency: min(w.minLatency, maxLatencyEstimate)}
	if w.minLatency > interval || w.size > 0 && hasWaiters && w.voteCount > 0 {
		next.size = max(int(time.Duration(w.voteCount)*interval/w.sampleDuration), minWindowSize)
	}
	*w = next
}

// windowSchedule times the intervals of all windows.
type windowSchedule struct {
	intervalStart time.Duration
	// medianLatency estimates the median time from the prepares to the outcome.
	medianLatency time.Duration
}

func (s *windowSchedule) recordLatency(latency time.Duration) {
	if step := s.medianLatency / medianStepDivisor; latency > s.medianLatency {
		s.medianLatency += step
	} else {
		s.medianLatency -= step
	}
	s.medianLatency = max(s.medianLatency, minWindowInterval/medianLatencyFactor)
}

// tickWindows resizes the windows at the end of an interval.
// tickWindows reports whether an interval has ended, which may have enlarged windows.
func (r *router) tickWindows(site *wire.SiteState) bool {
	now := r.env.Now()
	elapsed := now - r.schedule.intervalStart
	if elapsed < max(minWindowInterval, medianLatencyFactor*r.schedule.medianLatency) {
		return false
	}
	r.schedule.intervalStart = now
	share := maxSitePendingCount / max(len(site.ListLocalNodes()), 1)
	for shard := range r.routes {
		route := &r.routes[shard]
		// Clients send all one-shard commits to the leader's own node.
		if route.window.maxSize = share; route.leader == r.self {
			route.window.maxSize = maxSitePendingCount
		}
		route.window.finishInterval(elapsed, route.waiters.Len() > 0)
	}
	return true
}

// waitForRoutes returns true if a participant of t has no leader or a full window, so that call waits or is refused.
func (s *services) waitForRoutes(call *Call, t *transaction) bool {
	for index := range t.participants {
		switch route := &s.router.routes[t.participants[index].shard]; {
		case route.acceptsPrepares():
			continue
		case !route.isActive:
			route.waiters.pushBack(&call.waitLink, call)
		case route.waiters.Len() < maxWaitingWindowCount*route.window.getLimit():
			s.stats.WindowWaitCount.Add(1)
			route.waiters.pushBack(&call.waitLink, call)
		default:
			s.stats.ShardRefusalCount.Add(1)
			s.calls.finishCall(call, errShardBacklogged)
		}
		return true
	}
	return false
}

// resumeRouteWaiters resumes, in arrival order, the commits for which the window of route has room.
func (g *Gateway) resumeRouteWaiters(route *route) {
	for route.waiters.Len() > 0 && route.acceptsPrepares() {
		call := route.waiters.popFront()
		g.resumeCall(call)
	}
}

func (g *Gateway) resumeAllRouteWaiters() {
	for shard := range g.router.routes {
		g.resumeRouteWaiters(&g.router.routes[shard])
	}
}
