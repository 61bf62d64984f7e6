package shard

import (
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/shard/changehistory"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
)

// replica is this node's copy of one shard. It implements multiraft.StateMachine.
type replica struct {
	worker *Worker
	shard  kv.ShardID
	raft   *multiraft.Replica
	store  *storage.Store
	state  *shardstate.State
	// leader is nil unless the replica leads.
	leader *leader
	// While it leads, exactly one of primary and standby is set, and contains leader.
	primary        *primaryLeader
	standby        *standbyLeader
	strayDecisions strayDecisions
	relays         relayQueue
	// isSuccessor marks the follower that would win the election if the leader failed.
	isSuccessor bool
	// hasLargeRows describes the rows that the last scans have met.
	hasLargeRows bool

	loads       loadQueue
	scans       []pendingScan
	checkpoints checkpointSchedule
	snapshots   []heldSnapshot
	refillPin   refillPin
	history     timestampHistory
	// awaitingApplied holds the requests for timestamps above state.Applied().
	awaitingApplied []appliedWaiter
	subscription    changestream.Subscription
	changes         *changehistory.Source
	// historyStart is the wall time of the oldest commits that changes can serve, or zero.
	historyStart int64
	// diffSource serves other replicas. catchUp is set while this one fetches a diff.
	diffSource *rowdiff.Source
	catchUp    *catchUp
	repair     repairState
	// nextThrottledAppend is when a replica that is over its budget takes further entries.
	nextThrottledAppend time.Duration
	// jobCount is the number of background jobs that use the store.
	jobCount int
	isDirty  bool
	isClosed bool
	// hasRetiredLog is set while a retired replica deletes its log.
	hasRetiredLog bool
	// afterClosing runs once a closed replica has no job left.
	afterClosing func()
}

// Apply implements multiraft.StateMachine.
func (r *replica) Apply(index uint64, data []byte) {
	var observe shardstate.Observer
	if r.primary != nil {
		observe = r.primary.observe
	}
	if r.leader != nil {
		r.markDirty()
	}
	previous, staleness, rollbackCount := r.state.Mode(), r.state.GetStaleness(), r.state.GetRollbackCount()
	if err := r.state.Apply(data, observe); err != nil {
		r.fail(fmt.Errorf("apply entry %d: %w", index, err))
	}
	if r.state.GetStaleness() != staleness {
		r.invalidateBase(index)
	}
	if mode := r.state.Mode(); mode != previous {
		r.changeMode(previous, mode)
	}
	if r.state.GetRollbackCount() != rollbackCount {
		r.removeDivergedPins()
		r.restartHistory()
	}
	r.resumeAppliedWaiters()
}

func (r *replica) changeMode(previous, mode *wire.Mode) {
	r.worker.reporting.isDue = true
	if mode.Timeline == previous.Timeline {
		r.followSiteState()
		return
	}
	r.restartHistory()
}

// restartHistory drops the volatile state that depends on the commits that a fork or rollback has removed.
func (r *replica) restartHistory() {
	if r.state.Mode().Role.IsStandby() {
		// Each replica's own checkpoint decides whether its base is past the fork.
		r.raft.RecheckFollowers()
	}
	r.refillPin.release()
	// A snapshot on the new timeline can move to disk only if a mark precedes it.
	r.state.AddMark(r.raft.AppliedPosition())
	r.awaitingApplied = nil
	// A leader's timestamps and streams belong to one timeline.
	r.SetLeading(r.leader != nil)
}

func (r *replica) followSiteState() {
	if shards := r.worker.site.Shards; int(r.shard) < len(shards) {
		r.raft.SetPlacement(shards[r.shard].Nodes)
	}
	if r.primary != nil {
		r.primary.closing.unusedCount = 0
		r.primary.maybeBeginIncarnation()
	}
	if r.leader != nil {
		r.leader.maybeProposeMode()
	}
}

// receive handles a request, and returns false if only a leader could.
func (r *replica) receive(from kv.NodeID, message wire.Message) bool {
	switch request := message.(type) {
	case *wire.DiffRequest:
		r.serveDiff(from, request)
		return true
	case *wire.DiffResponse:
		r.receiveDiff(request)
		return true
	case *wire.StreamAck:
		r.receiveStreamAck(from, request)
		return true
	case *wire.FetchChanges:
		r.serveChanges(from, request)
		return true
	case *wire.Relay:
		r.relays.add(request, r.worker.env.Now())
		return true
	case *wire.EndFetch:
		r.changes.RemoveCursor(request.FeedId)
		return true
	case *wire.Pin:
		r.receivePin(from, request)
		return true
	case *wire.Digest:
		r.receiveDigest(from, request)
		return true
	case *wire.Read:
		if r.worker.slowReads.isRunning(from, request) {
			return true
		}
		if request.Pinned {
			r.readPinned(from, request)
			return true
		}
		if request.Standby {
			r.readStandby(from, request)
			return true
		}
	}
	if r.leader == nil || !r.raft.IsLeading() {
		if decision, isDecision := message.(*wire.Decide); isDecision {
			r.strayDecisions.add(decision, r.worker.env.Now())
		}
		return false
	}
	r.receiveAsLeader(from, message)
	return true
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.worker.dirty = append(r.worker.dirty, r)
	}
}

func (r *replica) flush() {
	r.maybeStartLoad()
	r.startScans()
	if r.primary != nil {
		r.primary.waiters.resumeReady()
	}
	if r.leader != nil {
		r.leader.maybePropose()
	}
	if r.primary != nil {
		r.primary.advanceRelayedReads()
	}
}

// runJob runs job in the background, and then done. A storage error stops the node.
func (r *replica) runJob(job func() error, done func()) {
	r.jobCount++
	var err error
	r.worker.env.Go(func() { err = job() }, func() {
		r.jobCount--
		if err != nil {
			r.fail(err)
		}
		done()
		r.maybeFinishClosing()
	})
}

func (r *replica) fail(err error) { r.worker.env.Fail(fmt.Errorf("shard %d: %w", r.shard, err)) }

// getProgress returns the site's watermarks. They are all zero unless they belong
// to the timeline that this replica has applied: compared with the timestamps of
// another timeline they would mean nothing.
func (r *replica) getProgress() *wire.SiteProgress {
	if progress := r.worker.progress; progress.Timeline == r.state.Mode().Timeline {
		return progress
	}
	return nil
}

// runInfallibleJob implements rowdiff.JobRunner.
func (r *replica) runInfallibleJob(job, done func()) {
	r.runJob(func() error { job(); return nil }, done)
}
