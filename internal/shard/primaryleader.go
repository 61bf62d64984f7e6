package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/derive"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

const (
	// maxUnproposedBytes refuses votes while the log does not keep up.
	maxUnproposedBytes = 8 << 20
	// maxWaiterCount bounds the requests that wait on one shard.
	maxWaiterCount = 50_000
	// maxUnappliedCount bounds the transactions that have no applied record. Even an
	// abort record needs the log, so further requests are dropped, and gateways repeat them.
	maxUnappliedCount = 2 * maxWaiterCount
)

// primaryLeader leads a shard of a primary site, fenced or not. It votes on
// transactions, serves reads and locks, closes timestamps and sends the change stream.
type primaryLeader struct {
	leader
	reads  *readServer
	epochs *epochSource
	// token is random, and tells this leader from every other (T5).
	token uint64
	// timeline is the applied one. A fork replaces the leader.
	timeline uint64

	// maxTimestamp is at or above every timestamp read at, voted, committed or
	// closed, by this leader or, once hasFreshEpoch, by any earlier one (T2).
	maxTimestamp  kv.Timestamp
	hasFreshEpoch bool
	deriver       derive.Deriver
	// firstEpochSequence numbers the first epoch request made as the leader, and epochSequence the newest that was answered.
	firstEpochSequence, epochSequence uint64
	awaitingEpoch                     []*transaction
	closing                           closingState

	catalogLoad  catalogLoad
	transactions transactionTable
	// unproposed has the transactions whose yes vote is in entry.
	unproposed []*transaction
	deferral   deferral
	locks      *locks.Table[*transaction]
	// keys has those of the request that is being voted on or delayed. The worker's leaders share it.
	keys      *locks.KeyTable
	validator validator
	intents   intentTable
	advisory  *lockService
	// lastOwnerCommit is the highest commit timestamp of a transaction with advisory locks.
	lastOwnerCommit kv.Timestamp
	// lockWaits and grantWaits, the waits for an advisory lock that may be deadlocks, are in deadline order.
	lockWaits  []lockWait
	grantWaits []grantWait
	waiters    waiterQueue

	confirmations confirmationQueue
	direct        directReads
	relayed       relayedReads

	shipper         shipper
	fetcher         recoveryFetcher
	incarnation     *wire.Incarnation
	restoreChecksum restoreChecksum
	// lastSubscription is when the leader began, or last got an acknowledgment that was not passive.
	lastSubscription time.Duration
}

func newPrimaryLeader(local *localShard, shared *resources, reads *readServer) *primaryLeader {
	l := &primaryLeader{
		leader:       newLeader(local, shared),
		reads:        reads,
		epochs:       &shared.epochs,
		token:        local.env.Random() | 1,
		timeline:     local.state.Mode().Timeline,
		maxTimestamp: max(local.state.Closed(), local.state.LastCommit(), local.state.GetUnloggedCheckpoint()),
		locks:        shared.lockPool.NewTable(),
		keys:         &shared.voteKeys,
		waiters:      waiterQueue{env: local.env, scheduleResume: local.flushTask.schedule},
	}
	l.advisory = newLockService(local.env, shared.lockBudget, &l.waiters, l.answerLock)
	l.transactions = transactionTable{localShard: local, timeline: l.timeline, locks: l.locks, waiters: &l.waiters, recycled: &shared.freeTransactions}
	l.validator = validator{store: local.store, locks: l.locks, at: kv.MaxTimestamp}
	l.shipper, l.lastSubscription = newShipper(local, &l.leader), local.env.Now()
	l.fetcher = recoveryFetcher{leader: &l.leader}
	l.confirmations = confirmationQueue{localShard: local}
	return l
}

// start takes over the undecided prepares and begins to resolve them.
func (l *primaryLeader) start() {
	l.loadCatalog(nil)
	l.maybeBeginIncarnation()
	for prepare := range l.state.ListPrepares() {
		l.transactions.recoverPrepare(prepare)
		l.maxTimestamp = max(l.maxTimestamp, prepare.Timestamp)
	}
	l.transactions.reportInDoubt()
	l.maybeProposeMode()
	if l.mode.Role.IsPrimary() {
		l.epochs.used.RecordEpoch(l.timeline, l.maxTimestamp.Epoch())
		l.firstEpochSequence = l.epochs.requestFreshEpoch()
	}
}

func (l *primaryLeader) receive(from kv.NodeID, message wire.Message) {
	if l.deferUntilCatalog(from, message) {
		return
	}
	switch request := message.(type) {
	case *wire.Prepare:
		l.receiveOrDelayPrepare(from, request)
	case *wire.Decide:
		l.receiveDecide(request)
	case *wire.Query:
		l.receiveQuery(from, request)
	case *wire.Read:
		l.receiveRead(from, request)
	case *wire.ReadNotice:
		l.confirmations.receiveReadNotice(request)
	case *wire.Lock:
		l.receiveLock(from, request)
	case *wire.FetchLost:
		l.fetchLost(from, request)
	case *wire.RecoveryChanges:
		l.fetcher.receiveChanges(from, request)
	}
}

func (l *primaryLeader) tick() {
	l.epochs.used.RecordEpoch(l.timeline, l.maxTimestamp.Epoch())
	l.transactions.reportInDoubt()
	l.advisory.tick()
	l.lockWaits = l.expireLockWaits(l.lockWaits, l.endLockWait)
	l.expireGrantWaits()
	l.shipper.tickStream()
	l.fetcher.tick()
}

// acceptsToken reports whether a snapshot that is bound to token, or to none, is valid under l.
func (l *primaryLeader) acceptsToken(token uint64) bool { return token == 0 || token == l.token }

// isPrimaryOf reports whether the shard decides the transactions of timeline, fenced or not.
func (l *primaryLeader) isPrimaryOf(timeline uint64) bool {
	return l.mode.Role.IsPrimary() && l.isOnTimeline(timeline) && !l.isForking()
}
