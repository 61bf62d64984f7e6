// Package multiraft runs many Raft groups inside one actor, on one shared log.
//
// Package consensus does no I/O and keeps no timers: followers are never
// ticked. The host starts elections itself, from the node-level failure detector
// and in placement order, which makes failover fast and simulation deterministic.
//
// Invariants:
//   - No response that depends on a log write is sent before that write is durable.
//   - Only locally durable entries are applied, so a leader's disk has every commit that it has acknowledged.
//   - The loop never waits for the disk once OpenReplica has returned.
//   - What waits for the log is bounded, and a follower never fills its leader's disk.
//   - A starting replica neither votes nor answers until it has compared its log
//     with the other voters', because its disk may have been rolled back (package recovery).
//   - A replica whose log is gone comes back under a new ID, as a learner.
//   - Nothing relies on a lease. ConfirmLeadership asks a majority every time.
package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Host owns the replicas of one actor. It batches their log writes.
type Host struct {
	resources
	env  actor.Env
	log  wal.Log
	site siteView

	replicas []*Replica // in the order in which they were opened
	// active has those of them that were not quiescent after their last tick.
	active    []*Replica
	byGroup   map[kv.ShardID]*Replica
	tickCount int
	// nextReplicaTick applies at an interval scale above 1.
	nextReplicaTick time.Duration
	hasSkippedTick  bool
	// leaderWaits has at most one element per group.
	leaderWaits []leaderWait
	// abandoned is set by AbandonReplica, until the group has an open replica again.
	abandoned map[kv.ShardID]bool
}

// resources has the queues, limits and counters that the replicas of a host share.
type resources struct {
	// dirty lists the replicas that may have work for Flush, and batch is the log write that it is building.
	dirty []*Replica
	batch logBatch
	// due lists the followers whose postponed entries can wait no longer.
	due []*Replica
	// appender may be nil.
	appender *Appender
	loads    loadQueue
	// hasLargeTail is set by the Appender.
	hasLargeTail *atomic.Bool
	// isBacklogFull means that the log's pending writes exceeded backlogLimitBytes at the last tick.
	isBacklogFull     bool
	backlogLimitBytes uint64

	intervalScale            int
	cacheBytes, replicaCount int
	lastRebalance            time.Duration
	electionCount, shedCount uint64
	// hasTermChange is the next result of PollTermChange.
	hasTermChange bool
}

// NewHost returns a host without replicas.
func NewHost(env actor.Env, log wal.Log, self kv.NodeID) *Host {
	site := siteView{Site: recovery.Site{Self: self, StartedAt: env.Now(), Liveness: &wire.Liveness{}}}
	shared := resources{loads: loadQueue{env: env, log: log}, cacheBytes: maxCachedBytes, intervalScale: 1, hasLargeTail: new(atomic.Bool)}
	return &Host{resources: shared, env: env, log: log, site: site, byGroup: map[kv.ShardID]*Replica{}, abandoned: map[kv.ShardID]bool{}}
}

// Receive handles message and returns true if it belongs to the Raft layer.
func (h *Host) Receive(from kv.NodeID, message wire.Message) bool {
	isRoutine := false
	switch message := message.(type) {
	case *wire.Raft:
		isRoutine = true
		if r := h.findAddressee(message.Shard, message.To); r != nil && kv.NodeOfReplica(message.From) == from {
			r.receiveRaft(message)
		} else if len(h.leaderWaits) > 0 {
			h.recordOtherLeader(from, message)
		}
	case *wire.TermQuery:
		isRoutine = true
		if r := h.findAddressee(message.Shard, message.To); r != nil {
			r.confirmation.answerTermQuery(message)
		}
	case *wire.TermConfirmation:
		isRoutine = true
		if r := h.byGroup[kv.ShardID(message.Shard)]; r != nil && r.confirmation.receiveTermConfirmation(message) {
			r.markDirty()
		}
	case *wire.LogQuery:
		if r := h.byGroup[kv.ShardID(message.Shard)]; r != nil {
			r.endDelegation()
			r.answerLogQuery(message)
		} else if _, exists := h.log.GetGroup(kv.ShardID(message.Shard)); !exists || h.abandoned[kv.ShardID(message.Shard)] {
			h.env.Send(from, &wire.LogReport{Shard: message.Shard, Nonce: message.Nonce})
		}
	case *wire.QuorumRecoveryOrder:
		h.site.ReceiveOrder(message, h.env.Now())
	case *wire.QuorumRecoveryTerm:
		if r := h.byGroup[kv.ShardID(message.Shard)]; r != nil {
			r.recovery.ReceiveTermGrant(message)
		}
	case *wire.LogReport:
		if r := h.byGroup[kv.ShardID(message.Shard)]; r != nil {
			r.endDelegation()
			r.applyEffects(r.recovery.ReceiveLogReport(new(r.getView()), from, message))
		}
	case *wire.JoinRequest:
		if r := h.byGroup[kv.ShardID(message.Shard)]; r != nil {
			r.receiveJoinRequest(message)
		}
	case *wire.Removal:
		if r := h.findAddressee(message.Shard, message.To); r != nil {
			r.endDelegation()
			r.receiveRemoval(from, message)
		}
	case *wire.LogTruncated:
		if r := h.findAddressee(message.Shard, message.To); r != nil {
			r.endDelegation()
			r.receiveLogTruncated(message)
		}
	default:
		return false
	}
	if !isRoutine {
		h.site.requestSweep()
	}
	if len(h.site.LostNodes) > 0 {
		h.site.RecordContact(from, h.env.Now())
	}
	return true
}

// findAddressee returns nil unless this node holds exactly the addressed
// replica. A replica that lost its disk must not answer under its old ID.
func (h *Host) findAddressee(group uint32, replicaID uint64) *Replica {
	if r := h.byGroup[kv.ShardID(group)]; r != nil && r.id == replicaID {
		return r
	}
	return nil
}

// HasSkippedTick reports whether the interval scale has made the replicas skip the last Tick.
func (h *Host) HasSkippedTick() bool { return h.hasSkippedTick }

// SetIntervalScale makes a replica act on one in scale ticks, and lengthens the intervals of heartbeats and of followers' applies as much.
func (h *Host) SetIntervalScale(scale int) { h.intervalScale = scale }

// SetLiveness applies a new verdict of the failure detector.
func (h *Host) SetLiveness(liveness *wire.Liveness) {
	for _, node := range h.site.Liveness.Dead {
		if !slices.Contains(liveness.Dead, node) && slices.Contains(h.site.Nodes, kv.NodeID(node)) {
			h.site.RecordContact(kv.NodeID(node), h.env.Now())
		}
	}
	h.site.Liveness = liveness
	h.site.requestSweep()
	for _, r := range h.replicas {
		if r.isRaftLeader() {
			r.Supervisor.pauseDeadFollowers()
			r.maybeTransferLeadership()
		} else {
			r.maybeCampaign()
		}
		r.markDirty()
	}
}

// HoldInitialReplicas keeps the replicas that have had no entry since Bootstrap from campaigning,
// and from voting if they are a majority. With isHeld false, it ends that.
func (h *Host) HoldInitialReplicas(isHeld bool) { h.site.HoldsInitialReplicas = isHeld }

// SetSiteState tells the host the nodes of both sites. Any local one may lead a group that a replica has to find.
func (h *Host) SetSiteState(state *wire.SiteState) {
	h.site.Nodes, h.site.RemoteNodes, h.site.StateVersion = state.ListLocalNodes(), state.ListRemoteNodes(), state.Version
	h.site.recordsDiscards = state.Allows(version.V5)
	h.site.IsStandby, h.site.RemovedNodes = state.Mode.GetRole().IsStandby(), state.RemovedNodes
}

// SetUnlistedNodes sets the nodes that may have joined the site since its state.
func (h *Host) SetUnlistedNodes(nodes []kv.NodeID) { h.site.UnlistedNodes = nodes }

// AwaitCurrentNodes keeps suspect replicas from relying on the state's list of nodes, or ends that.
func (h *Host) AwaitCurrentNodes(isAwaited bool) { h.site.AwaitsCurrentNodes = isAwaited }

// AddRemoteNode adds a node of the other site that the state may not list, until the next state.
func (h *Host) AddRemoteNode(node kv.NodeID) {
	if !slices.Contains(h.site.RemoteNodes, node) {
		h.site.RemoteNodes = append(h.site.RemoteNodes, node)
	}
}

// SetLeavingNodes sets the nodes whose disks an operator has given up by removing them while they were down.
func (h *Host) SetLeavingNodes(nodes []uint32) { h.site.LeavingNodes = nodes }

// IsDead reports whether the failure detector considers node dead.
func (h *Host) IsDead(node kv.NodeID) bool { return h.site.IsDead(node) }

// ElectionCount returns how many elections this host's replicas have won,
// leadership transfers included.
func (h *Host) ElectionCount() uint64 { return h.electionCount }

// PollTermChange reports whether, since the last call, a replica has been opened or closed, or its Term or MayAnswer has changed.
func (h *Host) PollTermChange() (hasChanged bool) {
	hasChanged, h.hasTermChange = h.hasTermChange, false
	return hasChanged
}

// Flush sends pending messages, applies committed entries and starts one log
// write for all replicas.
func (h *Host) Flush() {
	for h.FlushUrgent(); h.scheduleApplies(1); {
		h.FlushDue()
	}
}

// FlushUrgent is Flush without the applying of entries on followers, for which no request
// waits. FlushDue must follow if HasDueEntries.
func (h *Host) FlushUrgent() {
	// Applying entries can make replicas dirty again, so the list may grow.
	for i := 0; i < len(h.dirty); i++ {
		h.dirty[i].isDirty = false
		h.dirty[i].processReady()
	}
	h.writeBatch()
	for _, r := range h.dirty {
		r.maybeDelegate()
	}
	h.dirty = h.dirty[:0]
}

func (h *Host) writeBatch() {
	batch := h.batch
	if len(batch.writers) == 0 {
		return
	}
	h.batch = logBatch{}
	complete := func() {
		for _, r := range batch.writers {
			r.completeWrite()
		}
	}
	h.log.Append(wal.Batch{Updates: batch.updates, IsDeferrable: !batch.isUrgent}, func() {
		h.env.Post(complete)
		h.env.PostMessages(batch.afterSync)
	})
}

// CloseReplica stops replica. Its log stays on disk.
func (h *Host) CloseReplica(replica *Replica) {
	replica.endDelegation()
	replica.setLeading(false)
	replica.isClosed = true
	delete(h.byGroup, replica.group)
	h.replicas = slices.DeleteFunc(slices.Clone(h.replicas), func(r *Replica) bool { return r == replica })
	h.replicaCount, h.hasTermChange = len(h.replicas), true
	replica.extendHistoryLease()
	replica.isQuiescent = false
	h.site.requestSweep()
}
