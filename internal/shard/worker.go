// Package shard runs shard replicas: it connects their Raft groups, replicated
// state and storage, and serves reads and votes where a replica leads.
//
// A Worker is the actor that hosts a fixed subset of a node's shards. A replica
// holds what every member of a group has. A leader exists only while its replica
// leads; dropping it cancels all waiting requests, which gateways repeat.
//
// Invariants, with the rule names of docs/internals/architecture.md:
//   - A leader votes above every timestamp that it has read at, voted or closed,
//     and only after it has fetched a fresh epoch (T2, T3).
//   - A vote or an abort is reported only once its record has been applied (C3).
//   - A read above the closed timestamp and the last commit is answered only after a majority has
//     confirmed the leader's term, unless its client does that (T6).
//   - While the lag limit is in force, no checkpoint passes the confirmed cut (S1).
//   - Checkpoints, and reads of the base that may block, run as jobs outside the worker's loop.
package shard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/loadmeter"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Config describes one worker.
type Config struct {
	Node  kv.NodeID
	Actor actor.ID
	actor.Assignment
	// Terms, which may be nil, is shared by the node's workers.
	Terms *TermTable
	// DeliverRelay sends the copy of a relayed read to a client (C8). It must not block.
	DeliverRelay func(*wire.Relay)
	// DeliverReadResult, which may be nil, returns true if it has consumed a result for the local gateway.
	DeliverReadResult func(result *wire.ReadResult, now time.Duration) bool
	// Appender, which may be nil, is shared by the node's workers.
	Appender *multiraft.Appender
	// Encoder, which may be nil, compresses log entries, change batches and row diffs.
	Encoder wire.BlockEncoder
	// MemoryBytes is this worker's budget for deltas, backlogs and row caches.
	MemoryBytes int64
	// RowCacheBytes, unless it is zero, bounds the row caches of all workers together.
	RowCacheBytes int64
	// GetMemoryLimit, which may be nil, returns what the rest of the process leaves
	// to all its workers. Below their budgets, it shrinks their row caches and backlogs.
	GetMemoryLimit func() int64
	Stats          *Stats
}

// Worker implements actor.Actor.
type Worker struct {
	env    actor.Env
	log    wal.Log
	engine storage.Engine
	config Config
	host   *multiraft.Host

	replicas []*replica
	byShard  map[kv.ShardID]*replica
	// changing has the shards whose replica is being created, reopened or deleted.
	// closing has those of their replicas that still wait for background jobs.
	changing map[kv.ShardID]bool
	closing  []*replica
	// retired has the replicas that have moved away, and remain for their pinned snapshots.
	retired []*replica
	pins    pinTable
	// obsoletePinKeys are the metadata keys of workers that this node no longer has.
	obsoletePinKeys []string
	// unusableLogs is empty once the site's state is known.
	unusableLogs []unusableLog
	// dirty lists the replicas that have work for Flush.
	dirty   []*replica
	scratch wire.Scratch

	site        *wire.SiteState
	remoteNodes []kv.NodeID
	progress    *wire.SiteProgress
	// isApplyDue makes the next Flush apply a slice of each standby replica's backlog.
	isApplyDue bool
	// isStateConfirmed is set by wire.StateConfirmed.
	isStateConfirmed bool
	// isRecordingDeletions is derived from site.
	isRecordingDeletions bool

	epochs      epochRequests
	fetches     fetchLog
	terms       termPublisher
	reporting   reportingState
	published   publishedStats
	budgets     budgets
	takeover    takeoverState
	fullness    fullnessTimer
	loadHistory loadmeter.History
	pacers      rowdiff.Pacers
	digests     []pendingDigest
	slowReads   slowReads
	sizeHints   sizeHints

	scanQueues scanQueues
	// nextCheckpoint is the earliest start of any replica's next checkpoint.
	nextCheckpoint time.Duration
	maintenance    time.Duration // when it is next due
}

// Bootstrap returns the log batch that creates self's shard replicas in a new site.
func Bootstrap(self kv.NodeID, state *wire.SiteState) wal.Batch {
	var batch wal.Batch
	for shard, placement := range state.Shards {
		if !slices.Contains(placement.Nodes, uint32(self)) {
			continue
		}
		nodes := make([]kv.NodeID, len(placement.Nodes))
		for i, node := range placement.Nodes {
			nodes[i] = kv.NodeID(node)
		}
		group := multiraft.Bootstrap(kv.ShardID(shard), self, nodes)
		batch.Updates, batch.Metadata = append(batch.Updates, group.Updates...), append(batch.Metadata, group.Metadata...)
	}
	return batch
}

// NewWorker opens the worker's replicas and replays their logs. It blocks.
func NewWorker(env actor.Env, log wal.Log, engine storage.Engine, config Config) (*Worker, error) {
	w := &Worker{
		env: env, log: log, engine: engine, config: config,
		host:    multiraft.NewHost(env, log, config.Node),
		byShard: map[kv.ShardID]*replica{}, changing: map[kv.ShardID]bool{},
		site: &wire.SiteState{}, progress: &wire.SiteProgress{},
		slowReads: slowReads{}, sizeHints: sizeHints{}, scanQueues: newScanQueues(),
	}
	groups := slices.DeleteFunc(log.GetGroups(), func(group wal.GroupState) bool { return !w.isResponsibleFor(group.Group) })
	w.budgets, w.scratch.Encoder = newBudgets(config), config.Encoder
	w.updateInitialHold()
	w.host.SetCacheBytes(w.budgets.totalBytes / logCacheDivisor)
	for _, group := range groups {
		if err := w.restoreReplica(group.Group); err != nil {
			return nil, errors.Join(fmt.Errorf("open shard %d: %w", group.Group, err), w.Close())
		}
		w.host.Flush()
		// The memory of the replay would otherwise count as the rest of the process.
		w.measureUsage()
	}
	if err := w.restorePins(); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func (w *Worker) isResponsibleFor(shard kv.ShardID) bool {
	return shard != kv.ControlGroup && w.config.GetWorker(shard) == w.config.Actor
}

// Close closes the stores. The loop and all jobs must have stopped.
func (w *Worker) Close() error {
	var errs []error
	for _, r := range slices.Concat(w.replicas, w.closing, w.listStoppedRetired()) {
		r.closeExports()
		errs = append(errs, r.store.Close())
	}
	return errors.Join(errs...)
}

// Receive implements actor.Actor.
func (w *Worker) Receive(from kv.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.SiteState:
		w.setSiteState(message)
	case *wire.SiteProgress:
		w.progress, w.isApplyDue = message, true
	case *wire.Liveness:
		w.setLiveness(message)
	case *wire.StateConfirmed:
		w.isStateConfirmed = true
		w.updateInitialHold()
	case *wire.Load:
		w.receiveLoad(message)
	case *wire.PinRenewal:
		w.pins.renew(message.PinId, message.Timestamp, message.TtlMs, w.env.Now())
	case *wire.FreshEpoch:
		w.receiveFreshEpoch(message)
	case *wire.FetchResult:
		w.receiveFetchResult(message)
	case *wire.Raft:
		if r := w.byShard[kv.ShardID(message.Shard)]; r == nil || r.admitAppend(message) {
			w.host.Receive(from, message)
		}
	default:
		if w.host.Receive(from, message) {
			return
		}
		if r := w.byShard[wire.GetShard(message)]; r == nil && !w.receiveWithoutReplica(from, message) || r != nil && !r.receive(from, message) {
			w.reject(from, message, wire.Failure_FAILURE_NOT_LEADER)
		}
	}
}

// reject answers a request without acting on it. Other messages are dropped.
func (w *Worker) reject(from kv.NodeID, message wire.Message, failure wire.Failure) {
	shard := uint32(wire.GetShard(message))
	switch request := message.(type) {
	case *wire.Prepare:
		w.env.Send(from, &wire.Vote{
			Shard: shard, IdHigh: request.IdHigh, IdLow: request.IdLow, Fingerprint: request.Fingerprint, Timeline: request.Timeline, Failure: failure,
		})
	case *wire.Query:
		w.env.Send(from, &wire.Vote{
			Shard: shard, IdHigh: request.IdHigh, IdLow: request.IdLow, Fingerprint: request.Fingerprint, Timeline: request.Timeline, Failure: failure,
		})
	case *wire.Read:
		w.env.Send(from, &wire.ReadResult{Shard: shard, RequestId: request.RequestId, Failure: failure, HasPin: w.pins.hasTimestamp(request.Timestamp)})
	case *wire.Lock:
		w.env.Send(from, &wire.ReadResult{Shard: shard, RequestId: request.RequestId, Failure: failure})
	case *wire.Pin:
		w.env.Send(from, &wire.ReadResult{Shard: shard, RequestId: request.RequestId, Failure: failure, HasPin: w.pins.hasTimestamp(request.Timestamp)})
	case *wire.Digest:
		w.env.Send(from, &wire.DigestResult{Shard: shard, RequestId: request.RequestId, Failure: failure})
	case *wire.FetchChanges:
		if w.changing[kv.ShardID(shard)] {
			w.env.Send(from, request.NewReply(wire.Changes_UNAVAILABLE))
		} else {
			w.env.Send(from, request.NewReply(wire.Changes_NO_REPLICA))
		}
	case *wire.DiffRequest:
		// A voter that has lost its replica must not be waited for as a source.
		if !w.changing[kv.ShardID(shard)] {
			w.env.Send(from, &wire.DiffResponse{Shard: shard, TransferId: request.TransferId, Sequence: request.Sequence, Stale: true})
		}
	}
}

func (w *Worker) setSiteState(site *wire.SiteState) {
	w.site, w.remoteNodes = site, site.ListRemoteNodes()
	w.isRecordingDeletions = site.GetTombstoneState() == wire.Timeline_RECORDING
	w.scratch.Version = wire.ToDeploymentVersion(site.DeploymentVersion)
	w.host.SetSiteState(site)
	w.updateInitialHold()
	w.host.SetLeavingNodes(site.MembershipTarget.GetLeaving())
	for _, r := range w.replicas {
		r.followSiteState()
	}
	w.dropUnusableLogs()
	w.followPlacement()
}

func (w *Worker) setLiveness(liveness *wire.Liveness) {
	// A node that has returned may have missed the announcements.
	returned := slices.DeleteFunc(w.site.ListLocalNodes(), func(node kv.NodeID) bool {
		return !w.host.IsDead(node) || slices.Contains(liveness.Dead, uint32(node))
	})
	w.announceLeaders(returned)
	w.host.SetLiveness(liveness)
	for _, r := range w.replicas {
		if r.primary != nil {
			r.primary.reportOrphans()
		}
	}
}

// Tick implements actor.Actor.
func (w *Worker) Tick() {
	w.host.Tick()
	for _, r := range w.replicas {
		r.forwardStrayDecisions()
		if r.leader != nil {
			r.tickAsLeader()
		}
	}
	w.maybeRequestEpoch()
	w.reporting.isDue, w.isApplyDue = true, true
	if now := w.env.Now(); now >= w.maintenance {
		w.maintenance = now.Truncate(timing.WorkerMaintenanceInterval) + timing.WorkerMaintenanceInterval
		w.runMaintenance()
	}
}

func (w *Worker) runMaintenance() {
	w.measureUsage()
	w.updateAppender()
	w.reportCapacity()
	w.prepareSuccessors()
	w.divideRowCache()
	w.maintainPins()
	w.paceTakeovers()
	w.slowReads.removeExpired(w.env.Now())
	for _, r := range w.replicas {
		r.tickCatchUp()
		if r.leader != nil {
			r.leader.maybeRaiseGCThreshold()
		}
	}
	w.scheduleCheckpoints()
	w.deleteRemovedReplicas()
	w.recoverLostQuorums()
}

// updateAppender makes all entries pass admitAppend while memory is short.
func (w *Worker) updateAppender() {
	if w.budgets.isNearlyFull() {
		w.host.SetAppender(nil)
	} else {
		w.host.SetAppender(w.config.Appender)
	}
}

// Flush implements actor.Actor.
func (w *Worker) Flush() {
	w.applyBacklogs()
	for _, r := range w.replicas {
		r.deliverRelays()
		if r.leader != nil && r.leader.isProposalDue() {
			r.markDirty()
		}
	}
	w.flushReplicas(w.host.FlushUrgent)
	if w.host.HasDueEntries() {
		w.env.FlushMessages()
		w.flushReplicas(w.host.FlushDue)
	}
}

func (w *Worker) flushReplicas(flushHost func()) {
	// Applying entries produces more records, and proposing them more Raft work.
	for flushHost(); len(w.dirty) > 0; flushHost() {
		for i := 0; i < len(w.dirty); i++ {
			w.dirty[i].isDirty = false
			w.dirty[i].flush()
		}
		w.dirty = w.dirty[:0]
	}
	for _, r := range w.replicas {
		if r.primary != nil {
			r.primary.sendConfirmedResults()
		}
	}
	w.sendReports()
	w.terms.publish(w.config.Terms, w.replicas)
}
