package gateway

import (
	"sort"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// refusalPercent is the share of the lag limit at which new writes are refused.
	// The rest is the margin in which admitted commits can still be acknowledged.
	refusalPercent = 80

	// firstMeasurementTimeout is how long commits wait for the first measurement of
	// the lag, which takes a few round trips after a start or a switchover. Refusing
	// them all would exhaust the clients' retry budgets.
	firstMeasurementTimeout = time.Second

	lagSampleInterval = 5 * time.Millisecond
	maxLagSampleCount = 4096
)

// lagMeter measures the age of the visible cut on this node's clock alone: the
// time since it sent the fetch for an epoch at or below the cut. Silence
// therefore counts as lag, and the result is never too low.
type lagMeter struct {
	limit      time.Duration
	isEnforced bool
	// samples are in ascending order, and hold the time at which each fetch was sent.
	samples []epochSample
	// isMeasured means that samples[0] is the newest one at or below the visible cut.
	isMeasured bool
}

func (m *lagMeter) addSample(sample epochSample) {
	if count := len(m.samples); count > 0 && sample.time-m.samples[count-1].time < lagSampleInterval {
		return
	}
	if len(m.samples) == maxLagSampleCount {
		// The cut is far behind. Halving the resolution only overstates the lag.
		for index := range maxLagSampleCount / 2 {
			m.samples[index] = m.samples[2*index]
		}
		m.samples = m.samples[:maxLagSampleCount/2]
	}
	m.samples = append(m.samples, sample)
}

// countSamplesUpTo returns the number of samples at or below timestamp.
func (m *lagMeter) countSamplesUpTo(timestamp kv.Timestamp) int {
	return sort.Search(len(m.samples), func(index int) bool { return m.samples[index].epoch.Timestamp() > timestamp })
}

func (m *lagMeter) advanceCut(visibleCut kv.Timestamp) {
	if count := m.countSamplesUpTo(visibleCut); count > 0 {
		m.samples, m.isMeasured = m.samples[count-1:], true
	}
}

// getAge returns the age of timestamp, or that of the oldest sample if timestamp is below it.
func (m *lagMeter) getAge(timestamp kv.Timestamp, now time.Duration) time.Duration {
	if len(m.samples) == 0 {
		return 0
	}
	return now - m.samples[max(0, m.countSamplesUpTo(timestamp)-1)].time
}

// isWithin reports whether the limit is lifted, or the lag is known to be below limit.
func (m *lagMeter) isWithin(limit, now time.Duration) bool {
	return !m.isEnforced || m.isMeasured && now-m.samples[0].time < limit
}

func (g *Gateway) isLagAdmissible() bool {
	return g.lag.isWithin(g.lag.limit*refusalPercent/100, g.env.Now())
}

func (g *Gateway) isAwaitingFirstMeasurement() bool {
	return g.lag.isEnforced && !g.lag.isMeasured && g.lag.getAge(0, g.env.Now()) < firstMeasurementTimeout
}

func (g *Gateway) resumeLagWaiters() {
	g.lagWaiters.drain(func(call *Call) { call.operation.resume(g, call) })
}

// mayAcknowledge reports whether a client may learn of a commit. If a forced
// failover then loses the commit, it lies within the reported window (P7).
func (g *Gateway) mayAcknowledge(commitTimestamp kv.Timestamp) bool {
	return g.lag.isWithin(g.lag.limit, g.env.Now()) || uint64(commitTimestamp) <= g.progress.GetCut()
}

// admitCommit returns an error if missing replicas, the standby's lag, or a participant's capacity or backlog forbid the commit.
func (g *Gateway) admitCommit(prepares []wire.Prepare) *pb.Error {
	if g.site.GetAwaitsRedundancy() {
		return newError(pb.Error_THROTTLED, "site %q has been promoted, and accepts writes once its replicas have caught up", g.site.Site)
	}
	if !g.isLagAdmissible() {
		g.stats.LagRefusalCount.Add(1)
		if !g.lag.isMeasured {
			return newError(pb.Error_THROTTLED, "node %d has not measured the standby's lag yet", g.config.NodeID)
		}
		return newError(pb.Error_THROTTLED, "the standby's lag is %v, and writes are refused from %d%% of the limit %v",
			g.lag.getAge(0, g.env.Now()).Round(time.Millisecond), refusalPercent, g.lag.limit)
	}
	for index := range prepares {
		if failure := g.predictRefusal(&prepares[index]); failure != wire.Failure_FAILURE_NONE {
			g.stats.OverloadRefusalCount.Add(1)
			return convertFailure(failure, nil)
		}
		if shard := prepares[index].Shard; !g.backlog.hasCapacity(kv.ShardID(shard)) {
			g.stats.BacklogRefusalCount.Add(1)
			return newError(pb.Error_THROTTLED, "writes to shard %d are slowed, because its standby replica is behind", shard)
		}
	}
	for index := range prepares {
		g.backlog.addCommit(kv.ShardID(prepares[index].Shard), len(prepares[index].Mutations))
	}
	return nil
}

// predictRefusal returns the failure that the leader has announced for prepare. The
// leader's own refusal would take memory and log space, which are what it lacks.
func (g *Gateway) predictRefusal(prepare *wire.Prepare) wire.Failure {
	route := &g.router.routes[prepare.Shard]
	if len(prepare.Mutations) > 0 {
		return route.writeFailure
	}
	return route.validationFailure
}

func (g *Gateway) tickAdmission() {
	now := g.env.Now()
	isPrimary := g.getRole().IsPrimary()
	var lag time.Duration
	if isPrimary && (g.lag.isEnforced || g.progress.GetVisibleCut() != 0) {
		lag = g.lag.getAge(0, now)
	}
	if isPrimary && !g.lag.isMeasured && !g.isAwaitingFirstMeasurement() {
		g.resumeLagWaiters()
	}
	g.stats.LagNanoseconds.Store(int64(lag))
	g.stats.WritesRefused.Store(isPrimary && !g.isLagAdmissible())

	if g.backlog.isUpdateDue(now) {
		var backlogs []*wire.ShardBacklog
		if g.lag.isEnforced {
			backlogs = g.progress.GetBacklogs()
		}
		g.stats.SlowedShardCount.Store(int64(g.backlog.updateCeilings(backlogs, &g.lag, now)))
	}
}
