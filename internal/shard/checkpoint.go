package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	idleDeltaBytes = 64 << 10
	// replicasPerRunningCheckpoint lets a checkpoint take about half a second without delaying the next.
	replicasPerRunningCheckpoint = 16
	// A checkpoint's files and syncs cost about as much CPU time as 400 KB of commits. So below minEfficientDeltaBytes, a node with many
	// replicas starts one every minCheckpointSpacing, for as long as each replica gets one per SmallDeltaCheckpointInterval.
	minEfficientDeltaBytes = 2 << 20
	minCheckpointSpacing   = 80 * time.Millisecond
	// A round is extended by its lateness divided by latenessDivisor. After a slow phase of the disk of 20 s, checkpoints
	// then write at 2.7 times the rate of commits, and have caught up before the next. See journal/slow-disk-phases.md.
	latenessDivisor = 4
)

// checkpointer decides when one replica folds its delta into its base, and does that.
type checkpointer struct {
	*localShard
	budgets   *budgets
	stats     *Stats
	snapshots *snapshotSet

	// replayIndex is the log position of the base.
	replayIndex uint64
	nextMark    time.Duration
	// last is when the previous checkpoint began.
	last      time.Duration
	isStarted bool
	isRunning bool
	// isRequested means that a stale replica waits for the next checkpoint.
	isRequested bool
	// hasDeletedSegments means that maybeDeleteExportedArchive has run for this base.
	hasDeletedSegments bool
}

// getSpan returns the time over which to spread a round of checkpoints like the
// one that is due. Late checkpoints are larger, so their round takes longer, which bounds its rate of bytes.
func (c *checkpointer) getSpan() time.Duration {
	interval := min(c.getInterval(), timing.CheckpointInterval)
	if interval < timing.CheckpointInterval/2 || c.store.DeltaBytes() < idleDeltaBytes {
		return interval
	}
	interval = min(c.getInterval(), c.getSpacedInterval())
	return interval + min((c.env.Now()-c.last-interval)/latenessDivisor, timing.CheckpointInterval)
}

// getSpacedInterval returns the interval of the deltas below minEfficientDeltaBytes.
func (c *checkpointer) getSpacedInterval() time.Duration {
	return min(max(time.Duration(c.stats.ReplicaCount.Load())*minCheckpointSpacing, timing.CheckpointInterval), timing.SmallDeltaCheckpointInterval)
}

// pollMark reports whether a mark is due, and if so schedules the next.
func (c *checkpointer) pollMark() bool {
	now := c.env.Now()
	if !c.isStarted {
		// A random phase spreads the checkpoints of all replicas over the interval.
		c.isStarted, c.last = true, now-time.Duration(c.env.Random()%uint64(timing.CheckpointInterval))+timing.SnapshotLifetime
	}
	if now < c.nextMark {
		return false
	}
	c.nextMark = now + timing.MarkInterval
	return true
}

func (c *checkpointer) isDue() bool { return !c.isRunning && c.env.Now()-c.last >= c.getInterval() }

// startCheckpoint folds the delta up to timestamp into the base. If snapshots are pinned
// on the way, it takes one step to each, which leaves that snapshot wholly on disk.
func (c *checkpointer) startCheckpoint(timestamp kv.Timestamp) {
	c.isRequested, c.last = false, c.env.Now()
	c.startStep(timestamp)
}

func (c *checkpointer) startStep(goal kv.Timestamp) {
	timestamp, isPinned := c.findPinnedCheckpoint(goal)
	if !isPinned {
		timestamp = goal
	}
	timeline, rollbackCount := c.state.Mode().Timeline, c.state.GetRollbackCount()
	checkpoint, replayIndex := c.state.BeginCheckpoint(timestamp, c.getRetention())
	c.isRunning = true
	c.jobs.run(checkpoint.Run, func() {
		c.isRunning = false
		c.store.FinishCheckpoint(checkpoint)
		c.replayIndex = cmp.Or(replayIndex, c.replayIndex)
		c.stats.CheckpointCount.Add(1)
		// A fork, a rollback or a refill record has dropped the mark of goal.
		if timestamp < goal && !c.isClosed && c.isOnTimeline(timeline) && c.state.GetRollbackCount() == rollbackCount {
			c.startStep(goal)
		}
	})
}

// findPinnedCheckpoint returns the lowest timestamp up to limit at which a pinned snapshot can get its checkpoint.
func (c *checkpointer) findPinnedCheckpoint(limit kv.Timestamp) (kv.Timestamp, bool) {
	c.snapshots.syncPins()
	for _, timestamp := range c.store.ListPendingPins(limit) {
		if timestamp == c.store.CheckpointTimestamp() || c.state.CanCheckpointAt(timestamp) {
			return timestamp, true
		}
	}
	return 0, false
}

// releaseLog releases the log that the base covers. A replica that waits for a row diff cannot checkpoint,
// and pins the log of all shards. It discards its entries before the disk fills, unless its group needs them.
func (c *checkpointer) releaseLog() {
	if c.raft.Snapshot.MayDiscardLog() && c.budgets.isDiskSpaceLow && !c.state.IsStale() {
		c.raft.DiscardLog()
	} else {
		c.raft.Supervisor.ReleaseLog(c.replayIndex)
	}
}

func (c *checkpointer) getInterval() time.Duration {
	budgets := c.budgets
	isPinningLog := slices.Contains(budgets.pinningShards, c.shard)
	switch {
	case budgets.isDiskSpaceLow || c.isRequested || c.store.NeedsCheckpoint():
		return timing.CheckpointInterval / 4
	case c.state.MeasureDiscardedLostBytes() >= maxDivergedBytes/2:
		// A divergedExport waits for that memory, and its shard lacks a replica meanwhile.
		return timing.CheckpointInterval / 4
	case c.store.DeltaBytes() < idleDeltaBytes && !isPinningLog:
		return timing.IdleCheckpointInterval
	case budgets.isUnderPressure():
		// The interval is shortest before large writes are refused, so a bulk load waits only for SnapshotLifetime.
		const firstPercent, lastPercent = 50, largeWritePercent - 5
		percent := min(100*budgets.usedDeltaBytes/max(budgets.deltaBytes, 1), lastPercent)
		return timing.CheckpointInterval - timing.CheckpointInterval*3/4*time.Duration(percent-firstPercent)/(lastPercent-firstPercent)
	case c.store.IsDeltaSmall() && !isPinningLog:
		return timing.SmallDeltaCheckpointInterval
	case c.store.DeltaBytes() < minEfficientDeltaBytes && !isPinningLog:
		return c.getSpacedInterval()
	}
	return timing.CheckpointInterval
}

// getLimit returns the highest timestamp that no failover can roll back (S1), unless the lag limit is lifted (S5).
// shipped is the position of the change stream, or kv.MaxTimestamp if this replica sends none.
func (c *checkpointer) getLimit(shipped kv.Timestamp) kv.Timestamp {
	progress := c.getProgress()
	if c.state.Mode().Role.IsStandby() {
		return kv.Timestamp(progress.GetWatermark())
	}
	mustAdvance := c.budgets.isUnderPressure() || c.budgets.isDiskSpaceLow || c.env.Now()-c.last > timing.LiftedRetention ||
		c.isRequested && c.site.AwaitsRedundancy
	policy := c.site.GetLimitPolicy()
	if policy == wire.LimitWithoutStandby || policy == wire.LimitLifted && mustAdvance {
		return min(policy.GetFrontier(progress), c.getStreamLimit(shipped), c.getDigestLimit())
	}
	return policy.GetIrrevocableTimestamp(progress)
}

// getStreamLimit keeps the commits that a standby is catching up on, until memory runs short.
func (c *checkpointer) getStreamLimit(shipped kv.Timestamp) kv.Timestamp {
	// Large writes are refused before the deltas are nearly full, so they could never end the wait themselves.
	if c.budgets.isNearlyFull() || c.budgets.isUnderPressure() && c.budgets.getMaxWriteBytes() != 0 {
		return kv.MaxTimestamp
	}
	return shipped
}

// getDigestLimit keeps the commits above the confirmed cut until the digest window has the shipped ones (H12).
func (c *checkpointer) getDigestLimit() kv.Timestamp {
	if !c.needsDigestWindow() {
		return kv.MaxTimestamp
	}
	return max(kv.Timestamp(c.state.GetDigestWindow().GetCheckpointLimit()), wire.LimitLifted.GetIrrevocableTimestamp(c.getProgress()))
}

// collectUnpinned frees the disk space of the snapshots that nothing holds.
func (c *checkpointer) collectUnpinned() {
	if c.isRunning {
		return
	}
	if job := c.store.CollectUnpinned(); job != nil {
		c.isRunning = true
		c.jobs.run(job, func() { c.isRunning = false })
	}
}
