package tasks

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxRunningPassCount is how many passes a node runs at once when they are late. Otherwise it runs one.
const maxRunningPassCount = 8

// expiryTask schedules the passes over the prefixes with a TTL, on the shards that this node leads.
// Their times are on the clock of wire.ClockSample.Age, so that another node can continue them.
type expiryTask struct {
	*Runner
	passes map[passKey]*expiryPass
	// due has the passes that are due and have no call in flight, with the most urgent first.
	due          []*expiryPass
	runningCount int
	nextSchedule time.Duration
}

type passKey struct {
	prefix string
	shard  kv.ShardID
}

func (e *expiryTask) advance() {
	if e.env.Now() >= e.nextSchedule {
		e.nextSchedule = e.env.Now() + timing.PassScheduleInterval
		e.schedulePasses()
	}
	e.startPasses()
}

// schedulePasses follows the catalog and the leaderships, and lists the passes that are due.
func (e *expiryTask) schedulePasses() {
	previous, maxDelay := e.passes, time.Duration(0)
	if e.due = nil; len(previous) == 0 && e.clock.last.sample == nil {
		return
	}
	e.passes = make(map[passKey]*expiryPass, len(previous))
	age := e.clock.getReading().GetAge()
	for _, policy := range e.clock.catalog.ListPolicies() {
		for shard := range kv.ShardID(len(e.site.Shards)) {
			if policy.TtlMs == 0 || !e.gateway.IsLocalLeader(shard) {
				continue
			}
			key := passKey{string(policy.Prefix), shard}
			pass := previous[key]
			if pass == nil {
				pass = &expiryPass{task: e, passKey: key, dueAge: age, batchLimit: maxBatchKeyCount}
			}
			if e.passes[key], pass.ttl = pass, catalog.ConvertMilliseconds(policy.TtlMs); pass.isIdle() {
				pass.dueAge = max(pass.startAge+getPassInterval(policy), min(pass.dueAge, age))
			}
			if delay := age - pass.dueAge; delay >= 0 {
				if maxDelay = max(maxDelay, delay); !pass.isRunning && e.env.Now() >= pass.retryTime {
					e.due = append(e.due, pass)
				}
			}
		}
	}
	slices.SortStableFunc(e.due, func(left, right *expiryPass) int { return cmp.Compare(right.getUrgency(age), left.getUrgency(age)) })
	e.Stats.ExpiryDelayNanoseconds.Store(int64(maxDelay))
}

func getPassInterval(policy *pb.Policy) time.Duration {
	minInterval := timing.MinAgePassInterval
	if policy.TtlField != "" {
		minInterval = timing.MinFieldPassInterval
	}
	return min(max(catalog.ConvertMilliseconds(policy.TtlMs)/6, minInterval), timing.MaxPassInterval)
}

// getUrgency returns the share of its slack by which the pass is late at age.
func (p *expiryPass) getUrgency(age time.Duration) float64 {
	return float64(age-p.dueAge) / float64(min(p.ttl/16+timing.MinPassSlack, timing.MaxPassSlack))
}

// startPasses starts a step of as many passes as their urgency justifies.
func (e *expiryTask) startPasses() {
	for len(e.due) > 0 && !e.isPaused() {
		pass := e.due[0]
		// The maximum applies from half of the slack on.
		urgency := pass.getUrgency(e.clock.getReading().GetAge())
		if e.runningCount > min(int(2*maxRunningPassCount*urgency), maxRunningPassCount-1) {
			return
		}
		e.due, e.runningCount, pass.isRunning = e.due[1:], e.runningCount+1, true
		pass.startStep()
	}
}

// finishStep continues with pass, unless it has ended, has failed or is no longer this node's.
func (e *expiryTask) finishStep(pass *expiryPass) {
	e.runningCount, pass.isRunning = e.runningCount-1, false
	if age := e.clock.getReading().GetAge(); !pass.isIdle() && e.env.Now() >= pass.retryTime && e.passes[pass.passKey] == pass {
		index, _ := slices.BinarySearchFunc(e.due, pass.getUrgency(age), func(other *expiryPass, urgency float64) int {
			return cmp.Compare(urgency, other.getUrgency(age))
		})
		e.due = slices.Insert(e.due, index, pass)
	}
	e.startPasses()
}

func (e *expiryTask) isPaused() bool {
	return !e.mayWrite() || e.clock.isRestoring || !e.clock.hasCurrentHorizons()
}

// newFilter returns the filter of the rows under prefix that are due now, or nil if it has no TTL or none can be.
func (e *expiryTask) newFilter(prefix []byte) *wire.ExpiryFilter {
	policies, filter := e.clock.catalog.ListPolicies(), &wire.ExpiryFilter{}
	index := slices.IndexFunc(policies, func(policy *pb.Policy) bool { return policy.TtlMs != 0 && bytes.Equal(policy.Prefix, prefix) })
	if index < 0 {
		return nil
	}
	addBound := func(prefix []byte, periodMs uint64, usesUptime bool) {
		maxVersion := findHorizon(e.clock.horizons, catalog.ConvertMilliseconds(periodMs), usesUptime).getTimestamp()
		filter.Bounds = append(filter.Bounds, &wire.ExpiryFilter_VersionBound{Prefix: prefix, MaxVersion: maxVersion})
	}
	if policy := policies[index]; policy.TtlField == "" {
		addBound(prefix, policy.TtlMs, false)
	} else {
		filter.Field, filter.MaxTime = policy.TtlField, e.clock.getReading().GetTrustedTime()-int64(catalog.ConvertMilliseconds(policy.TtlMs))
	}
	for _, other := range policies {
		if other.ImmutableMs != 0 && (bytes.HasPrefix(other.Prefix, prefix) || bytes.HasPrefix(prefix, other.Prefix)) {
			addBound(other.Prefix, other.ImmutableMs, true)
		}
	}
	for _, bound := range filter.Bounds {
		if bound.MaxVersion == 0 && bytes.HasPrefix(prefix, bound.Prefix) {
			return nil
		}
	}
	return filter
}
