package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// throttledAppendInterval paces the log of a follower that waits for its
// checkpoint. It cannot stop: a mark needs a later close record to become eligible.
const throttledAppendInterval = 2 * time.Second

// logCacheDivisor relates the cache of applied log entries to a worker's budget, which does not include it.
const logCacheDivisor = 32

// budgets divides a worker's memory, and tracks its use (S4).
type budgets struct {
	totalBytes int
	// retainedBytes is held by lost batches and pinned snapshots. No checkpoint
	// can free it, so it is taken from the other budgets.
	retainedBytes int
	// outcomeBytes is taken from them too. It grows for as long as the watermark stands still.
	outcomeBytes int
	// shortageBytes is the part of totalBytes that connections, queues and buffers have taken.
	shortageBytes int
	// deltaBytes bounds the sum of the deltas.
	deltaBytes int
	// backlogBytes bounds the sum of a standby's received, unapplied batches.
	backlogBytes int
	// rowCacheBytes bounds the sum of the row caches.
	rowCacheBytes int

	usedDeltaBytes int
	isDiskSpaceLow bool
	// pinningShards keep the shared log over its budget.
	pinningShards []kv.ShardID
}

func newBudgets(memoryBytes int64) budgets {
	b := budgets{totalBytes: int(memoryBytes)}
	b.divide()
	return b
}

// divide shrinks the backlogs and row caches first, and then the deltas.
// Each keeps a minimum, because lost batches are freed only while commits flow.
func (b *budgets) divide() {
	available := b.totalBytes - min(b.retainedBytes+b.outcomeBytes+b.shortageBytes, b.getRetentionLimit())
	b.deltaBytes = min(b.totalBytes*3/5, available-b.totalBytes/10)
	// The row caches share the backlog's budget, which a primary does not need.
	b.backlogBytes = available - b.deltaBytes
	// A cache can shrink at once, so up to its usual size it may borrow what the deltas do not need yet.
	b.rowCacheBytes = max(b.backlogBytes, min(b.totalBytes*2/5, available-b.usedDeltaBytes/4*5))
}

// getRetentionLimit is above the deltas' budget, so that a fork or a pin can take all of them.
func (b *budgets) getRetentionLimit() int { return b.totalBytes * 7 / 10 }

// canPin reports whether a snapshot may be pinned, which can come to retain today's deltas.
func (b *budgets) canPin() bool {
	return b.retainedBytes == 0 || b.retainedBytes+b.usedDeltaBytes <= b.getRetentionLimit()
}

// divideRowCache gives the row cache budget to the leaders, which serve all reads.
func (w *Worker) divideRowCache() {
	leaderCount := 0
	for _, r := range w.replicas {
		if r.leader != nil {
			leaderCount++
		}
	}
	for _, r := range w.replicas {
		if r.leader != nil {
			r.store.SetRowCacheBytes(w.budgets.rowCacheBytes / leaderCount)
		} else {
			r.store.SetRowCacheBytes(0)
		}
	}
}

func (w *Worker) measureUsage() {
	b := &w.budgets
	b.usedDeltaBytes, b.retainedBytes, b.outcomeBytes = 0, 0, 0
	for _, r := range w.replicas {
		b.usedDeltaBytes += r.store.DeltaBytes()
		b.retainedBytes += r.state.LostBytes() + r.measurePinnedBytes()
		b.outcomeBytes += r.state.OutcomeBytes()
	}
	if getLimit := w.config.GetMemoryLimit; getLimit != nil {
		b.shortageBytes = max(b.totalBytes-int(getLimit())/w.config.WorkerCount, 0)
	}
	b.divide()
	stats := w.log.GetStats()
	b.isDiskSpaceLow, b.pinningShards = stats.LowSpace, stats.PinningGroups
}

// isUnderPressure reports whether checkpoints should run as early as they may.
func (b *budgets) isUnderPressure() bool { return b.usedDeltaBytes > b.deltaBytes/2 }

func (b *budgets) isNearlyFull() bool { return b.isDiskSpaceLow || b.usedDeltaBytes > b.deltaBytes/4*3 }

// isCheckpointUrgent reports whether checkpoints must run at full speed, whatever that costs in latency.
func (b *budgets) isCheckpointUrgent() bool {
	return b.isDiskSpaceLow || b.usedDeltaBytes > b.deltaBytes/10*9
}

func (b *budgets) isDeltaFull() bool { return b.usedDeltaBytes > b.deltaBytes }

// checkCapacity returns why no further transaction can be accepted, or FAILURE_NONE.
func (b *budgets) checkCapacity(hasMutations bool) wire.Failure {
	switch {
	case hasMutations && b.isDiskSpaceLow:
		return wire.Failure_FAILURE_LOW_DISK_SPACE
	case hasMutations && b.isDeltaFull() || b.outcomeBytes > b.totalBytes/2:
		return wire.Failure_FAILURE_OVERLOADED
	}
	return wire.Failure_FAILURE_NONE
}

// admitAppend returns false for entries that would take a follower far over its
// budget. The retained log arrives faster than checkpoints free memory, and leaders
// only check their own budgets. Such entries are committed already, and are sent again.
func (r *replica) admitAppend(message *wire.Raft) bool {
	w := r.worker
	isCommitted := len(message.Entries) > 0 && message.Commit >= message.Index+uint64(len(message.Entries))
	if !isCommitted || r.store.DeltaBytes() <= w.budgets.deltaBytes/len(w.replicas) || r.state.Applied() >= r.getCheckpointLimit() {
		return true
	}
	if w.measureUsage(); !w.budgets.isDeltaFull() {
		return true
	}
	if w.env.Now() < r.nextThrottledAppend {
		return false
	}
	r.nextThrottledAppend = w.env.Now() + throttledAppendInterval
	return true
}
