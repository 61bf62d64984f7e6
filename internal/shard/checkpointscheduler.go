package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// checkpointScheduler orders the checkpoints of a worker's replicas.
type checkpointScheduler struct {
	budgets *budgets
	// nextCheckpoint is the earliest start of any replica's next checkpoint.
	nextCheckpoint time.Duration
	lastCall       time.Duration
}

// startDueCheckpoints starts the checkpoints that are due, the longest waiting
// first. It spaces them evenly: shards that fill together would otherwise write
// together, and the log would wait behind them for the disk.
func (s *checkpointScheduler) startDueCheckpoints(replicas []*replica, now time.Duration) {
	type candidate struct {
		*checkpointer
		timestamp kv.Timestamp
	}
	var due []candidate
	previousCall := max(s.lastCall, now-timing.MaxIntervalScale*timing.WorkerMaintenanceInterval)
	s.lastCall = now
	runningCount := 0
	for _, r := range replicas {
		if r.checkpoints.isRunning {
			runningCount++
		}
		if timestamp, isDue := r.findDueCheckpoint(); isDue {
			due = append(due, candidate{&r.checkpoints, timestamp})
		}
	}
	slices.SortStableFunc(due, func(a, b candidate) int { return cmp.Compare(a.last, b.last) })
	for _, c := range due {
		// Otherwise a slow disk would collect a running checkpoint of every replica, and all would resume at once.
		if s.nextCheckpoint > now || runningCount >= s.getMaxRunningCount(len(replicas)) {
			return
		}
		// The spacing leaves a quarter of the interval as slack.
		spacing := c.getSpan() * 3 / 4 / time.Duration(len(replicas))
		c.startCheckpoint(c.timestamp)
		runningCount++
		s.nextCheckpoint = max(s.nextCheckpoint, previousCall) + spacing
	}
}

func (s *checkpointScheduler) getMaxRunningCount(replicaCount int) int {
	count := 1 + replicaCount/replicasPerRunningCheckpoint
	switch {
	case s.budgets.isCheckpointUrgent():
		return replicaCount
	case s.budgets.isNearlyFull():
		return 2 * count
	}
	return count
}
