package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// After an initial burst, the nodes refuse at most 500 retries a second plus one per 10 successes.
	maxRetryTokens         = 10_000
	retryTokensPerTick     = 25
	successesPerRetryToken = 10

	// maxShortageTicks separates a backlog from an overload. The backlog of a
	// 1.5 s stall drains in 3.5 s at 70% load, and in 8.5 s at 85%.
	maxShortageTicks = int(10 * time.Second / timing.ClientTickInterval)
)

// retryBudget is a token bucket that keeps the retries of throttled requests from
// multiplying an overload. Other retries need no token.
//
// A token returns at the next tick unless its retry is refused too, so a backlog
// drains as fast as the nodes admit it. Retries wait for tokens in arrival order,
// because a node failure must cost time only. Once tokens have been short for
// maxShortageTicks, a retry without one fails at once. See journal/admission.md.
type retryBudget struct {
	mutex      sync.Mutex
	tokenCount int64
	// refundCount is the number of tokens granted since the last tick, minus the retries refused since then.
	refundCount int64
	// waiters is empty while tokenCount is positive. Like routeWaiters, each blocks on its own channel.
	waiters []tokenWaiter
	// isShort means that a retry has found no token since the last tick.
	isShort       bool
	shortageTicks int
	isClosed      bool
}

type tokenWaiter struct {
	ctx       context.Context
	isGranted chan bool
}

// acquireToken returns false if the budget refuses the retry, or within a tick of the end of ctx.
func (b *retryBudget) acquireToken(ctx context.Context) bool {
	b.mutex.Lock()
	if b.tokenCount > 0 {
		b.consumeToken()
		b.mutex.Unlock()
		return true
	}
	b.isShort = true
	if !b.allowsWaiting() {
		b.mutex.Unlock()
		return false
	}
	waiter := tokenWaiter{ctx, make(chan bool, 1)}
	b.waiters = append(b.waiters, waiter)
	b.mutex.Unlock()
	return <-waiter.isGranted
}

func (b *retryBudget) consumeToken() { b.tokenCount, b.refundCount = b.tokenCount-1, b.refundCount+1 }

func (b *retryBudget) allowsWaiting() bool { return b.shortageTicks < maxShortageTicks && !b.isClosed }

// recordRefusedRetry cancels the refund of one token.
func (b *retryBudget) recordRefusedRetry() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refundCount--
}

// tick adds the tokens of one timing.ClientTickInterval with successCount successful responses, and serves the waiters.
func (b *retryBudget) tick(successCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A retry that waits out an outage is refunded long before it is refused. Charging
	// more refusals than there are tokens would block all retries once the site is back.
	refundCount := max(b.refundCount, -max(b.tokenCount, 0))
	b.tokenCount = min(b.tokenCount+refundCount+retryTokensPerTick+successCount/successesPerRetryToken, maxRetryTokens)
	if b.shortageTicks++; !b.isShort {
		b.shortageTicks = 0
	}
	b.refundCount = 0
	b.releaseWaiters()
	b.isShort = len(b.waiters) > 0
}

func (b *retryBudget) releaseWaiters() {
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter tokenWaiter) bool {
		switch {
		case waiter.ctx.Err() == nil && b.tokenCount > 0:
			b.consumeToken()
			waiter.isGranted <- true
		case waiter.ctx.Err() != nil || !b.allowsWaiting():
			waiter.isGranted <- false
		default:
			return false
		}
		return true
	})
}

// close ends all waits, including later ones.
func (b *retryBudget) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	b.releaseWaiters()
}
