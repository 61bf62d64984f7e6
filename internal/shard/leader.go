package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/changestream"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/locks"
	"github.com/jinhai-freight/plimsoll/internal/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// maxUnproposedBytes refuses votes while the log does not keep up.
	maxUnproposedBytes = 8 << 20
	// maxWaiterCount bounds the requests that wait on one shard.
	maxWaiterCount = 50_000
	// maxUnappliedCount bounds the transactions that have no applied record. Even a
	// refusal needs the log, so further requests are dropped, and gateways repeat them.
	maxUnappliedCount = 2 * maxWaiterCount
)

// leader is the volatile state of a replica that leads, within one term and timeline.
type leader struct {
	replica *replica
	env     actor.Env
	// token is random, and tells this leader from every other (T5).
	token uint64

	// entry has the records that are not proposed yet. Their order is final.
	entry shardstate.EntryBuilder
	// isEntryUrgent means that the queue of a hot row waits for entry.
	isEntryUrgent bool
	// unproposed has the transactions whose yes vote is in entry.
	unproposed []*transaction
	// proposalTime is when the latest entry was proposed.
	proposalTime time.Duration
	// mode is the newest Mode in the log or in entry.
	mode *wire.Mode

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
	locks        *locks.Table[*transaction]
	intents      intentTable
	advisory     *locks.Advisory
	// advisoryWaits is keyed by owner.
	advisoryWaits map[uint64]*advisoryWait
	// advisoryWaitOrder has them in arrival order, and those that have ended since the last tick.
	advisoryWaitOrder []*advisoryWait
	// lockWaits and turnWaits, the cross-shard waits for an advisory lock, are in deadline order.
	lockWaits, turnWaits []lockWait
	// resumable has the waiters of released locks. They run after the entry is applied.
	resumable   []func()
	waiterCount int

	confirmations confirmationQueue
	direct        directReads
	// requestCount decays with each wire.Load. It ranks the shards for shedding.
	requestCount int

	// A primary has a sender, a standby a receiver.
	sender   *changestream.Sender
	receiver *changestream.Receiver
	// incarnation and historyChecker are set with sender.
	incarnation    *wire.Incarnation
	historyChecker *changestream.HistoryChecker
	// lostRowsBarrier is zero until the primary has merged the lost rows of a stale base,
	// and then above those commits. A refill as of it keeps the rows in this site too.
	lostRowsBarrier kv.Timestamp
	mergedLost      mergedPosition

	lastReport *wire.ShardReport
	nextReport time.Duration
}

func newLeader(r *replica) *leader {
	w, mode := r.worker, r.state.Mode()
	l := &leader{
		replica: r, env: w.env, token: w.env.Random() | 1, mode: mode,
		maxTimestamp:  max(r.state.Closed(), r.state.LastCommit()),
		locks:         locks.NewTable[*transaction](),
		advisory:      locks.NewAdvisory(advisoryLockTTL),
		advisoryWaits: map[uint64]*advisoryWait{},
	}
	if mode.Role.IsPrimary() {
		l.sender = changestream.NewSender(w.env, r.shard, mode.Timeline, r.state, &w.scratch)
		l.historyChecker = changestream.NewHistoryChecker(r.raft, r.state.Complete())
	} else if mode.Role.IsStandby() {
		l.receiver = changestream.NewReceiver(w.env, r.shard, mode.Timeline, r.state.Complete(), r.describeHistoryEnd())
	}
	return l
}

// start takes over the undecided prepares and begins to resolve them.
func (l *leader) start() {
	w := l.replica.worker
	l.maybeBeginIncarnation()
	for prepare := range l.replica.state.ListPrepares() {
		l.recoverPrepare(prepare)
	}
	l.sweepInDoubt()
	l.maybeProposeMode()
	if l.mode.Role.IsPrimary() {
		l.firstEpochSequence = w.requestFreshEpoch()
	}
	if l.sender != nil {
		l.replica.subscription.Resume(l.receiveStreamAck, l.env.Now())
	}
	w.reporting.isDue, w.reporting.nextAnnouncement = true, 0
}

// isCurrent reports whether l still leads. Callbacks must check it first.
func (l *leader) isCurrent() bool { return l.replica.leader == l && l.replica.raft.IsLeading() }

// acceptsToken reports whether a snapshot that is bound to token, or to none, is valid under l.
func (l *leader) acceptsToken(token uint64) bool { return token == 0 || token == l.token }

func (l *leader) receive(from kv.NodeID, message wire.Message) {
	l.requestCount++
	switch request := message.(type) {
	case *wire.Prepare:
		l.receivePrepare(from, request)
	case *wire.Decide:
		l.receiveDecide(request)
	case *wire.Query:
		l.receiveQuery(from, request)
	case *wire.Read:
		l.serveRead(from, request, l.requestConfirmation(request))
	case *wire.ReadNotice:
		l.receiveReadNotice(request)
	case *wire.Lock:
		l.receiveLock(from, request)
	case *wire.ChangeBatch:
		l.receiveChangeBatch(from, request)
	case *wire.HistoryMismatch:
		l.receiveHistoryMismatch(request)
	case *wire.FetchLost:
		l.fetchLost(from, request)
	}
}

func (l *leader) tick() {
	l.advisory.Expire(l.env.Now())
	l.expireAdvisoryWaits()
	l.lockWaits, l.turnWaits = l.expireLockWaits(l.lockWaits), l.expireLockWaits(l.turnWaits)
	l.tickStreams()
	// A handover that failed leaves records unproposed.
	if l.entry.Len() > 0 {
		l.replica.markDirty()
	}
}

// appendRecords returns the next entry, and schedules its proposal.
func (l *leader) appendRecords() *shardstate.EntryBuilder {
	l.replica.markDirty()
	return &l.entry
}

// maybeProposeMode appends the site's Mode if it is newer, one at a time.
func (l *leader) maybeProposeMode() {
	mode := l.replica.worker.site.Mode
	isPending := l.mode.Version > l.replica.state.Mode().Version
	if mode.GetVersion() <= l.mode.Version || isPending {
		return
	}
	isFork := mode.Timeline != l.mode.Timeline
	if isFork && !mode.ExportsPrepares && l.replica.state.InDoubtCount() > 0 {
		return
	}
	// The version of a promotion's Mode is above every term that the standby has had, even on a disk
	// that returns later. A node that has left the site may lead a rival group, which must stay below.
	isPromotion := isFork && mode.Role.IsPrimary() && l.mode.Role == wire.Role_ROLE_FENCED_STANDBY
	if w := l.replica.worker; isPromotion && w.site.FindMember(uint32(w.config.Node)) != nil && l.replica.raft.RaiseTerm(mode.Version) {
		return
	}
	l.mode = mode
	l.appendRecords().AddMode(mode)
}

// isInRole reports whether both the applied and the newest Mode have role.
func (l *leader) isInRole(role wire.Role) bool {
	return l.mode.Role == role && l.replica.state.Mode().Role == role && !l.isForking()
}

// isForking reports whether a fork record is on its way. Nothing may follow it
// in the log until it is applied, which replaces the leader.
func (l *leader) isForking() bool { return l.mode.Timeline != l.replica.state.Mode().Timeline }

// isPrimaryOf reports whether the shard decides the transactions of timeline, fenced or not.
func (l *leader) isPrimaryOf(timeline uint64) bool {
	return l.mode.Role.IsPrimary() && l.replica.isOnTimeline(timeline) && !l.isForking()
}
