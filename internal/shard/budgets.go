package shard

import (
	"cmp"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// logCacheDivisor relates the cache of applied log entries to a worker's budget, which does not include it.
const logCacheDivisor = 32

// logBacklogDivisor relates the node's pending log writes to the budget of all workers, which does not include them.
const logBacklogDivisor = 8

// Shares of the workers' budget, in percent.
const (
	// deltaPercent is reserved: neither caches, snapshots nor the rest of the process can take it.
	deltaPercent = 70
	// minCachePercent is what the row caches, or a standby's backlogs, keep during a shortage.
	minCachePercent    = 10
	maxRowCachePercent = 40
	// maxFixedPercent bounds what lost batches and outcomes take from the others. They are freed only while commits flow.
	maxFixedPercent = 70
)

// budgets divides a worker's memory, and tracks its use (S4).
type budgets struct {
	// totalBytes is an equal share of nodeBytes, the budget of all workers.
	totalBytes, nodeBytes int
	maxRowCacheBytes      int

	// deltaBytes bounds the sum of this worker's deltas.
	deltaBytes int
	// backlogBytes bounds the sum of this worker's received, unapplied batches.
	backlogBytes int
	// borrowedBacklogBytes is what those backlogs hold beyond their reservations.
	borrowedBacklogBytes int
	// rowCacheBytes bounds the row caches of all workers together.
	rowCacheBytes int

	// replicaCount is the number of running replicas, which share the bounds equally.
	replicaCount   int
	usedDeltaBytes int
	// outcomeBytes grows for as long as the watermark does not advance.
	outcomeBytes   int
	isDiskSpaceLow bool
	// isDiskSpaceCritical is wal.Stats.CriticalSpace.
	isDiskSpaceCritical bool
	// spareDiskBytes is wal.Stats.SpareBytes.
	spareDiskBytes uint64
	deletionCredit deletionCredit
	// pinningShards keep the shared log over its budget.
	pinningShards []kv.ShardID
}

// memoryUsage describes one worker, or all workers of a node.
type memoryUsage struct {
	replicaCount, deltaBytes int
	// fixedBytes is the memory that no checkpoint can free: lost batches, outcomes and retired replicas.
	fixedBytes int
}

func newBudgets(config Config) budgets {
	b := budgets{totalBytes: int(config.MemoryBytes), nodeBytes: int(config.MemoryBytes) * config.WorkerCount}
	b.maxRowCacheBytes = cmp.Or(int(config.RowCacheBytes), b.getShare(maxRowCachePercent))
	b.divide(memoryUsage{replicaCount: 1}, memoryUsage{replicaCount: config.WorkerCount}, b.nodeBytes)
	return b
}

func (b *budgets) getShare(percent int) int { return b.nodeBytes / 100 * percent }

// divide sets the bounds from the usage of this worker and of its node. limitBytes is what the
// rest of the process leaves to the workers. The deltas ignore it: queues grow when a node falls
// behind, and refusing writes for their memory would keep it behind. See journal/memory-reserve.md.
func (b *budgets) divide(own, node memoryUsage, limitBytes int) {
	fixedBytes, minCacheBytes := min(node.fixedBytes, b.getShare(maxFixedPercent)), b.getShare(minCachePercent)
	deltaBytes := min(b.getShare(deltaPercent), b.nodeBytes-fixedBytes-minCacheBytes)
	availableBytes := min(b.nodeBytes, limitBytes) - fixedBytes
	// A cache can shrink at once, so it may borrow what the deltas do not need yet.
	b.rowCacheBytes = min(max(availableBytes-min(node.deltaBytes/4*5, deltaBytes), minCacheBytes), b.maxRowCacheBytes)

	replicaShare := float64(max(own.replicaCount, 1)) / float64(max(node.replicaCount, 1))
	b.backlogBytes = int(replicaShare * float64(max(availableBytes-deltaBytes, minCacheBytes)))
	// Half of the deltas' budget follows their use, so a busy worker gets more and cannot take all.
	usageShare := replicaShare
	if node.deltaBytes > deltaBytes/8 {
		usageShare = float64(own.deltaBytes) / float64(node.deltaBytes)
	}
	b.deltaBytes = int((replicaShare + usageShare) / 2 * float64(deltaBytes))
}

// divideRowCache gives the budget to the leaders, which serve all reads, and up to a quarter to their successors.
func (w *Worker) divideRowCache() {
	stats, totalBytes := w.config.Stats, w.budgets.rowCacheBytes
	successorBytes := totalBytes / 4 / max(int(stats.SuccessorCount.Load()), 1)
	leaderBytes := (totalBytes - min(int(stats.SuccessorCacheBytes.Load()), totalBytes/4)) / max(int(stats.LeaderCount.Load()), 1)
	for _, r := range w.replicas.running {
		switch {
		case r.leader != nil:
			r.store.SetRowCacheBytes(leaderBytes)
		case r.isSuccessor:
			r.store.SetRowCacheBytes(successorBytes)
		default:
			r.store.SetRowCacheBytes(0)
		}
		r.store.SetServesReads(r.primary != nil || r.isSuccessor || r.store.RowCacheBytes() > 0)
	}
}

func (w *Worker) measureUsage() {
	w.publishStats()
	b, own, stats := &w.budgets, w.published, w.config.Stats
	b.usedDeltaBytes, b.outcomeBytes = own.deltaBytes, own.outcomeBytes
	limitBytes := b.nodeBytes
	if w.config.GetMemoryLimit != nil {
		limitBytes = int(w.config.GetMemoryLimit())
	}
	b.divide(memoryUsage{replicaCount: own.replicaCount, deltaBytes: own.deltaBytes}, memoryUsage{
		replicaCount: int(stats.ReplicaCount.Load()), deltaBytes: int(stats.DeltaBytes.Load()),
		fixedBytes: int(stats.RetainedBytes.Load() + stats.OutcomeBytes.Load()),
	}, limitBytes)
	logStats := w.log.GetStats()
	if logStats.LowSpace && !b.isDiskSpaceLow {
		w.pins.releaseForSpace()
	}
	b.isDiskSpaceLow, b.spareDiskBytes, b.pinningShards = logStats.LowSpace, logStats.SpareBytes, logStats.PinningGroups
	b.isDiskSpaceCritical = logStats.CriticalSpace
	b.deletionCredit = newDeletionCredit(logStats.FreeBytes, int(stats.DeltaBytes.Load()), w.config.WorkerCount)
}

// isUnderPressure reports whether checkpoints should run as early as they may.
func (b *budgets) isUnderPressure() bool { return b.usedDeltaBytes > b.deltaBytes/2 }

func (b *budgets) isNearlyFull() bool { return b.isDiskSpaceLow || b.usedDeltaBytes > b.deltaBytes/4*3 }

// mustAdmitAppends reports whether a follower that catches up could exceed the budget before the next measurement.
// A large budget is also nearly full during a slow phase of the disk, when the delay of admitAppend hurts most.
func (b *budgets) mustAdmitAppends() bool {
	const maxAppendedBytesPerMeasurement = 128 << 20
	return b.isDiskSpaceLow || b.isNearlyFull() && b.deltaBytes-b.usedDeltaBytes < maxAppendedBytesPerMeasurement
}

// isCheckpointUrgent reports whether checkpoints must run at full speed, whatever that costs in latency.
func (b *budgets) isCheckpointUrgent() bool {
	return b.isDiskSpaceLow || b.isDeltaAlmostFull()
}

func (b *budgets) isDeltaAlmostFull() bool { return b.usedDeltaBytes > b.deltaBytes/10*9 }

func (b *budgets) isDeltaFull() bool { return b.usedDeltaBytes > b.deltaBytes }

// checkCapacity returns why no further transaction can be accepted, or FAILURE_NONE.
func (b *budgets) checkCapacity(hasMutations bool) wire.Failure {
	switch {
	case hasMutations && b.isDiskSpaceLow:
		return wire.Failure_FAILURE_LOW_DISK_SPACE
	case hasMutations && b.isDeltaFull() || b.outcomeBytes > b.getOutcomeLimit():
		return wire.Failure_FAILURE_OVERLOADED
	}
	return wire.Failure_FAILURE_NONE
}

// admitAppend returns false for entries that would take a follower far over its
// budget. The retained log arrives faster than checkpoints free memory, and leaders
// only check their own budgets. Such entries are sent again.
func (w *Worker) admitAppend(r *replica, message *wire.Raft) bool {
	isCommitted := len(message.Entries) > 0 && message.Commit >= message.Index+uint64(len(message.Entries))
	isCatchingUp := isCommitted && r.state.Applied() < r.getCheckpointLimit()
	// A follower that is current falls behind on purpose if its disk cannot keep up with the other replicas.
	isDiskBound := len(message.Entries) > 0 && r.checkpoints.isRunning && w.budgets.usedDeltaBytes > w.budgets.deltaBytes/4*5
	if !isCatchingUp && !isDiskBound || r.store.MeasureDeltaMemory() <= w.budgets.deltaBytes/len(w.replicas.running) {
		return true
	}
	if w.measureUsage(); !w.budgets.isDeltaFull() {
		return true
	}
	// A running checkpoint needs no further entry, and a stalled disk may never complete it.
	if w.env.Now() < r.nextThrottledAppend || isDiskBound && w.budgets.usedDeltaBytes > w.budgets.deltaBytes/2*3 {
		return false
	}
	r.nextThrottledAppend = w.env.Now() + timing.ThrottledAppendInterval
	return true
}
