package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	idleDeltaBytes = 64 << 10
	// replicasPerRunningCheckpoint lets a checkpoint take about half a second without delaying the next.
	replicasPerRunningCheckpoint = 16
)

type checkpointSchedule struct {
	// replayIndex is the log position of the base.
	replayIndex uint64
	nextMark    time.Duration
	// last is when the previous checkpoint began.
	last      time.Duration
	isStarted bool
	isRunning bool
	// isRequested means that a stale replica waits for the next checkpoint.
	isRequested bool
}

// scheduleCheckpoints starts the checkpoints that are due, the longest waiting
// first. It spaces them evenly: shards that fill together would otherwise write
// together, and the log would wait behind them for the disk.
func (w *Worker) scheduleCheckpoints() {
	type candidate struct {
		replica   *replica
		timestamp kv.Timestamp
	}
	var due []candidate
	runningCount := 0
	for _, r := range w.replicas {
		if r.checkpoints.isRunning {
			runningCount++
		}
		if timestamp, isDue := r.findDueCheckpoint(); isDue {
			due = append(due, candidate{r, timestamp})
		}
	}
	slices.SortStableFunc(due, func(a, b candidate) int { return cmp.Compare(a.replica.checkpoints.last, b.replica.checkpoints.last) })
	now := w.env.Now()
	for _, c := range due {
		// Otherwise a slow disk would collect a running checkpoint of every replica, and all would resume at once.
		if w.nextCheckpoint > now || runningCount >= w.getMaxRunningCheckpoints() {
			return
		}
		// The spacing leaves a quarter of the interval as slack.
		spacing := c.replica.getCheckpointSpan() * 3 / 4 / time.Duration(len(w.replicas))
		c.replica.startCheckpoint(c.timestamp)
		runningCount++
		w.nextCheckpoint = max(w.nextCheckpoint, now-timing.WorkerMaintenanceInterval) + spacing
	}
}

func (w *Worker) getMaxRunningCheckpoints() int {
	count := 1 + len(w.replicas)/replicasPerRunningCheckpoint
	switch {
	case w.budgets.isCheckpointUrgent():
		return len(w.replicas)
	case w.budgets.isNearlyFull():
		return 2 * count
	}
	return count
}

// getCheckpointSpan returns the time over which to spread a round of checkpoints like the
// one that is due. Late checkpoints are larger, so they catch up at a bounded rate of bytes.
func (r *replica) getCheckpointSpan() time.Duration {
	interval := min(r.getCheckpointInterval(), timing.CheckpointInterval)
	if interval < timing.CheckpointInterval/2 || r.store.DeltaBytes() < idleDeltaBytes {
		return interval
	}
	return min(r.worker.env.Now()-r.checkpoints.last, 2*timing.CheckpointInterval)
}

// findDueCheckpoint takes a mark if one is due, and returns the timestamp of a checkpoint that is.
func (r *replica) findDueCheckpoint() (kv.Timestamp, bool) {
	w, now, schedule := r.worker, r.worker.env.Now(), &r.checkpoints
	if !schedule.isStarted {
		// A random phase spreads the checkpoints of all replicas over the interval.
		schedule.isStarted, schedule.last = true, now-time.Duration(w.env.Random()%uint64(timing.CheckpointInterval))+timing.SnapshotLifetime
	}
	if now >= schedule.nextMark {
		schedule.nextMark = now + timing.MarkInterval
		r.maintainChangeHistory()
		r.state.AddMark(r.raft.AppliedPosition())
		r.history.record(now, r.state.Applied())
		r.raft.ReleaseLog(r.getReleasableIndex())
	}
	timestamp, found := r.state.AdvanceCheckpointLimit(r.getCheckpointLimit(), now)
	return timestamp, found && !schedule.isRunning && r.catchUp == nil && now-schedule.last >= r.getCheckpointInterval()
}

// startCheckpoint folds the delta up to timestamp into the base. If snapshots are pinned
// on the way, it takes one step to each, which leaves that snapshot wholly on disk.
func (r *replica) startCheckpoint(timestamp kv.Timestamp) {
	r.checkpoints.isRequested, r.checkpoints.last = false, r.worker.env.Now()
	r.startCheckpointStep(timestamp)
}

func (r *replica) startCheckpointStep(goal kv.Timestamp) {
	timestamp, isPinned := r.findPinnedCheckpoint(goal)
	if !isPinned {
		timestamp = goal
	}
	schedule, timeline, rollbackCount := &r.checkpoints, r.state.Mode().Timeline, r.state.GetRollbackCount()
	checkpoint, replayIndex := r.state.BeginCheckpoint(timestamp)
	schedule.isRunning = true
	r.runJob(checkpoint.Run, func() {
		schedule.isRunning = false
		r.store.FinishCheckpoint(checkpoint)
		schedule.replayIndex = cmp.Or(replayIndex, schedule.replayIndex)
		r.worker.config.Stats.CheckpointCount.Add(1)
		// A fork, a rollback or a refill record has dropped the mark of goal.
		if timestamp < goal && !r.isClosed && r.isOnTimeline(timeline) && r.state.GetRollbackCount() == rollbackCount {
			r.startCheckpointStep(goal)
		}
	})
}

// findPinnedCheckpoint returns the lowest timestamp up to limit at which a pinned snapshot can get its checkpoint.
func (r *replica) findPinnedCheckpoint(limit kv.Timestamp) (kv.Timestamp, bool) {
	r.syncPins()
	for _, timestamp := range r.store.ListPendingPins(limit) {
		if timestamp == r.store.CheckpointTimestamp() || r.state.CanCheckpointAt(timestamp) {
			return timestamp, true
		}
	}
	return 0, false
}

// getReleasableIndex returns how much of the log the replica can do without. One
// that waits for a row diff cannot checkpoint, and pins the log of all shards. It
// discards its entries before the disk fills; a restart then makes it a learner.
func (r *replica) getReleasableIndex() uint64 {
	if _, needsDiff := r.raft.GetSnapshotSource(); needsDiff && r.worker.budgets.isDiskSpaceLow && !r.state.IsStale() {
		return r.raft.AppliedPosition().Index
	}
	return r.checkpoints.replayIndex
}

func (r *replica) getCheckpointInterval() time.Duration {
	budgets := &r.worker.budgets
	isPinningLog := slices.Contains(budgets.pinningShards, r.shard)
	switch {
	case budgets.isDiskSpaceLow || r.checkpoints.isRequested:
		return timing.CheckpointInterval / 4
	case r.store.DeltaBytes() < idleDeltaBytes && !isPinningLog:
		return timing.IdleCheckpointInterval
	case budgets.isUnderPressure():
		// The interval is shortest before large writes are refused, so a bulk load waits only for SnapshotLifetime.
		const firstPercent, lastPercent = 50, largeWritePercent - 5
		percent := min(100*budgets.usedDeltaBytes/max(budgets.deltaBytes, 1), lastPercent)
		return timing.CheckpointInterval - timing.CheckpointInterval*3/4*time.Duration(percent-firstPercent)/(lastPercent-firstPercent)
	case r.store.IsDeltaSmall() && !isPinningLog:
		return timing.SmallDeltaCheckpointInterval
	}
	return timing.CheckpointInterval
}

// getCheckpointLimit returns the highest timestamp that no failover can roll back (S1).
func (r *replica) getCheckpointLimit() kv.Timestamp {
	w, progress := r.worker, r.getProgress()
	if r.state.Mode().Role.IsStandby() {
		return kv.Timestamp(progress.GetWatermark())
	}
	mustAdvance := w.budgets.isUnderPressure() || w.budgets.isDiskSpaceLow || w.env.Now()-r.checkpoints.last > timing.LiftedRetention ||
		r.checkpoints.isRequested && w.site.AwaitsRedundancy
	if len(w.remoteNodes) == 0 || w.site.LimitLiftedReason != "" && mustAdvance {
		return min(kv.Timestamp(progress.GetWatermark()), r.getStreamLimit())
	}
	return kv.Timestamp(progress.GetCut())
}

// getStreamLimit keeps the commits that a standby is catching up on, until memory runs short.
func (r *replica) getStreamLimit() kv.Timestamp {
	if r.primary != nil && !r.worker.budgets.isNearlyFull() {
		if sent, isSubscribed := r.primary.sender.GetPosition(); isSubscribed {
			return sent
		}
	}
	return kv.MaxTimestamp
}
