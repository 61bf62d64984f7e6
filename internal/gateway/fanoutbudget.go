package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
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
	// A caller gets fanOutShareFactor/(fanOutShareFactor+1) of what the others have left.
	fanOutShareFactor = 3
)

var errTooManyShardReads = newError(pb.Error_THROTTLED, "the caller has too many reads, range locks or pins of many shards in flight")

// fanOutBudget bounds what the reads, locks and pins that go to many shards hold for each of them: a message
// with a copy of their ranges, and a result of up to minReadBytes. Each caller has a share and its own queue.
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

// fanOutAccounts is one caller's part of a fanOutBudget. The renewal of a snapshot must not wait behind its scans.
type fanOutAccounts struct{ reads, pins fanOutAccount }

type fanOutAccount struct {
	fanOutUsage
	waiters timeoutQueue[Call]
}

// fanOutReservation is one call's part of a fanOutBudget.
type fanOutReservation struct {
	// byteCount is zero for a call that needs no reservation.
	byteCount int
	// charged is the part of byteCount that the budget has counted.
	charged fanOutUsage
}

func (call *Call) setFanOutBytes(byteCount int) {
	if byteCount > maxSmallFanOutBytes {
		call.fanOut.byteCount = byteCount
	}
}

func (b *fanOutBudget) getAccount(call *Call) *fanOutAccount {
	accounts := &b.anonymous
	if call.caller != nil {
		accounts = &call.caller.fanOut
	}
	if _, isPin := call.operation.(*pinOperation); isPin {
		return &accounts.pins
	}
	return &accounts.reads
}

// setCharge replaces what is counted for call.
func (b *fanOutBudget) setCharge(call *Call, charge fanOutUsage) {
	for _, usage := range [...]*fanOutUsage{&b.total, &b.getAccount(call).fanOutUsage} {
		usage.startedBytes += charge.startedBytes - call.fanOut.charged.startedBytes
		usage.waitingBytes += charge.waitingBytes - call.fanOut.charged.waitingBytes
	}
	call.fanOut.charged = charge
}

func (b *fanOutBudget) release(call *Call) { b.setCharge(call, fanOutUsage{}) }

// isBelowShare reports whether a caller that holds ownBytes of totalBytes may add a call of any size.
func isBelowShare(ownBytes, totalBytes, limitBytes int) bool {
	return ownBytes == 0 || ownBytes < fanOutShareFactor*(limitBytes-totalBytes)
}

func (b *fanOutBudget) hasRoom(account *fanOutAccount) bool {
	return isBelowShare(account.startedBytes, b.total.startedBytes, b.limitBytes)
}

// admitFanOut starts, queues or refuses a call that needs a reservation.
func (g *Gateway) admitFanOut(call *Call) {
	b := &g.calls.fanOut
	switch account := b.getAccount(call); {
	case account.waiters.Len() == 0 && b.hasRoom(account):
		g.startFanOut(call)
	case isBelowShare(account.waitingBytes, b.total.waitingBytes, fanOutQueueFactor*b.limitBytes):
		b.setCharge(call, fanOutUsage{waitingBytes: call.fanOut.byteCount})
		account.waiters.timeout = timing.ReadWaitTimeout
		if account.waiters.schedule(&call.waitLink, call, g.env.Now()); !slices.Contains(b.waitingAccounts, account) {
			b.waitingAccounts = append(b.waitingAccounts, account)
		}
	default:
		g.refuseFanOut(call)
	}
}

func (g *Gateway) startFanOut(call *Call) {
	g.calls.fanOut.setCharge(call, fanOutUsage{startedBytes: call.fanOut.byteCount})
	call.operation.start(g.services, call)
}

func (g *Gateway) refuseFanOut(call *Call) {
	g.stats.OverloadRefusalCount.Add(1)
	g.calls.finishCall(call, errTooManyShardReads)
}

// startFanOutWaiters starts the waiting calls whose callers have room, and refuses those that have waited too long.
func (g *Gateway) startFanOutWaiters() {
	b := &g.calls.fanOut
	for _, account := range b.waitingAccounts {
		for account.waiters.Len() > 0 && b.hasRoom(account) {
			g.startFanOut(account.waiters.popFront())
		}
		for call := account.waiters.popExpired(g.env.Now()); call != nil; call = account.waiters.popExpired(g.env.Now()) {
			g.refuseFanOut(call)
		}
	}
	b.waitingAccounts = slices.DeleteFunc(b.waitingAccounts, func(account *fanOutAccount) bool { return account.waiters.Len() == 0 })
}
