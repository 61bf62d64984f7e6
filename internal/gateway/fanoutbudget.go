package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// shardRequestBytes is the memory of a read's or lock's state for one shard, and of its message, without keys.
	shardRequestBytes = 512
	// rangeLockCopyBytes is the memory of a range in the lock request for one shard, without its bounds.
	rangeLockCopyBytes = 48
	// A read of up to maxSmallFanOutBytes, such as a few keys, needs no reservation.
	maxSmallFanOutBytes = 32 << 10
	// fanOutLimitFactor relates the budget to Config.MaxInFlightBytes.
	fanOutLimitFactor = 2
	// fanOutQueueFactor relates the bytes that may wait to the budget. A waiter has no messages or results yet.
	fanOutQueueFactor = 8
	// An account gets fanOutShareFactor/(fanOutShareFactor+1) of what the others have left.
	fanOutShareFactor = 3
)

var errTooManyShardReads = newError(pb.Error_THROTTLED, "the caller has too many reads, range locks or pins of many shards in flight")

// fanOutBudget bounds what the reads, locks and pins that go to many shards hold for each of them: a message
// with a copy of their ranges, and a result of up to minReadBytes. Each caller has a share and a queue per fanOutClass.
type fanOutBudget struct {
	limitBytes int
	total      fanOutUsage
	// anonymous is shared by the calls without a Caller.
	anonymous fanOutAccounts
	// waitingAccounts includes all that have waiters.
	waitingAccounts []*fanOutAccount
}

// fanOutUsage has the bytes of the calls that have started, and of those that wait.
type fanOutUsage struct{ startedBytes, waitingBytes int }

// fanOutClass separates calls that may hold their reservation for seconds from those that must not wait behind them.
type fanOutClass uint8

const (
	fanOutClassRead fanOutClass = iota
	// fanOutClassOwnerRead has the reads of Gets that have been granted their locks.
	fanOutClassOwnerRead
	fanOutClassPin
	// fanOutClassLock has the lock requests, which return no values.
	fanOutClassLock
	// fanOutClassLockWithRead has the lock requests that also read at a previous read point. It has no waiters.
	fanOutClassLockWithRead
	// fanOutClassUnavailable has the calls that need a shard without a leader, or a cut that the standby lacks.
	fanOutClassUnavailable
	fanOutClassCount
)

// fanOutAccounts is one caller's part of a fanOutBudget.
type fanOutAccounts [fanOutClassCount]fanOutAccount

type fanOutAccount struct {
	fanOutUsage
	waiters timeoutQueue[Call]
}

// fanOutReservation is one call's part of a fanOutBudget. A locking Get is admitted
// twice, for its lock requests and for its reads, so that it reserves no results while it waits for a lock.
type fanOutReservation struct {
	// byteCount is zero for a call that needs no reservation. It includes minReadBytes for each of unansweredCount reads.
	byteCount, unansweredCount int
	// class applies while the call's shards are available.
	class fanOutClass
	// charged is what account, which may be nil, has counted.
	charged fanOutUsage
	account *fanOutAccount
}

func newFanOutReservation(class fanOutClass, messageBytes, readCount int) fanOutReservation {
	if byteCount := messageBytes + readCount*minReadBytes; byteCount > maxSmallFanOutBytes {
		return fanOutReservation{byteCount: byteCount, unansweredCount: readCount, class: class}
	}
	return fanOutReservation{}
}

// getRequiredBytes returns what the call must reserve before its next messages, or zero if those are small.
func (r *fanOutReservation) getRequiredBytes() int {
	if r.class != fanOutClassLock {
		return r.byteCount
	}
	return newFanOutReservation(r.class, r.byteCount-r.unansweredCount*minReadBytes, 0).byteCount
}

func (b *fanOutBudget) getAccount(caller *Caller, class fanOutClass) *fanOutAccount {
	if caller == nil {
		return &b.anonymous[class]
	}
	return &caller.fanOut[class]
}

func (s *services) selectFanOutAccount(call *Call) *fanOutAccount {
	class, point := call.fanOut.class, call.readPoint
	awaitsCut := point.GetStandby() && max(point.Timestamp, point.MinTimestamp) > s.progress.GetVisibleCut()
	lacksLeader := slices.ContainsFunc(call.requests, func(request shardRequest) bool { return !s.router.routes[request.shard].isActive })
	if class != fanOutClassPin && (awaitsCut || lacksLeader) {
		class = fanOutClassUnavailable
	}
	return s.calls.fanOut.getAccount(call.caller, class)
}

func (usage *fanOutUsage) addUsage(added fanOutUsage, factor int) {
	usage.startedBytes += factor * added.startedBytes
	usage.waitingBytes += factor * added.waitingBytes
}

// setCharge replaces what is counted for r.
func (b *fanOutBudget) setCharge(r *fanOutReservation, account *fanOutAccount, charge fanOutUsage) {
	b.release(r)
	b.total.addUsage(charge, 1)
	account.addUsage(charge, 1)
	r.account, r.charged = account, charge
}

func (b *fanOutBudget) release(r *fanOutReservation) {
	if r.account != nil {
		b.total.addUsage(r.charged, -1)
		r.account.addUsage(r.charged, -1)
		r.account, r.charged = nil, fanOutUsage{}
	}
}

// refundResult frees what result, if it belongs to the first round of reads, has not used of its minReadBytes.
// A call that waits for one shard thus holds little for the others.
func (b *fanOutBudget) refundResult(r *fanOutReservation, result *wire.ReadResult) {
	if r.account == nil || r.unansweredCount == 0 || r.class == fanOutClassLock || r.class == fanOutClassLockWithRead {
		return
	}
	r.unansweredCount--
	unusedBytes := max(minReadBytes-result.SizeVT()-(len(result.Rows)+len(result.Values))*decodedRowBytes, 0)
	b.setCharge(r, r.account, fanOutUsage{startedBytes: r.charged.startedBytes - unusedBytes})
}

// tryReserveLockWithRead reports whether the lock requests of call may return values. It does not wait.
func (b *fanOutBudget) tryReserveLockWithRead(call *Call) bool {
	r := &call.fanOut
	if r.byteCount == 0 {
		return true
	}
	account := b.getAccount(call.caller, fanOutClassLockWithRead)
	if !b.hasRoom(account) {
		return false
	}
	r.class = fanOutClassLockWithRead
	b.setCharge(r, account, fanOutUsage{startedBytes: r.byteCount})
	return true
}

// isBelowShare reports whether an account that holds ownBytes of totalBytes may add a call of any size.
func isBelowShare(ownBytes, totalBytes, limitBytes int) bool {
	return ownBytes == 0 || ownBytes < fanOutShareFactor*(limitBytes-totalBytes)
}

func (b *fanOutBudget) hasRoom(account *fanOutAccount) bool {
	return isBelowShare(account.startedBytes, b.total.startedBytes, b.limitBytes)
}

// admitFanOut starts, queues or refuses a call that needs a reservation.
func (s *services) admitFanOut(call *Call) {
	b := &s.calls.fanOut
	b.release(&call.fanOut)
	switch account := s.selectFanOutAccount(call); {
	case call.fanOut.getRequiredBytes() == 0:
		call.operation.start(s, call)
	case account.waiters.Len() == 0 && b.hasRoom(account):
		s.startFanOut(call, account)
	case isBelowShare(account.waitingBytes, b.total.waitingBytes, fanOutQueueFactor*b.limitBytes):
		b.setCharge(&call.fanOut, account, fanOutUsage{waitingBytes: call.fanOut.byteCount})
		account.waiters.timeout = timing.ReadWaitTimeout
		if account.waiters.schedule(&call.waitLink, call, s.env.Now()); !slices.Contains(b.waitingAccounts, account) {
			b.waitingAccounts = append(b.waitingAccounts, account)
		}
	default:
		s.refuseFanOut(call)
	}
}

func (s *services) startFanOut(call *Call, account *fanOutAccount) {
	s.calls.fanOut.setCharge(&call.fanOut, account, fanOutUsage{startedBytes: call.fanOut.getRequiredBytes()})
	if call.fanOut.class == fanOutClassOwnerRead {
		s.resumeCall(call)
	} else {
		call.operation.start(s, call)
	}
}

func (s *services) refuseFanOut(call *Call) {
	s.stats.OverloadRefusalCount.Add(1)
	s.calls.finishCall(call, errTooManyShardReads)
}

// reclassifyFanOutCalls follows a change of routes. It moves the calls that have lost or regained a leader to their new accounts.
func (g *Gateway) reclassifyFanOutCalls() {
	if g.calls.fanOut.total == (fanOutUsage{}) {
		return
	}
	var waiters []*Call
	for node := range g.calls.ordinary.All {
		call := node.Value.owner
		if call.fanOut.account == nil {
			continue
		}
		if account := g.selectFanOutAccount(call); call.fanOut.charged.waitingBytes == 0 {
			g.calls.fanOut.setCharge(&call.fanOut, account, call.fanOut.charged)
		} else if account != call.fanOut.account {
			waiters = append(waiters, call)
		}
	}
	for _, call := range waiters {
		call.waitLink.unlink()
		g.admitFanOut(call)
	}
}

// startFanOutWaiters starts the waiting calls whose accounts have room, and refuses those that have waited too long.
func (g *Gateway) startFanOutWaiters() {
	b := &g.calls.fanOut
	for _, account := range b.waitingAccounts {
		for account.waiters.Len() > 0 && b.hasRoom(account) {
			g.startFanOut(account.waiters.popFront(), account)
		}
		for call := account.waiters.popExpired(g.env.Now()); call != nil; call = account.waiters.popExpired(g.env.Now()) {
			g.refuseFanOut(call)
		}
	}
	b.waitingAccounts = slices.DeleteFunc(b.waitingAccounts, func(account *fanOutAccount) bool { return account.waiters.Len() == 0 })
}
