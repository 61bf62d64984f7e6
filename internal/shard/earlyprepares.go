package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

// On a busy node, a commit often arrives before the epoch of its own direct read, and could only be validated
// and then wait. So its message is delayed instead, as the network might do, and the leader sees it once.

const (
	maxEarlyPrepareCount = 16 << 10
	// maxEarlyPrepareBytes keeps a large message, which a gateway may repeat, from being held several times.
	maxEarlyPrepareBytes = 16 << 10
	// After maxEarlyPrepareDelay, a prepare goes on to wait at its leader, which can refuse it.
	maxEarlyPrepareDelay = timing.LockWaitTimeout / 4
)

// earlyPrepareQueue holds a worker's delayed prepares in arrival order.
type earlyPrepareQueue struct {
	prepares []earlyPrepare
	// isDelivering keeps a prepare from being delayed twice.
	isDelivering bool
}

type earlyPrepare struct {
	from        kv.NodeID
	request     *wire.Prepare
	fetch       uint64
	arrivalTime time.Duration
}

// shouldDelay reports whether request names a fetch that a direct read of l has named, and whose result has not arrived.
func (l *primaryLeader) shouldDelay(request *wire.Prepare) bool {
	queue := &l.epochs.earlyPrepares
	return request.LeaderToken == l.token && request.PendingFetch <= l.direct.newestFetch && request.PendingFetch > l.getLatestFetch().number &&
		!queue.isDelivering && len(queue.prepares) < maxEarlyPrepareCount && len(request.Mutations) <= maxEarlyPrepareBytes
}

// receiveOrDelayPrepare keeps later reads from extending the barriers of a delayed prepare, as its wait would.
func (l *primaryLeader) receiveOrDelayPrepare(from kv.NodeID, request *wire.Prepare) {
	if !l.shouldDelay(request) {
		l.receivePrepare(from, request)
		return
	}
	l.keys.Fill(&locks.Claim{Mutations: request.Mutations})
	l.direct.barriers.blockWrites(l.keys)
	queue := &l.epochs.earlyPrepares
	queue.prepares = append(queue.prepares, earlyPrepare{from, request, request.PendingFetch, l.env.Now()})
}

// deliverEarlyPrepares receives the prepares that wait for a fetch up to number, or have waited for too long.
func (w *Worker) deliverEarlyPrepares(number uint64) {
	queue := &w.epochs.earlyPrepares
	if len(queue.prepares) == 0 {
		return
	}
	senders, messages := make([]kv.NodeID, 0, actor.MaxPrefetchedCount), make([]wire.Message, 0, actor.MaxPrefetchedCount)
	deliverMessages := func() {
		w.Prefetch(messages)
		for index, message := range messages {
			w.Receive(senders[index], message)
		}
		senders, messages = senders[:0], messages[:0]
	}
	queue.isDelivering = true
	queue.prepares = slices.DeleteFunc(queue.prepares, func(early earlyPrepare) bool {
		if early.fetch > number && w.env.Now()-early.arrivalTime < maxEarlyPrepareDelay {
			return false
		}
		if senders, messages = append(senders, early.from), append(messages, early.request); len(messages) == cap(messages) {
			deliverMessages()
		}
		return true
	})
	deliverMessages()
	queue.isDelivering = false
}
