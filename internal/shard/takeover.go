package shard

import (
	"slices"
	"time"
)

// A new leader needs an index of its delta, and starts with an empty row cache. A node that
// returns is offered all its leaderships at once, so a worker takes them one at a time, and
// builds each index in the background first. See journal/returning-node.md.

const (
	// maxUnpreparedDeltaBytes is the delta that a new leader indexes in about a millisecond.
	// A shard with less has too little load to need any preparation.
	maxUnpreparedDeltaBytes = 512 << 10
	// takeoverInterval lets a new leader cache its hottest rows before the next one begins.
	takeoverInterval = 300 * time.Millisecond
)

type takeoverState struct {
	// replica is the one whose turn it is, or nil.
	replica    *replica
	isIndexing bool
	nextTurn   time.Duration
}

// paceTakeovers decides which replicas accept an offered leadership.
func (w *Worker) paceTakeovers() {
	state, now := &w.takeover, w.env.Now()
	if r := state.replica; r != nil && !r.isAwaitingTakeover() {
		state.replica, state.nextTurn = nil, now+takeoverInterval
	}
	if state.replica == nil && now >= state.nextTurn {
		if index := slices.IndexFunc(w.replicas, (*replica).isAwaitingTakeover); index >= 0 {
			state.replica = w.replicas[index]
		}
	}
	if r := state.replica; r != nil && !state.isIndexing && !r.store.IsIndexed() {
		build := r.store.BeginIndexBuild()
		state.isIndexing = true
		r.runInfallibleJob(build.Run, func() {
			state.isIndexing = false
			r.store.FinishIndexBuild(build)
		})
	}
	for _, r := range w.replicas {
		r.raft.SetDeclinesLeadership(r.needsPreparation() && (r != state.replica || !r.store.IsIndexed()))
	}
}

func (r *replica) needsPreparation() bool { return r.store.DeltaBytes() > maxUnpreparedDeltaBytes }

func (r *replica) isAwaitingTakeover() bool {
	return !r.isClosed && r.raft.IsOfferedLeadership() && r.needsPreparation()
}
