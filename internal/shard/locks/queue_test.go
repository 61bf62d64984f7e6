package locks

import (
	"testing"
	"time"
)

func TestEstimatedWaitIncludesFutureOvertakersAndStallOnlyOnce(t *testing.T) {
	const queueLength, holdTime = 200, time.Millisecond
	var queue waitQueue
	priority := uint64(0)
	completeGrant := func(duration time.Duration) {
		for len(queue.waiters) <= queueLength {
			priority++
			queue.insert(&Waiter{Owner: Owner{Priority: priority}})
		}
		queue.recordGrant(duration, false)
		queue.remove(queue.waiters[0])
	}
	requireEstimate := func(expected time.Duration) {
		t.Helper()
		if estimate := queue.estimateWait(Owner{Priority: priority}); (estimate - expected).Abs() > expected/20 {
			t.Fatalf("the estimated wait is %v, expected %v", estimate, expected)
		}
	}
	for range 10 * queueLength {
		completeGrant(holdTime)
	}
	requireEstimate(queueLength * holdTime)
	completeGrant(500 * time.Millisecond)
	requireEstimate(queueLength*holdTime + 500*time.Millisecond)
	for range 10 * queueLength {
		queue.insert(&Waiter{})
		completeGrant(holdTime)
		completeGrant(holdTime)
	}
	requireEstimate(2 * queueLength * holdTime)
}
