package client

import (
	"context"
	"slices"
	"sync"
	"time"
)

// routeWaiters holds the calls that wait for a new routing table. Each blocks on
// its own channel, and the pool's tick checks contexts and deadlines. During an
// outage there are tens of thousands, and a select on shared channels made them
// stall the whole process on the runtime's channel locks.
type routeWaiters struct {
	mutex    sync.Mutex
	waiters  []routeWaiter
	isClosed bool
}

type routeWaiter struct {
	ctx      context.Context
	deadline time.Time
	released chan struct{}
}

// wait returns once table has been replaced, or within a tick of the deadline or the end of ctx.
func (w *routeWaiters) wait(ctx context.Context, table *routingTable, deadline time.Time) {
	waiter := routeWaiter{ctx, deadline, make(chan struct{})}
	w.mutex.Lock()
	if w.isClosed || table.isReplaced() {
		w.mutex.Unlock()
		return
	}
	w.waiters = append(w.waiters, waiter)
	w.mutex.Unlock()
	<-waiter.released
}

// releaseAll ends all waits. With isClosed, it also ends later ones at once.
func (w *routeWaiters) releaseAll(isClosed bool) {
	w.mutex.Lock()
	waiters := w.waiters
	w.waiters, w.isClosed = nil, w.isClosed || isClosed
	w.mutex.Unlock()
	for _, waiter := range waiters {
		close(waiter.released)
	}
}

func (w *routeWaiters) releaseExpired() {
	now := time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waiters = slices.DeleteFunc(w.waiters, func(waiter routeWaiter) bool {
		isExpired := waiter.ctx.Err() != nil || !now.Before(waiter.deadline)
		if isExpired {
			close(waiter.released)
		}
		return isExpired
	})
}

func (table *routingTable) isReplaced() bool {
	select {
	case <-table.replaced:
		return true
	default:
		return false
	}
}
