package shard

import (
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changehistory"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// replica is this node's member of one shard. It passes entries and requests to its
// parts, which have no reference to it. It implements multiraft.StateMachine.
type replica struct {
	*localShard
	leadership
	shared *resources

	loads       loadQueue
	reads       readServer
	applied     appliedQueue
	snapshots   snapshotSet
	pins        pinServer
	checkpoints checkpointer
	imports     importer
	exports     exporter

	strayDecisions strayDecisions
	relays         relayQueue
	history        timestampHistory
	subscription   changestream.Subscription
	changes        *changehistory.Source
	// historyStart is the wall time of the oldest commits that changes can serve, or zero.
	historyStart int64
	// checkedTimestamp is what the replica had applied when its process started, or was last known to be checked.
	checkedTimestamp kv.Timestamp
	// nextThrottledAppend is when a replica that is over its budget takes further entries.
	nextThrottledAppend time.Duration
	// publishedCounters is the part of the store's counters that Stats includes.
	publishedCounters storage.CommitCounters
	// isSuccessor marks the follower that would win the election if the leader failed.
	isSuccessor bool
	// isPolled is set while the replica is in its worker's polledReplicas.
	isPolled bool
	// hasRetiredLog is set while a retired replica stores its snapshots and deletes its log. Nothing else may use its store meanwhile.
	hasRetiredLog bool
	// hasFollowedWithoutVote means that the replica has had a leader that the other voters elected, while its process was unchecked.
	hasFollowedWithoutVote bool
}

// newReplica connects the parts. It may run outside the loop.
func newReplica(shared *resources, shard kv.ShardID, store *storage.Store, state *shardstate.State) *replica {
	env, stats := shared.env, shared.config.Stats
	local := &localShard{env: env, site: &shared.site, scratch: &shared.scratch, shard: shard, store: store, state: state, jobs: jobTracker{env: env, shard: shard}}
	r := &replica{localShard: local, shared: shared, loads: loadQueue{localShard: local}}
	r.flushTask = flushTask{queue: &shared.flushes, run: r.flush}
	r.reads = readServer{
		localShard: local, loads: &r.loads, scans: scanBatcher{localShard: local, queues: &shared.scanQueues},
		responder: &shared.responder, slowReads: shared.slowReads, sizeHints: shared.sizeHints,
	}
	r.applied = appliedQueue{env: env, getApplied: state.Applied, requestClose: r.awaitClose}
	r.snapshots = snapshotSet{localShard: local, table: &shared.pins.pinTable}
	r.pins = pinServer{localShard: local, pins: &shared.pins, snapshots: &r.snapshots, applied: &r.applied, responder: &shared.responder}
	r.checkpoints = checkpointer{localShard: local, budgets: &shared.budgets, stats: stats, snapshots: &r.snapshots}
	r.imports = importer{localShard: local, pacers: &shared.pacers, stats: stats}
	r.exports = exporter{localShard: local, checkpoints: &r.checkpoints, requestClose: r.awaitClose, recordRefill: r.recordRefill}
	return r
}

// Apply implements multiraft.StateMachine.
func (r *replica) Apply(index uint64, data []byte) {
	r.shared.maintenance.appliedBytes += len(data)
	var observer shardstate.Observer
	if r.primary != nil {
		observer = &r.primary.transactions
	}
	if r.leader != nil {
		r.flushTask.schedule()
	}
	previous, staleness, rollbackCount := r.state.Mode(), r.state.GetStaleness(), r.state.GetRollbackCount()
	if err := r.state.Apply(data, observer); err != nil {
		r.jobs.fail(fmt.Errorf("apply entry %d: %w", index, err))
	}
	if r.state.GetStaleness() != staleness {
		r.shared.reporter.isDue = true
		r.shared.maintenance.expedite()
		r.imports.invalidateBase(index, r.standby)
	}
	if mode := r.state.Mode(); mode != previous {
		r.changeMode(previous, mode)
	}
	if r.state.GetRollbackCount() != rollbackCount {
		r.removeDivergedPins()
		r.restartHistory()
	}
	r.applied.resumeWaiters()
}

func (r *replica) changeMode(previous, mode *wire.Mode) {
	r.shared.reporter.isDue, r.shared.areLeadersOutdated = true, true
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
		r.raft.Supervisor.RecheckFollowers()
	}
	r.exports.refillPin.release()
	// A snapshot on the new timeline can move to disk only if a mark precedes it.
	r.state.AddMark(r.raft.AppliedPosition())
	r.applied.waiters = nil
	// A leader's timestamps and streams belong to one timeline.
	r.SetLeading(r.leader != nil)
}

func (r *replica) followSiteState() {
	if r.site.IsRemoved(r.site.self) && r.state.Mode().Role.IsStandby() {
		// The group has continued without this copy. With other removed nodes, it could lead a competing one.
		r.raft.MarkRemoved()
		return
	}
	if shards := r.site.Shards; int(r.shard) < len(shards) {
		r.raft.SetPlacement(shards[r.shard].Nodes)
		r.followFormation()
	}
	if r.primary != nil {
		r.primary.closing.unusedCount = 0
		r.primary.maybeBeginIncarnation()
	}
	if r.leader != nil {
		r.leader.maybeDiscardEvacuatedReplica()
		r.leader.maybeProposeMode()
	}
}

// receive handles a request, and returns false if only a leader could.
func (r *replica) receive(from kv.NodeID, message wire.Message) bool {
	r.assertOwnsRequest(message)
	switch request := message.(type) {
	case *wire.DiffRequest:
		if request.IsComparison && request.Timeline == 0 && request.Sequence != 0 && r.leader != nil {
			r.leader.expectDivergedPage()
		}
		r.exports.serveDiff(from, request)
		return true
	case *wire.DiffResponse:
		r.imports.receiveDiff(request)
		return true
	case *wire.StreamAck:
		r.receiveStreamAck(from, request)
		return true
	case *wire.ChangeBatch:
		if r.imports.replacement != nil {
			r.imports.replacement.Accept(from, request)
			return true
		}
	case *wire.DivergedExport:
		if r.spoolDivergedExport(from, request) {
			return true
		}
	case *wire.Relay:
		r.relays.add(request, r.env.Now())
		r.shared.polled.add(r)
		return true
	case *wire.EndFetch:
		r.changes.RemoveCursor(request.FeedId)
		return true
	case *wire.Pin:
		r.pins.receivePin(from, request)
		return true
	case *wire.Digest:
		r.applied.waitUntilApplied(kv.Timestamp(request.Timestamp), func() {
			r.shared.digests.addRequest(pendingDigest{&r.snapshots, from, request}, maxPinCount*r.shared.budgets.replicaCount)
		})
		return true
	case *wire.Read:
		if r.shared.slowReads.isRunning(from, request) {
			return true
		}
		if request.Pinned {
			r.pins.readPinned(r.reads.newRead(from, request, nil))
			return true
		}
		if request.Standby {
			r.readStandby(from, request)
			return true
		}
	}
	if r.leader == nil || !r.raft.IsLeading() {
		if decision, isDecision := message.(*wire.Decide); isDecision {
			r.strayDecisions.add(decision, r.env.Now())
			r.shared.hasFollowerWork = true
		}
		return false
	}
	r.receiveAsLeader(from, message)
	return true
}

func (r *replica) flush() {
	r.loads.startLoads()
	r.reads.scans.startScans()
	if r.leader != nil {
		r.flushAsLeader()
		r.shared.polled.add(r)
	}
}

// findDueCheckpoint takes a mark if one is due, and returns the timestamp of a checkpoint that is.
func (r *replica) findDueCheckpoint() (kv.Timestamp, bool) {
	now := r.env.Now()
	if r.checkpoints.pollMark() {
		r.maintainChangeHistory()
		r.state.AddMark(r.raft.AppliedPosition())
		r.history.record(now, r.state.Applied())
		r.checkpoints.releaseLog()
	}
	timestamp, found := r.state.AdvanceCheckpointLimit(r.getCheckpointLimit(), now)
	return timestamp, found && r.imports.catchUp == nil && r.checkpoints.isDue()
}

func (r *replica) getCheckpointLimit() kv.Timestamp {
	if _, awaitsRestoreCheck := r.state.FindRestorePoint(); awaitsRestoreCheck {
		return 0
	}
	if r.site.GetFence().GetHasRecoveredShards() || r.exports.diverged != nil {
		return 0
	}
	if r.primary != nil {
		if shipped, isSubscribed := r.primary.shipper.sender.GetPosition(); isSubscribed {
			return r.checkpoints.getLimit(shipped)
		}
	}
	return r.checkpoints.getLimit(kv.MaxTimestamp)
}
