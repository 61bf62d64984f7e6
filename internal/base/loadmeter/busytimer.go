package loadmeter

import (
	"sync"
	"time"
)

// BusyTimer sums the durations of an actor's batches. That includes waits for a
// core, so a slow or saturated machine has a high load too. Any goroutine may use it.
type BusyTimer struct {
	mutex             sync.Mutex
	total, batchStart time.Duration
	isInBatch         bool
}

// StartBatch begins a batch at now.
func (t *BusyTimer) StartBatch(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isInBatch, t.batchStart = true, now
}

// FinishBatch ends the batch at now, and returns its duration.
func (t *BusyTimer) FinishBatch(now time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isInBatch, t.total = false, t.total+now-t.batchStart
	return now - t.batchStart
}

// GetTotal includes the batch in progress. A saturated actor would otherwise look idle during each long batch.
func (t *BusyTimer) GetTotal(now time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isInBatch {
		return t.total + max(now-t.batchStart, 0)
	}
	return t.total
}
