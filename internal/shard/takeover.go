package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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

type takeoverState struct {
	// replica is the one that may take over now, or nil.
	replica      *replica
	isIndexing   bool
	nextTakeover time.Duration
}

// paceTakeovers decides which replicas accept an offered leadership.
func (w *Worker) paceTakeovers() {
	state, now := &w.takeover, w.env.Now()
	if r := state.replica; r != nil && !r.isAwaitingTakeover() {
		state.replica, state.nextTakeover = nil, now+timing.TakeoverInterval
	}
	if state.replica == nil && now >= state.nextTakeover {
		if index := slices.IndexFunc(w.replicas, (*replica).isAwaitingTakeover); index >= 0 {
			state.replica = w.replicas[index]
		}
	}
	if state.replica != nil {
		state.replica.maybeBuildIndex()
	}
	for _, r := range w.replicas {
		r.raft.SetDeclinesLeadership(r.needsPreparation() && (r != state.replica || !r.store.IsIndexed()))
	}
}

func (r *replica) needsPreparation() bool { return r.store.DeltaBytes() > maxUnpreparedDeltaBytes }

func (r *replica) isAwaitingTakeover() bool {
	return !r.isClosed && r.raft.IsOfferedLeadership() && r.needsPreparation()
}

// maybeBuildIndex indexes the delta in the background, unless another replica of the worker does.
func (r *replica) maybeBuildIndex() {
	state := &r.worker.takeover
	if state.isIndexing || r.store.IsIndexed() {
		return
	}
	build := r.store.BeginIndexBuild()
	state.isIndexing = true
	r.runInfallibleJob(build.Run, func() {
		state.isIndexing = false
		r.store.FinishIndexBuild(build)
	})
}

// prepareSuccessors keeps the replicas that would lead next ready for it.
func (w *Worker) prepareSuccessors() {
	for _, r := range w.replicas {
		// During an election, the previous answer stands.
		if leader := r.raft.Leader(); leader != 0 {
			r.isSuccessor = r.leader == nil && r.state.Mode().Role.IsPrimary() && (leader == w.config.Node || r.findSuccessor(leader) == w.config.Node)
		}
		if !r.isSuccessor || r.catchUp != nil || r.state.IsStale() {
			continue
		}
		if r.needsPreparation() {
			r.maybeBuildIndex()
			r.store.KeepIndex()
		}
		if keys := r.store.TakeColdCounters(warmedCounterCount); len(keys) > 0 && !r.loads.isFull() {
			r.load(keys, func(*storage.Load) {})
		}
	}
}

// findSuccessor returns the node that campaigns first if leader fails, or zero.
func (r *replica) findSuccessor(leader kv.NodeID) kv.NodeID {
	w := r.worker
	if int(r.shard) >= len(w.site.Shards) {
		return 0
	}
	for _, placed := range w.site.Shards[r.shard].Nodes {
		if node := kv.NodeID(placed); node != leader && !w.host.IsDead(node) {
			return node
		}
	}
	return 0
}
