package client

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowHandlersRunOnAllCoresAndFastOnesOnTheReceiver(t *testing.T) {
	const coreCount, callCount = 4, 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
	for handlerDuration, expectedConcurrency := range map[time.Duration]int32{time.Microsecond: 1, 50 * time.Microsecond: coreCount + 1} {
		synctest.Test(t, func(t *testing.T) {
			var runningCount, completedCount atomic.Int32
			completedCountsWhenIdle := make(chan int32, 1)
			c := completer{onIdle: func() { completedCountsWhenIdle <- completedCount.Swap(0) }}
			runHandler := func() {
				runningCount.Add(1)
				time.Sleep(handlerDuration)
				runningCount.Add(-1)
				completedCount.Add(1)
			}
			var concurrency int32
			for range 30 {
				calls := make([]*call, callCount)
				for index := range calls {
					calls[index] = &call{exchange: &exchange{onComplete: runHandler}}
				}
				go c.completeCalls(calls)
				synctest.Wait()
				concurrency = runningCount.Load()
				requireEqual(t, "completed calls at onIdle", <-completedCountsWhenIdle, callCount)
				time.Sleep(time.Millisecond)
			}
			requireEqual(t, "concurrent handlers of "+handlerDuration.String(), concurrency, expectedConcurrency)
		})
	}
}

func TestReceiverPassesOnABacklogOfSmallMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount, handlerDuration = 1000, 20 * time.Microsecond
		var completedCount atomic.Int32
		c, start := completer{onIdle: func() {}}, time.Now()
		for range messageCount {
			c.completeCalls([]*call{{exchange: &exchange{onComplete: func() {
				time.Sleep(handlerDuration)
				completedCount.Add(1)
			}}}})
		}
		if elapsed := time.Since(start); elapsed > 2*maxInlineDuration {
			t.Errorf("the receiver ran handlers for %v, expected at most %v", elapsed, 2*maxInlineDuration)
		}
		time.Sleep(time.Second)
		requireEqual(t, "completed calls", completedCount.Load(), messageCount)
	})
}
