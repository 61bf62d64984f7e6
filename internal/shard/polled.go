package shard

import (
	"slices"
	"time"
)

// polledReplicas lists the replicas whose work waits for the log or for a peer. A worker's
// Flush checks only those, so its cost does not grow with the number of shards. The zero value is empty.
type polledReplicas struct{ replicas []*replica }

func (p *polledReplicas) add(r *replica) {
	if !r.isPolled && r.hasPolledWork() {
		r.isPolled, p.replicas = true, append(p.replicas, r)
	}
}

func (p *polledReplicas) removeFinished() {
	p.replicas = slices.DeleteFunc(p.replicas, func(r *replica) bool {
		r.isPolled = !r.isClosed && r.hasPolledWork()
		return !r.isPolled
	})
}

// hasPolledWork reports whether r has held relays or requests that await a confirmation.
func (r *replica) hasPolledWork() bool {
	return len(r.relays) > 0 || r.primary != nil && len(r.primary.confirmations.reads) > 0 ||
		r.standby != nil && len(r.standby.unconfirmedFetches) > 0
}

// flushTimers schedules flush tasks at their deadlines. The zero value is empty.
type flushTimers struct{ timers []flushTimer }

type flushTimer struct {
	deadline time.Duration
	task     *flushTask
}

// setTimer does nothing if task has a timer already.
func (t *flushTimers) setTimer(task *flushTask, deadline time.Duration) {
	if !task.hasTimer {
		task.hasTimer, t.timers = true, append(t.timers, flushTimer{deadline, task})
	}
}

func (t *flushTimers) scheduleDueTasks(now time.Duration) {
	t.timers = slices.DeleteFunc(t.timers, func(timer flushTimer) bool {
		if timer.deadline <= now {
			timer.task.hasTimer = false
			timer.task.schedule()
		}
		return timer.deadline <= now
	})
}
