package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (

	// maxLockRetryCount bounds a Client's operations that wait to retry a full lock queue.
	// Beyond a row's capacity nearly all of them fail anyway. Kept until their deadlines,
	// they would use up the caller's concurrency, which stops the other rows too.
	maxLockRetryCount = 1024

	// maxExpiredRetries stops a transaction that always outlives its snapshot.
	maxExpiredRetries = 3
)

// retrier holds the retry state of one operation.
type retrier struct {
	client *Client
	// unlimited exempts the operation from MaxAttempts and the retry budget.
	unlimited bool

	failureCount, conflictCount, unavailableCount, throttledCount, expiredCount int
	firstFailureTime                                                            time.Time
	lastFailure                                                                 *Error
	// hasToken means that the last attempt was paid from the retry budget.
	hasToken bool
}

// waitForRetry sleeps before the next attempt and returns nil, or returns the
// error that ends the operation.
func (r *retrier) waitForRetry(ctx context.Context, failure *Error) *Error {
	if failure.is(ErrUnavailable) && failure.Cause != nil && r.lastFailure != nil {
		// The previous failure explains why the context ran out.
		failure = r.lastFailure
	}
	waitsForByteRate := failure.exceedsByteRate && r.client.config.WaitsForByteRate
	// A hot row must not spend the budget that the other rows need after a node failure.
	isOverload := failure.is(ErrThrottled) && !failure.isLockQueueFull() && !waitsForByteRate
	if r.hasToken && isOverload {
		r.client.pool.retryBudget.recordRefusedRetry()
	}
	r.lastFailure, r.hasToken = failure, isOverload && !r.unlimited
	if r.failureCount++; r.failureCount == 1 || waitsForByteRate {
		r.firstFailureTime = time.Now()
	}
	delay, retryable := r.computeDelay(failure)
	if !retryable {
		return failure
	}
	if ctx.Err() == nil && r.isExhausted(ctx) {
		return failure
	}
	if failure.isLockQueueFull() {
		if r.client.pool.lockRetryCount.Add(1) > maxLockRetryCount {
			r.client.pool.lockRetryCount.Add(-1)
			// A caller that starts its next transaction at once would otherwise spin.
			sleep(ctx, min(computeBackoff(timing.LockRefusalDelay, timing.LockRefusalDelay, 0), computeMaxLockWait(ctx)))
			return failure
		}
		defer r.client.pool.lockRetryCount.Add(-1)
	}
	mayRetry := sleep(ctx, max(delay, failure.minRetryDelay)) && (!r.hasToken || r.acquireToken(ctx))
	if ctx.Err() == nil && r.client.pool.ctx.Err() != nil {
		return newClientClosedError()
	}
	if !mayRetry {
		failure.Cause = ctx.Err()
		return failure
	}
	return nil
}

// acquireToken waits until shortly before the deadline of ctx or, without one, until RetryTimeout.
func (r *retrier) acquireToken(ctx context.Context) bool {
	expiry := r.firstFailureTime.Add(r.client.config.RetryTimeout)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		expiry = computeExpiry(deadline, r.firstFailureTime)
	}
	ctx, cancel := context.WithDeadline(ctx, expiry)
	defer cancel()
	return r.client.pool.retryBudget.acquireToken(ctx)
}

func (r *retrier) computeDelay(failure *Error) (delay time.Duration, retryable bool) {
	switch {
	case failure.isFinal:
		return 0, false
	case failure.keepsLocks:
		return 0, true
	case failure.is(ErrConflict):
		r.conflictCount++
		return computeBackoff(timing.MinConflictBackoff, timing.MaxConflictBackoff, r.conflictCount-1), true
	case failure.is(ErrUnavailable), failure.is(ErrStandbyBehind) && r.failureCount <= maxStandbyBehindRetries:
		r.unavailableCount++
		return computeBackoff(timing.MinUnavailableBackoff, timing.MaxUnavailableBackoff, r.unavailableCount-1), true
	case failure.is(ErrThrottled):
		r.throttledCount++
		return computeBackoff(timing.MinThrottledBackoff, timing.MaxThrottledBackoff, r.throttledCount-1), true
	case failure.is(ErrSnapshotExpired):
		// The backoff gives the routing table time to catch up with a new timeline.
		r.expiredCount++
		return computeBackoff(timing.MinThrottledBackoff, timing.MaxThrottledBackoff, r.expiredCount), r.expiredCount <= maxExpiredRetries
	default:
		return 0, false
	}
}

func (r *retrier) isExhausted(ctx context.Context) bool {
	config := &r.client.config
	if _, hasDeadline := ctx.Deadline(); !hasDeadline && time.Since(r.firstFailureTime) >= config.RetryTimeout {
		return true
	}
	return !r.unlimited && config.MaxAttempts > 0 && r.failureCount >= config.MaxAttempts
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
