package locks

import (
	"testing"
	"time"
)

func TestEstimatedWaitIncludesFutureOvertakersAndStallOnlyOnce(t *testing.T) {
	const queueLength, turn = 200, time.Millisecond
	var queue waitQueue
	priority := uint64(0)
	passTurn := func(duration time.Duration) {
		for len(queue.waiters) <= queueLength {
			priority++
			queue.insert(&Waiter{Owner: Owner{Priority: priority}})
		}
		queue.recordTurn(duration, false)
		queue.remove(queue.waiters[0])
	}
	requireEstimate := func(expected time.Duration) {
		t.Helper()
		if estimate := queue.estimateWait(Owner{Priority: priority}); (estimate - expected).Abs() > expected/20 {
			t.Fatalf("the estimated wait is %v, expected %v", estimate, expected)
		}
	}
	for range 10 * queueLength {
		passTurn(turn)
	}
	requireEstimate(queueLength * turn)
	passTurn(500 * time.Millisecond)
	requireEstimate(queueLength*turn + 500*time.Millisecond)
	for range 10 * queueLength {
		queue.insert(&Waiter{})
		passTurn(turn)
		passTurn(turn)
	}
	requireEstimate(2 * queueLength * turn)
}
