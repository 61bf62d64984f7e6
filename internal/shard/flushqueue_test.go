package shard

import "testing"

func TestFlushTaskRunsOnceUnlessItSchedulesItself(t *testing.T) {
	task, runCount := flushTask{queue: &flushQueue{}}, 0
	task.run = func() {
		if runCount++; runCount == 1 {
			task.schedule()
		}
	}
	task.schedule()
	task.schedule()
	task.queue.runTasks()
	requireEqual(t, "the run count", runCount, 2)
	requireEqual(t, "isEmpty", task.queue.isEmpty(), true)
}
