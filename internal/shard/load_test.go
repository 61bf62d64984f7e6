package shard

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestLoadQueueBatchesKeysAndSchedulesFlush(t *testing.T) {
	local, env := newTestShard(t)
	queue, loads := loadQueue{localShard: local}, map[*storage.Load]int{}
	local.flushTask = flushTask{queue: &flushQueue{}, run: queue.startLoads}
	for index := range byte(maxLoadKeyCount + 1) {
		queue.load([][]byte{{index}}, func(loaded *storage.Load) { loads[loaded]++ })
	}
	local.flushTask.queue.runTasks()
	env.Flush(idleActor{})
	requireEqual(t, "the load count", len(loads), 2)
	requireEqual(t, "the remaining work", queue.waiterCount+queue.runningCount+local.jobs.count, 0)
}
