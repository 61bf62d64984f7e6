package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/sys/intrusive"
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
	// token is random, and tells this leader from every other (T5).
	token uint64
	// timeline is the applied one. A fork replaces the leader.
	timeline uint64

	// maxTimestamp is at or above every timestamp read at, voted, committed or
	// closed, by this leader or, once hasFreshEpoch, by any earlier one (T2).
	maxTimestamp  kv.Timestamp
	hasFreshEpoch bool
	// firstEpochSequence numbers the first epoch request made as the leader, and epochSequence the newest that was answered.
	firstEpochSequence, epochSequence uint64
	awaitingEpoch                     []*transaction
	closing                           closingState

	// transactions has every transaction that is waiting, proposed or undecided.
	transactions kv.TxnMap[*transaction]
	recycled     intrusive.FreeList[transaction]
	locks        *locks.Table[*transaction]
	inDoubt      inDoubtQueue
	intents      intentTable
	advisory     *lockService
	// lockWaits and grantWaits, the cross-shard waits for an advisory lock, are in deadline order.
	lockWaits, grantWaits []lockWait
	waiters               waiterQueue

	confirmations confirmationQueue
	direct        directReads
	relayed       relayedReads

	sender         *changestream.Sender
	incarnation    *wire.Incarnation
	historyChecker *changestream.HistoryChecker
	fencingTokens  *changestream.TokenHolder
}

func newPrimaryLeader(r *replica) *primaryLeader {
	w := r.worker
	l := &primaryLeader{
		leader:         newLeader(r),
		token:          w.env.Random() | 1,
		timeline:       r.state.Mode().Timeline,
		maxTimestamp:   max(r.state.Closed(), r.state.LastCommit(), r.state.GetUnloggedCheckpoint()),
		locks:          locks.NewTable[*transaction](),
		waiters:        waiterQueue{env: w.env, scheduleResume: r.markDirty},
		sender:         changestream.NewSender(w.env, r.shard, r.state.Mode().Timeline, r.state, &w.scratch),
		historyChecker: changestream.NewHistoryChecker(r.raft, r.state.ResolvedTimestamp()),
		fencingTokens:  changestream.NewTokenHolder(r, w.env.Random),
	}
	l.advisory = newLockService(w.env, &l.waiters, l.answerLock)
	return l
}

// start takes over the undecided prepares and begins to resolve them.
func (l *primaryLeader) start() {
	l.maybeBeginIncarnation()
	for prepare := range l.replica.state.ListPrepares() {
		l.recoverPrepare(prepare)
	}
	l.reportInDoubt()
	l.maybeProposeMode()
	if l.mode.Role.IsPrimary() {
		l.firstEpochSequence = l.replica.worker.requestFreshEpoch()
	}
	l.replica.subscription.Resume(l.receiveStreamAck, l.env.Now())
}

func (l *primaryLeader) receive(from kv.NodeID, message wire.Message) {
	switch request := message.(type) {
	case *wire.Prepare:
		l.receivePrepare(from, request)
	case *wire.Decide:
		l.receiveDecide(request)
	case *wire.Query:
		l.receiveQuery(from, request)
	case *wire.Read:
		l.replica.newRead(from, request, l).serveAsLeader(l.requestConfirmation(request))
	case *wire.ReadNotice:
		l.receiveReadNotice(request)
	case *wire.Lock:
		l.receiveLock(from, request)
	case *wire.FetchLost:
		l.fetchLost(from, request)
	}
}

func (l *primaryLeader) tick() {
	l.reportInDoubt()
	l.advisory.tick()
	l.lockWaits, l.grantWaits = l.expireLockWaits(l.lockWaits), l.expireLockWaits(l.grantWaits)
	l.tickStream()
}

// acceptsToken reports whether a snapshot that is bound to token, or to none, is valid under l.
func (l *primaryLeader) acceptsToken(token uint64) bool { return token == 0 || token == l.token }

// isPrimaryOf reports whether the shard decides the transactions of timeline, fenced or not.
func (l *primaryLeader) isPrimaryOf(timeline uint64) bool {
	return l.mode.Role.IsPrimary() && l.replica.isOnTimeline(timeline) && !l.isForking()
}
