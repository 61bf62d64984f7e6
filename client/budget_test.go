package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// startTokenWaiters calls acquireToken count times, in order, and returns the indexes of those that have succeeded.
func startTokenWaiters(ctx context.Context, budget *retryBudget, count int) (granted chan int) {
	granted = make(chan int, count)
	for index := range count {
		go func() {
			if budget.acquireToken(ctx) {
				granted <- index
			}
		}()
		synctest.Wait()
	}
	return granted
}

func TestAdmittedRetriesDrainBacklogInOrderAtRisingRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget retryBudget
		granted := startTokenWaiters(t.Context(), &budget, 6*retryTokensPerTick)
		for tickCount, firstIndex := 1, 0; tickCount <= 3; tickCount++ {
			budget.tick(0)
			synctest.Wait()
			grantedCount := len(granted)
			requireEqual(t, "granted tokens", grantedCount, tickCount*retryTokensPerTick)
			for range grantedCount {
				if index := <-granted; index < firstIndex || index >= firstIndex+grantedCount {
					t.Fatalf("tick %d served waiter %d, expected %d waiters from %d", tickCount, index, grantedCount, firstIndex)
				}
			}
			firstIndex += grantedCount
		}
	})
}

func TestRefusedRetriesAreBoundedBySuccesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget retryBudget
		defer budget.close()
		granted := startTokenWaiters(t.Context(), &budget, 1000)
		for range 3 {
			budget.tick(50 * successesPerRetryToken)
			synctest.Wait()
			requireEqual(t, "granted tokens", len(granted), retryTokensPerTick+50)
			for len(granted) > 0 {
				<-granted
				budget.recordRefusedRetry()
			}
		}
	})
}

func TestLateRefusalsLeaveNoDebt(t *testing.T) {
	budget := retryBudget{tokenCount: maxRetryTokens}
	for range 6 * maxRetryTokens {
		budget.recordRefusedRetry()
	}
	budget.tick(0)
	requireEqual(t, "tokenCount", budget.tokenCount, retryTokensPerTick)
}

func TestLastingShortageFailsRetriesAtOnceUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := retryBudget{tokenCount: -retryTokensPerTick * int64(maxShortageTicks+1)}
		startTokenWaiters(t.Context(), &budget, 1)
		for range maxShortageTicks {
			requireEqual(t, "waiter count during the shortage", len(budget.waiters), 1)
			budget.tick(0)
		}
		requireEqual(t, "waiter count after maxShortageTicks", len(budget.waiters), 0)
		requireEqual(t, "acquireToken under overload", budget.acquireToken(t.Context()), false)
		budget.tick(0)
		requireEqual(t, "allowsWaiting after a tick with a refusal", budget.allowsWaiting(), false)
		budget.tick(0)
		requireEqual(t, "allowsWaiting after a tick without one", budget.allowsWaiting(), true)
	})
}

// setRetryTokenCount also accepts a debt, which the ticks repay.
func setRetryTokenCount(db *Client, count int64) {
	budget := &db.pool.retryBudget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.tokenCount = count
}

func TestThrottledCommitWaitsForRetryToken(t *testing.T) {
	_, db := startScriptedClient(t, failCommits(1, &pb.Error{Code: pb.Error_THROTTLED}))
	setRetryTokenCount(db, -4*retryTokensPerTick)
	result, err := commitPut(newTestContext(t), db, []byte("key"))
	require.NoError(t, err)
	requireEqual(t, "AttemptCount", result.AttemptCount, 2)
}

func TestWaitForRetryTokenEndsWithContextRetryTimeoutOrClose(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.modify(func() { cluster.script = failCommits(-1, &pb.Error{Code: pb.Error_THROTTLED}) })
	db := cluster.openClient(t, Config{RetryTimeout: 100 * time.Millisecond})
	setRetryTokenCount(db, -1<<40)
	result, err := commitPut(t.Context(), db, []byte("key"))
	_ = requireErrorKind(t, err, ErrThrottled)
	requireEqual(t, "AttemptCount", result.AttemptCount, 1)

	deadline := time.Now().Add(time.Hour)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithDeadline(t.Context(), deadline)
		defer cancel()
		r := retrier{client: &Client{pool: new(pool)}, firstFailureTime: time.Now()}
		time.AfterFunc(time.Until(deadline)-timing.MaxDeadlineMargin/2, func() { r.client.pool.retryBudget.tick(0) })
		requireEqual(t, "acquireToken within timing.MaxDeadlineMargin", r.acquireToken(ctx), false)
	})

	failWhileWaiting := func(interrupt func(cancel context.CancelFunc)) error {
		ctx, cancel := context.WithCancel(newTestContext(t))
		defer cancel()
		errs := make(chan error)
		go func() {
			_, err := commitPut(ctx, db, []byte("key"))
			errs <- err
		}()
		budget := &db.pool.retryBudget
		waitUntil(t, "a waiter", func() bool {
			budget.mutex.Lock()
			defer budget.mutex.Unlock()
			return len(budget.waiters) == 1
		})
		interrupt(cancel)
		return <-errs
	}
	err = failWhileWaiting(func(cancel context.CancelFunc) { cancel() })
	requireEqual(t, "the error matches context.Canceled", errors.Is(requireErrorKind(t, err, ErrThrottled), context.Canceled), true)
	_ = requireErrorKind(t, failWhileWaiting(func(context.CancelFunc) { _ = db.Close() }), ErrClosed)
}

func TestRetriesOfFullLockQueueHaveTheirOwnBound(t *testing.T) {
	key, refusalCount := []byte("hot"), 0
	cluster, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		if !isGet(request) || request.Get.Unlock || refusalCount == 0 {
			return nil
		}
		refusalCount--
		return &pb.Response{Error: &pb.Error{Code: pb.Error_THROTTLED, Key: key}}
	})
	updateAfterRefusals := func(count int) error {
		cluster.modify(func() { refusalCount = count })
		return db.Update(newTestContext(t), func(txn *Txn) error {
			_, err := txn.GetForUpdate(key)
			return err
		})
	}
	// No tick refills this debt within the test's timeout.
	setRetryTokenCount(db, -1<<40)
	db.pool.lockRetryCount.Store(maxLockRetryCount - 1)
	require.NoError(t, updateAfterRefusals(3))

	db.pool.lockRetryCount.Add(1)
	requireEqual(t, "Key", requireErrorKind(t, updateAfterRefusals(1), ErrThrottled).Key, key)
	requireEqual(t, "lockRetryCount", db.pool.lockRetryCount.Load(), maxLockRetryCount)
}

func TestByteRateOnlyDelaysClientThatWaitsForIt(t *testing.T) {
	for _, waits := range []bool{false, true} {
		db := startFakeCluster(t).openClient(t, Config{WaitsForByteRate: waits})
		for _, isByteRate := range []bool{false, true} {
			retries := retrier{client: db, failureCount: 1, firstFailureTime: time.Now().Add(-time.Hour)}
			failure := retries.waitForRetry(t.Context(), convertServerError(&pb.Error{Code: pb.Error_THROTTLED, ByteRateExceeded: isByteRate}))
			requireEqual(t, "the request is retried", failure == nil, waits && isByteRate)
		}
	}
}
