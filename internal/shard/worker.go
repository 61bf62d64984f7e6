// Package shard runs shard replicas: it connects their Raft groups, replicated
// state and storage, and serves reads and votes where a replica leads.
//
// A Worker is the actor that hosts a fixed subset of a node's shards. A replica
// holds what every member of a group has. A leader exists only while its replica
// leads; dropping it cancels all waiting requests, which gateways repeat.
//
// References point only downwards:
//
//	Worker          receives messages, ticks and flushes
//	replicaSet      opens, closes and retires replicas
//	replica         applies entries, and passes each request to a part
//	its parts       primaryLeader or standbyLeader, readServer, pinServer, checkpointer, importer, exporter
//	localShard      one shard's log, rows and state, which those parts share
//	resources       the site, the budgets and the queues, which all replicas share
//
// Invariants, with the rule names of README.md and docs/internals/architecture.md:
//   - A leader votes above every timestamp that it has read at, voted or closed,
//     and only after it has fetched a fresh epoch (T2, T3).
//   - A vote or an abort is reported only once its record has been applied (C3).
//   - A read above the closed timestamp and the last commit is answered only after a majority has
//     confirmed the leader's term, unless its client does that (T6).
//   - While the lag limit is in force, no checkpoint passes the confirmed cut (S1). One that does archives its commits (S5).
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
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/shard/outagelog"
	"github.com/jinhai-freight/plimsoll/internal/storage"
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
	// It then keeps no reference to the result, and may reuse the memory of the request.
	DeliverReadResult func(result *wire.ReadResult, now time.Duration) bool
	// Appender, which may be nil, is shared by the node's workers.
	Appender *multiraft.Appender
	// Encoder, which may be nil, compresses log entries, change batches and row diffs.
	Encoder wire.BlockEncoder
	// MemoryBytes is this worker's budget for deltas, backlogs and row caches.
	MemoryBytes int64
	// RowCacheBytes, unless it is zero, bounds the row caches of all workers together.
	RowCacheBytes int64
	// OutageLogBytes bounds the outage logs of all workers together.
	OutageLogBytes int64
	// MinIntervalScale is a lower bound on the result of computeIntervalScale. It must be zero, or a power of two up to timing.MaxIntervalScale.
	MinIntervalScale int
	// GetMemoryLimit, which may be nil, returns what the rest of the process leaves
	// to all its workers. Below their budgets, it shrinks their row caches and backlogs.
	GetMemoryLimit func() int64
	Stats          *Stats
}

// Worker implements actor.Actor.
type Worker struct {
	*resources
	log        wal.Log
	host       *multiraft.Host
	replicas   *replicaSet
	outageLogs *outagelog.Holder
	prefetcher keyPrefetcher

	// isApplyDue makes the next Flush apply a slice of each standby replica's backlog.
	isApplyDue bool
	// isStateConfirmed is set by wire.StateConfirmed.
	isStateConfirmed bool

	terms       termPublisher
	published   publishedStats
	checkpoints checkpointScheduler
	takeovers   takeoverPacer
	fullness    fullnessTimer
	loadHistory loadmeter.History
	// nextRollbackFloors is when reportRollbackFloors is next due.
	nextRollbackFloors time.Duration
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
	host := multiraft.NewHost(env, log, config.Node)
	shared := newResources(env, log, config, host.IsDead)
	w := &Worker{
		resources: shared, log: log, host: host, replicas: newReplicaSet(shared, engine, host),
		checkpoints: checkpointScheduler{budgets: &shared.budgets}, takeovers: takeoverPacer{site: &shared.site},
	}
	groups := slices.DeleteFunc(log.GetGroups(), func(group wal.GroupState) bool { return !w.replicas.isResponsibleFor(group.Group) })
	w.updateInitialHold()
	w.host.SetCacheBytes(w.budgets.totalBytes / logCacheDivisor)
	w.host.SetBacklogBytes(w.budgets.nodeBytes / logBacklogDivisor)
	for _, group := range groups {
		if err := w.replicas.restoreReplica(group.Group); err != nil {
			return nil, errors.Join(fmt.Errorf("open shard %d: %w", group.Group, err), w.Close())
		}
		w.host.Flush()
		if r := w.replicas.byShard[group.Group]; r != nil {
			r.checkedTimestamp = r.state.Applied()
		}
		// The memory of the replay would otherwise count as the rest of the process.
		w.measureUsage()
	}
	if err := errors.Join(w.replicas.restorePins(), w.spool.restore(engine, w.replicas.isResponsibleFor), w.openOutageLogs(engine)); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	// The node's first heartbeat can precede the first maintenance.
	w.publishHeldSnapshots(false)
	return w, nil
}

// Close closes the stores. The loop and all jobs must have stopped.
func (w *Worker) Close() error { return w.replicas.closeStores() }

// Receive implements actor.Actor.
func (w *Worker) Receive(from kv.NodeID, message wire.Message) {
	if w.site.isRequestFromNonMember(from, message) {
		return
	}
	switch message := message.(type) {
	case *wire.SiteState:
		w.setSiteState(message)
	case *wire.SiteProgress:
		if message.LastCommit != w.site.progress.LastCommit {
			w.quiescence.lastActivity = w.env.Now()
		}
		w.site.progress, w.isApplyDue = message, w.isApplyDue || message.Cut != w.site.progress.Cut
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
	case *wire.UptimeHorizons:
		w.site.horizons = message
	case *wire.FetchResult:
		w.receiveFetchResult(message)
	case *wire.Raft:
		if r := w.replicas.byShard[kv.ShardID(message.Shard)]; r == nil || !r.ignoresLeaderOn(from) && w.admitAppend(r, message) {
			w.host.Receive(from, message)
		}
	case *wire.Removal, *wire.LogTruncated:
		if r := w.replicas.byShard[wire.GetShard(message)]; r == nil || !r.ignoresLeaderOn(from) {
			w.host.Receive(from, message)
		}
	case *wire.DivergedExportResult:
		w.replicas.receiveExportResult(from, message)
	case *wire.DiffResponse:
		w.replicas.receiveDiffResponse(from, message)
	case *wire.ChangeBatch:
		w.quiescence.recordBatch(message, w.env.Now())
		w.outageLogs.ReceiveBatch(from, message)
		w.replicas.receive(from, message)
	case *wire.OutageLogRequest:
		// A former replica must not release the batches that its successor needs.
		if w.site.mayHost(kv.ShardID(message.Shard), from) {
			w.outageLogs.ReceiveRequest(from, message)
		}
	case *wire.FetchChanges:
		w.serveChanges(from, message)
	default:
		if !w.host.Receive(from, message) {
			w.replicas.receive(from, message)
		}
	}
}

func (w *Worker) setSiteState(site *wire.SiteState) {
	w.site.setState(site)
	w.maintenance.expedite()
	w.scratch.Version = wire.ToDeploymentVersion(site.DeploymentVersion)
	w.host.SetSiteState(site)
	w.updateInitialHold()
	w.host.SetLeavingNodes(site.MembershipTarget.GetLost())
	for _, r := range w.replicas.running {
		r.followSiteState()
	}
	w.replicas.dropUnusableLogs()
	w.replicas.followPlacement()
}

func (w *Worker) setLiveness(liveness *wire.Liveness) {
	// A node that has returned may have missed the announcements.
	returned := slices.DeleteFunc(w.site.ListLocalNodes(), func(node kv.NodeID) bool {
		return !w.site.isDead(node) || slices.Contains(liveness.Dead, uint32(node))
	})
	w.reporter.announceLeaders(w.replicas.running, returned)
	w.host.SetLiveness(liveness)
	w.maintenance.expedite()
	w.pins.isWithdrawn, w.takeovers.hasSlowCPU = liveness.Withdrawn, liveness.HasSlowCpu
	w.site.hasUncheckedRestore = liveness.HasUncheckedRestore
	for _, r := range w.replicas.running {
		if r.primary != nil {
			r.primary.maybeBeginIncarnation()
			r.primary.transactions.reportOrphans()
		}
	}
}

// Tick implements actor.Actor.
func (w *Worker) Tick() {
	w.updateQuiescence()
	if w.host.Tick(); !w.host.HasSkippedTick() {
		w.tickReplicas()
	}
	w.tickOutageLogs()
	w.deliverEarlyPrepares(0)
	w.epochs.maybeRequestEpoch()
	w.maybeRunMaintenance()
}

func (w *Worker) tickReplicas() {
	if len(w.replicas.listStandbyReplicas()) > 0 {
		w.measureBorrowedBacklog()
	}
	replicas := w.replicas.listLeaders()
	if w.hasFollowerWork {
		replicas, w.hasFollowerWork = w.replicas.running, false
	}
	for _, r := range replicas {
		r.forwardStrayDecisions()
		w.hasFollowerWork = w.hasFollowerWork || len(r.strayDecisions.messages) > 0 || r.imports.replacement != nil
		if r.imports.replacement != nil {
			r.imports.tickReplacement()
		} else if r.leader != nil {
			r.tickAsLeader()
		}
	}
	w.reporter.isDue, w.isApplyDue = true, true
}

// Flush implements actor.Actor.
func (w *Worker) Flush() {
	w.applyBacklogs()
	w.polled.removeFinished()
	for _, r := range w.polled.replicas {
		r.deliverRelays()
	}
	w.timers.scheduleDueTasks(w.env.Now())
	w.flushReplicas(w.host.FlushUrgent)
	if w.host.HasDueEntries() {
		w.env.FlushMessages()
		w.flushReplicas(w.host.FlushDue)
	}
}

func (w *Worker) flushReplicas(flushHost func()) {
	// Applying entries produces more records, and proposing them more Raft work.
	for flushHost(); !w.flushes.isEmpty(); flushHost() {
		w.flushes.runTasks()
	}
	for _, r := range w.polled.replicas {
		if r.primary != nil {
			r.primary.confirmations.sendConfirmedResults()
		} else if r.standby != nil {
			r.standby.serveConfirmedFetches()
		}
	}
	w.reporter.sendReports(w.replicas.listLeaders())
	if w.host.PollTermChange() {
		w.terms.publish(w.config.Terms, w.replicas.running)
	}
}

// updateInitialHold keeps a shard from starting empty after `init` has run again on all
// of its nodes. A standby's may: it is then below the cut, and is refilled.
// It also keeps a restored replica from trusting the list of nodes on its disk.
func (w *Worker) updateInitialHold() {
	w.host.AwaitCurrentNodes(!w.isStateConfirmed)
	w.host.HoldInitialReplicas(!w.isStateConfirmed || w.site.HasStartedShards && w.site.Mode.Role.IsPrimary())
}
