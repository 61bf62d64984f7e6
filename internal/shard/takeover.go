package shard

import (
	"math"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// A new leader needs an index of its delta and its counters in the row cache. The follower that
// would succeed a primary's leader keeps both. A node that returns is offered all its leaderships
// at once, so a worker takes them one at a time. See journal/returning-node.md.

const (
	// maxUnpreparedDeltaBytes is the delta that a new leader indexes in about a millisecond.
	// A shard with less has too little load to need any preparation.
	maxUnpreparedDeltaBytes = 512 << 10
	// warmedCounterCount bounds the counters that a successor loads per timing.WorkerMaintenanceInterval.
	warmedCounterCount = 16
)

// takeoverPacer prepares a worker's replicas for leading, one at a time.
type takeoverPacer struct {
	site *siteView
	// replica is the one that may take over now, or nil.
	replica      *replica
	isIndexing   bool
	nextTakeover time.Duration
	// slowUntil is when the node last drained for lack of CPU, or zero.
	slowUntil  time.Duration
	hasSlowCPU bool
}

// paceTakeovers decides which replicas accept an offered leadership.
func (p *takeoverPacer) paceTakeovers(replicas []*replica, now time.Duration) {
	if p.hasSlowCPU {
		p.slowUntil = now
	}
	if r := p.replica; r != nil && !r.isAwaitingTakeover() {
		p.replica, p.nextTakeover = nil, now+timing.TakeoverInterval
	}
	if p.replica == nil && now >= p.nextTakeover {
		if index := slices.IndexFunc(replicas, func(r *replica) bool { return r.isAwaitingTakeover() && !p.isTooEarly(r, now) }); index >= 0 {
			p.replica = replicas[index]
		}
	}
	if p.replica != nil {
		p.maybeBuildIndex(p.replica)
	}
	for _, r := range replicas {
		r.raft.SetDeclinesLeadership(r.needsPreparation() && (r != p.replica || !r.store.IsIndexed()) || r.wouldBlockOutageLog() || p.isTooEarly(r, now))
	}
}

// isTooEarly spreads the shards evenly over timing.SlowNodeReturnTime. A machine that cannot bear them is found out before it has them all.
func (p *takeoverPacer) isTooEarly(r *replica, now time.Duration) bool {
	if p.slowUntil == 0 || now-p.slowUntil >= timing.SlowNodeReturnTime {
		return false
	}
	_, fraction := math.Modf(float64(r.shard) * math.Phi)
	return (now - p.slowUntil).Seconds() < fraction*timing.SlowNodeReturnTime.Seconds()
}

func (r *replica) needsPreparation() bool { return r.store.DeltaBytes() > maxUnpreparedDeltaBytes }

func (r *replica) isAwaitingTakeover() bool {
	return !r.isClosed && r.raft.IsOfferedLeadership() && r.needsPreparation()
}

// maybeBuildIndex indexes the delta in the background, unless another replica of the worker does.
func (p *takeoverPacer) maybeBuildIndex(r *replica) {
	if p.isIndexing || r.store.IsIndexed() {
		return
	}
	build := r.store.BeginIndexBuild()
	p.isIndexing = true
	r.jobs.runInfallible(build.Run, func() {
		p.isIndexing = false
		r.store.FinishIndexBuild(build)
	})
}

// prepareSuccessors keeps the replicas that would lead next ready for it.
func (p *takeoverPacer) prepareSuccessors(replicas []*replica) {
	for _, r := range replicas {
		// During an election, the previous answer stands.
		if leader := r.raft.Leader(); leader != 0 {
			r.isSuccessor = r.leader == nil && r.state.Mode().Role.IsPrimary() && (leader == p.site.self || p.site.findSuccessor(r.shard, leader) == p.site.self)
		}
		if !r.isSuccessor || r.imports.catchUp != nil || r.state.IsStale() {
			continue
		}
		if r.needsPreparation() {
			p.maybeBuildIndex(r)
			r.store.KeepIndex()
		}
		if keys := r.store.TakeColdCounters(warmedCounterCount); len(keys) > 0 && !r.loads.isFull() {
			r.loads.load(keys, func(*storage.Load) {})
		}
	}
}
