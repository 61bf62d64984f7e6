package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	minConflictBackoff = 250 * time.Microsecond
	maxConflictBackoff = 20 * time.Millisecond
	// The stall after a node failure includes one such backoff, so the bound is low.
	minUnavailableBackoff = 4 * time.Millisecond
	maxUnavailableBackoff = 100 * time.Millisecond
	minThrottledBackoff   = 10 * time.Millisecond
	maxThrottledBackoff   = 500 * time.Millisecond

	// maxExpiredRetries stops a transaction that always outlives its snapshot.
	maxExpiredRetries = 3

	// Throttled requests are retried at most 500 times a second plus once per 10
	// successes, after an initial burst.
	maxRetryTokens         = 10_000
	retryTokensPerTick     = 25
	successesPerRetryToken = 10
)

// retryBudget is a token bucket that keeps retries from multiplying an overload.
// Other retries need no token: a node failure must cost time only.
type retryBudget struct{ tokens atomic.Int64 }

// deposit has a single caller at a time, so the bucket never exceeds its capacity.
func (budget *retryBudget) deposit(count int64) {
	budget.tokens.Add(min(count, maxRetryTokens-budget.tokens.Load()))
}

func (budget *retryBudget) withdraw() bool {
	if budget.tokens.Add(-1) >= 0 {
		return true
	}
	budget.tokens.Add(1)
	return false
}

// retrier holds the retry state of one operation.
type retrier struct {
	client *Client
	// unlimited exempts the operation from MaxAttempts and the retry budget.
	unlimited bool

	failureCount, conflictCount, unavailableCount, throttledCount, expiredCount int
	firstFailureTime                                                            time.Time
	lastFailure                                                                 *Error
}

// waitForRetry sleeps before the next attempt and returns nil, or returns the
// error that ends the operation.
func (r *retrier) waitForRetry(ctx context.Context, failure *Error) *Error {
	if failure.is(ErrUnavailable) && failure.Cause != nil && r.lastFailure != nil {
		// The previous failure explains why the context ran out.
		failure = r.lastFailure
	}
	r.lastFailure = failure
	if r.failureCount++; r.failureCount == 1 {
		r.firstFailureTime = time.Now()
	}
	delay, retryable := r.computeDelay(failure)
	if !retryable {
		return failure
	}
	if ctx.Err() == nil && r.isExhausted(ctx, failure) {
		return failure
	}
	if !sleep(ctx, delay) {
		failure.Cause = ctx.Err()
		return failure
	}
	if r.client.pool.ctx.Err() != nil {
		return newClientClosedError()
	}
	return nil
}

func (r *retrier) computeDelay(failure *Error) (delay time.Duration, retryable bool) {
	switch {
	case failure.is(ErrConflict):
		r.conflictCount++
		return computeBackoff(minConflictBackoff, maxConflictBackoff, r.conflictCount-1), true
	case failure.is(ErrUnavailable):
		r.unavailableCount++
		return computeBackoff(minUnavailableBackoff, maxUnavailableBackoff, r.unavailableCount-1), true
	case failure.is(ErrThrottled):
		r.throttledCount++
		return computeBackoff(minThrottledBackoff, maxThrottledBackoff, r.throttledCount-1), true
	case failure.is(ErrSnapshotExpired):
		// The backoff gives the routing table time to catch up with a new timeline.
		r.expiredCount++
		return computeBackoff(minThrottledBackoff, maxThrottledBackoff, r.expiredCount), r.expiredCount <= maxExpiredRetries
	default:
		return 0, false
	}
}

func (r *retrier) isExhausted(ctx context.Context, failure *Error) bool {
	config := &r.client.config
	if _, hasDeadline := ctx.Deadline(); !hasDeadline && time.Since(r.firstFailureTime) >= config.RetryTimeout {
		return true
	}
	if r.unlimited {
		return false
	}
	if config.MaxAttempts > 0 && r.failureCount >= config.MaxAttempts {
		return true
	}
	return failure.is(ErrThrottled) && !r.client.pool.retryBudget.withdraw()
}

// computeBackoff returns a random delay between half of and the whole of
// minimum doubled retryCount times, at most maximum.
func computeBackoff(minimum, maximum time.Duration, retryCount int) time.Duration {
	const maxDoublings = 16
	limit := min(minimum<<min(retryCount, maxDoublings), maximum)
	return limit/2 + rand.N(limit/2)
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
