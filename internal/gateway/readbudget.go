package gateway

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// minReadBytes is the byte limit of a read of one shard that has no reservation.
	minReadBytes = 4 << 10
	// A call first reserves minReadBytes per key or row, and at least minSpeculativeBytes.
	minSpeculativeBytes = 128 << 10
	// A call is large once it is known to need more than maxSmallReadBytes.
	maxSmallReadBytes = 1 << 20
	// smallReadLimitPercent lets other calls continue when large ones have used up the budgets.
	smallReadLimitPercent = 150
	// largeReadLimitBytes is low, because small results queue behind large ones between nodes.
	largeReadLimitBytes = 16 << 20
	// maxReadWaiterCount is well below minCallLimit, so that waiters cannot displace other calls.
	maxReadWaiterCount = 128
)

var errTooManyReadBytes = newError(pb.Error_THROTTLED, "the node is overloaded: too many large reads are in flight")

// readBudget bounds the results that shards may send to a gateway. A shard never exceeds
// the byte limit of a read, and reports the size of the first value that it has left out.
//
// Sizes are unknown at first, so a call starts with a speculative reservation or, if there is
// no room, with none. Small values therefore never wait. Large calls are admitted in
// arrival order, except that those of a caller with too many unread responses are passed over.
// One that has been admitted never waits again, so there is no deadlock.
type readBudget struct {
	speculativeLimitBytes        int
	speculativeBytes, largeBytes int
	getUnsentPercent             func(*Caller) int
	waiters                      timeoutQueue[readReservation]
}

// readReservation is one call's share of a readBudget.
type readReservation struct {
	caller                       *Caller
	speculativeBytes, largeBytes int
	// waiter is nil unless the call has waited.
	waiter *readWaiter
}

type readWaiter struct {
	link      link[readReservation]
	byteCount int
	proceed   func(isGranted bool)
}

func newReadBudget(config Config) readBudget {
	b := readBudget{speculativeLimitBytes: config.MaxInFlightBytes, getUnsentPercent: config.GetUnsentPercent}
	if b.waiters.timeout = timing.ReadWaitTimeout; b.getUnsentPercent == nil {
		b.getUnsentPercent = func(*Caller) int { return 0 }
	}
	return b
}

func (r *readReservation) isLarge() bool { return r.largeBytes > 0 }

// reserveFirstRound returns the byte limit for each of shardCount reads of up to itemCount keys or rows.
func (b *readBudget) reserveFirstRound(r *readReservation, shardCount, itemCount, maxBytesPerShard int) int {
	byteLimit := min(max(itemCount*minReadBytes, minSpeculativeBytes/shardCount), maxBytesPerShard)
	if byteLimit <= minReadBytes || !b.trySpeculation(r, byteLimit*shardCount, 100) {
		return minReadBytes
	}
	return byteLimit
}

// trySpeculation reserves byteCount unless the speculative or unsent bytes would exceed limitPercent of their budget.
func (b *readBudget) trySpeculation(r *readReservation, byteCount, limitPercent int) bool {
	if b.speculativeBytes+byteCount > b.speculativeLimitBytes*limitPercent/100 || b.getUnsentPercent(r.caller) >= limitPercent {
		return false
	}
	b.speculativeBytes, r.speculativeBytes = b.speculativeBytes+byteCount, r.speculativeBytes+byteCount
	return true
}

// reserve raises r to totalBytes. It calls proceed once, now or later, unless r is released first.
func (b *readBudget) reserve(r *readReservation, totalBytes int, now time.Duration, proceed func(isGranted bool)) {
	switch byteCount := totalBytes - r.speculativeBytes - r.largeBytes; {
	case byteCount <= 0 || totalBytes <= maxSmallReadBytes && b.trySpeculation(r, byteCount, smallReadLimitPercent):
		proceed(true)
	case r.isLarge() && (b.largeBytes == r.largeBytes || b.largeBytes+byteCount <= 2*largeReadLimitBytes),
		b.waiters.Len() == 0 && b.largeBytes < largeReadLimitBytes && !b.isCallerBehind(r):
		b.addLargeBytes(r, byteCount)
		proceed(true)
	case r.isLarge() || b.waiters.Len() >= maxReadWaiterCount,
		b.waiters.Len() >= maxReadWaiterCount/2 && b.isCallerBehind(r):
		proceed(false)
	default:
		r.waiter = &readWaiter{byteCount: byteCount, proceed: proceed}
		b.waiters.schedule(&r.waiter.link, r, now)
	}
}

func (b *readBudget) isCallerBehind(r *readReservation) bool {
	return b.getUnsentPercent(r.caller) >= 100
}

// findAdmissibleWaiter returns nil if no waiter may start.
func (b *readBudget) findAdmissibleWaiter() *readReservation {
	if b.largeBytes >= largeReadLimitBytes {
		return nil
	}
	for node := range b.waiters.All {
		if !b.isCallerBehind(node.Value.owner) {
			return node.Value.owner
		}
	}
	return nil
}

func (b *readBudget) addLargeBytes(r *readReservation, byteCount int) {
	b.largeBytes, r.largeBytes = b.largeBytes+byteCount, r.largeBytes+byteCount
}

func (b *readBudget) release(r *readReservation) {
	if r.waiter != nil {
		r.waiter.link.unlink()
	}
	b.speculativeBytes, b.largeBytes = b.speculativeBytes-r.speculativeBytes, b.largeBytes-r.largeBytes
	*r = readReservation{caller: r.caller}
}

// serveWaiters admits the waiters for which there is room, and refuses those that have timed out.
func (b *readBudget) serveWaiters(now time.Duration) {
	for r := b.findAdmissibleWaiter(); r != nil; r = b.findAdmissibleWaiter() {
		r.waiter.link.unlink()
		b.addLargeBytes(r, r.waiter.byteCount)
		r.waiter.proceed(true)
	}
	for r := b.waiters.popExpired(now); r != nil; r = b.waiters.popExpired(now) {
		r.waiter.proceed(false)
	}
}
