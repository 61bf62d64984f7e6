package gateway

import (
	"cmp"
	"math"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// refusalPercent is the share of the lag limit at which new writes are refused.
	// The rest is the margin in which admitted commits can still be acknowledged.
	refusalPercent = 80
)

// admissionControl decides which commits may start, and which may be acknowledged (P6, P7).
type admissionControl struct {
	// lastFetchTime is when the last served epoch fetch was sent.
	lastFetchTime, lastFetchRoundTrip time.Duration
	env                               actor.Env
	config                            Config
	stats                             *Stats
	site                              *wire.SiteState
	progress                          *wire.SiteProgress
	lag                               lagMeter
	queries                           lagQueries
	backlog                           backlogLimiter
	// lease is nil unless a witness votes.
	lease *readLease

	oversized oversizedReservation
}

func newAdmissionControl(env actor.Env, config Config, stats *Stats) *admissionControl {
	a := &admissionControl{env: env, config: config, stats: stats, lag: lagMeter{limit: config.LagLimit}}
	a.reset()
	return a
}

// reset forgets the measurements of a timeline.
func (a *admissionControl) reset() {
	a.lag = lagMeter{limit: a.lag.limit, isEnforced: a.lag.isEnforced}
	a.queries = lagQueries{}
	a.backlog = newBacklogLimiter(a.config.ShardCount, a.lag.limit)
}

func (a *admissionControl) setSite(site *wire.SiteState) {
	a.site = site
	a.lag.isEnforced = site.IsLimitEnforced()
	if limit := site.GetEnforcedLagLimit(a.config.LagLimit); limit != a.lag.limit {
		a.lag.limit, a.backlog = limit, newBacklogLimiter(a.config.ShardCount, limit)
	}
}

// setProgress takes nil, or the progress of the site's timeline.
func (a *admissionControl) setProgress(progress *wire.SiteProgress) {
	a.progress = progress
	a.lag.advanceCut(kv.Timestamp(progress.GetVisibleCut()))
}

func (a *admissionControl) getRefusalLag() time.Duration { return a.lag.limit * refusalPercent / 100 }

func (a *admissionControl) isLagAdmissible() bool {
	return a.lag.isWithin(a.getRefusalLag(), a.env.Now())
}

func (a *admissionControl) isAwaitingFirstMeasurement() bool {
	return a.lag.isEnforced && !a.lag.isMeasured && a.lag.getAge(0, a.env.Now()) < timing.FirstLagMeasurementTimeout
}

// mayAcknowledge reports whether a client may learn of a commit. If a forced
// failover then loses the commit, it lies within the reported window (P7).
func (a *admissionControl) mayAcknowledge(commitTimestamp kv.Timestamp) bool {
	now := a.env.Now()
	return a.lag.isWithin(a.lag.limit, now) && a.isLimitStateCurrent(now) && !a.mayBeReplaced(now) || a.isIrrevocable(commitTimestamp)
}

// mayBeReplaced reports whether the other site may have been promoted through the witness. That can precede the lag limit.
func (a *admissionControl) mayBeReplaced(now time.Duration) bool {
	return a.lease != nil && now >= a.lease.getExpiry()
}

func (a *admissionControl) isIrrevocable(timestamp kv.Timestamp) bool {
	return timestamp <= a.site.GetLimitPolicy().GetIrrevocableTimestamp(a.progress)
}

// isLimitStateCurrent extends the exemption by the last fetch's round trip, so that a slow site still acknowledges commits.
func (a *admissionControl) isLimitStateCurrent(now time.Duration) bool {
	return now-min(a.lastFetchRoundTrip, a.lag.limit/2) < a.getExemptionEnd()
}

// getExemptionEnd returns until when this node may rely on a lifted lag limit. It may have
// missed the limit's return, which only an epoch fetch would show.
func (a *admissionControl) getExemptionEnd() time.Duration {
	if !a.site.UsesReadLease() || a.site.RequiresReadLease() {
		return math.MaxInt64
	}
	return a.lastFetchTime + timing.LeaseExemptionLifetime
}

// isConfirmed reports whether the standby has timestamp, or the lag limit is lifted.
func (a *admissionControl) isConfirmed(timestamp kv.Timestamp) bool {
	return !a.lag.isEnforced || a.isIrrevocable(timestamp)
}

func (a *admissionControl) checkPromotionWaits() *pb.Error {
	if a.site.GetAwaitsRedundancy() {
		return newError(pb.Error_THROTTLED, "site %q has been promoted, and accepts writes once its replicas have caught up, or after `%s`",
			a.site.Site, wire.FormatFewerReplicasCommand(a.site.Site))
	}
	if a.site.GetLeaseWaitMs() != 0 {
		return newError(pb.Error_THROTTLED, "site %q has been promoted, and accepts writes once the old primary's read lease has expired", a.site.Site)
	}
	return nil
}

func (a *admissionControl) checkLag() *pb.Error {
	if a.isLagAdmissible() {
		return nil
	}
	return a.newLagError()
}

// admitCommit returns an error if missing replicas, the standby's lag, or a participant's capacity or backlog forbid the commit.
func (a *admissionControl) admitCommit(caller *Caller, prepares []wire.Prepare, routes []route) *pb.Error {
	if err := a.checkPromotionWaits(); err != nil {
		return err
	}
	if err := a.checkLag(); err != nil {
		a.stats.LagRefusalCount.Add(1)
		return err
	}
	transactionBytes, isOversized := measureMutations(prepares), false
	for index := range prepares {
		route := &routes[prepares[index].Shard]
		isOversized = isOversized || route.exceedsMaxWriteBytes(&prepares[index], transactionBytes)
		if failure := route.predictRefusal(&prepares[index]); failure != wire.Failure_FAILURE_NONE {
			if failure == wire.Failure_FAILURE_LOW_DISK_SPACE {
				a.stats.DiskRefusalCount.Add(1)
			} else {
				a.stats.OverloadRefusalCount.Add(1)
			}
			return convertFailure(failure, nil)
		}
		if shard := prepares[index].Shard; !a.backlog.hasCapacity(kv.ShardID(shard)) {
			a.stats.BacklogRefusalCount.Add(1)
			return newError(pb.Error_THROTTLED, "writes to shard %d are slowed, because its standby replica is behind (node %d); %s",
				shard, a.backlog.trends[shard].node, wire.StandbyLagRemedy)
		}
	}
	if isOversized && !a.oversized.tryAdmitImmediately(caller, prepares[0].Priority, transactionBytes, a.env.Now()) &&
		!a.oversized.tryAdmit(prepares[0].Priority, transactionBytes, a.env.Now()) {
		a.stats.OverloadRefusalCount.Add(1)
		return convertFailure(wire.Failure_FAILURE_OVERLOADED, nil)
	}
	if !isOversized && transactionBytes > 0 {
		a.oversized.removeCommit(prepares[0].Priority, transactionBytes)
	}
	for index := range prepares {
		a.backlog.addCommit(kv.ShardID(prepares[index].Shard), len(prepares[index].Mutations))
	}
	return nil
}

func (a *admissionControl) newLagError() *pb.Error {
	cause := cmp.Or(a.progress.GetLagCause(), "`plimsoll status` shows the cause")
	if !a.lag.isMeasured {
		code := pb.Error_THROTTLED
		if a.lag.getAge(0, a.env.Now()) < a.getRefusalLag() {
			// A node that has run for longer may still admit writes, and clients try one only after UNAVAILABLE.
			code = pb.Error_UNAVAILABLE
		}
		return newError(code, "node %d has not measured the standby's lag yet: %s", a.config.NodeID, cause)
	}
	return newError(pb.Error_THROTTLED, "the standby's lag is %v, and writes are refused from %d%% of the limit %v: %s",
		a.lag.getAge(0, a.env.Now()).Round(time.Millisecond), refusalPercent, a.lag.limit, cause)
}

// predictRefusal returns the failure that the leader has announced for prepare. The
// leader's own refusal would take memory and log space, which are what it lacks.
func (r *route) predictRefusal(prepare *wire.Prepare) wire.Failure {
	if r.countsAsWrite(prepare) {
		return r.announcement.GetWriteFailure()
	}
	return r.announcement.GetValidationFailure()
}

func (r *route) exceedsMaxWriteBytes(prepare *wire.Prepare, transactionBytes int) bool {
	limit := int(r.announcement.GetMaxWriteBytes())
	return limit > 0 && transactionBytes > limit && r.countsAsWrite(prepare)
}

func (r *route) countsAsWrite(prepare *wire.Prepare) bool {
	return len(prepare.Mutations) > 0 && (!r.announcement.GetAcceptsDeletes() || !kv.Mutations(prepare.Mutations).IsDeletion())
}

// hasWrites reports whether a transaction can store a row. The deletion of an empty range can leave a tombstone.
func hasWrites(prepares []wire.Prepare) bool {
	for index := range prepares {
		if len(prepares[index].Mutations) > 0 || prepares[index].DeletedRangeCount > 0 {
			return true
		}
	}
	return false
}

func measureMutations(prepares []wire.Prepare) (byteCount int) {
	for index := range prepares {
		byteCount += len(prepares[index].Mutations)
	}
	return byteCount
}

func (a *admissionControl) tick() {
	a.maybeQueryLag()
	now := a.env.Now()
	isPrimary := a.site.GetMode().GetRole().IsPrimary()
	var lag time.Duration
	if isPrimary && (a.lag.isEnforced || a.progress.GetVisibleCut() != 0) {
		lag = a.lag.getAge(0, now)
	}
	a.stats.LagNanoseconds.Store(int64(lag))
	a.stats.WritesRefused.Store(isPrimary && !a.isLagAdmissible())
	a.stats.IsAtLagLimit.Store(isPrimary && !a.isLagAdmissible() && !a.isAwaitingFirstMeasurement())

	if a.backlog.isUpdateDue(now) {
		var backlogs []*wire.ShardBacklog
		if a.lag.isEnforced {
			backlogs = a.progress.GetBacklogs()
		}
		a.stats.SlowedShardCount.Store(int64(a.backlog.updateCeilings(backlogs, &a.lag, now)))
	}
}
