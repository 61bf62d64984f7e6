package shard

import (
	"math"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	// maxRunningLoads bounds a shard's loads that wait for the disk.
	maxRunningLoads = 16
	// maxLoadKeyCount splits the queue, unless one request needs more keys. The keys of a load are read at the same time.
	maxLoadKeyCount = 8
)

// loadQueue batches a replica's reads of the base.
type loadQueue struct {
	*localShard
	batches      []loadBatch
	waiterCount  int
	runningCount int
}

type loadBatch struct {
	keys    [][]byte
	waiters []loadWaiter
	// maxValueBytes has, for each of keys, the longest value that its waiter can use.
	maxValueBytes []int
}

type loadWaiter struct {
	resume    func(*storage.Load)
	queueTime time.Duration
}

func (q *loadQueue) isFull() bool { return q.waiterCount >= maxWaiterCount }

// load calls resume with a Load that includes keys.
func (q *loadQueue) load(keys [][]byte, resume func(*storage.Load)) {
	q.loadUpTo(math.MaxInt, keys, resume)
}

// loadUpTo is load, except that it may skip values that are longer than maxValueBytes.
func (q *loadQueue) loadUpTo(maxValueBytes int, keys [][]byte, resume func(*storage.Load)) {
	q.loadWithLimits(keys, func([]byte) int { return maxValueBytes }, resume)
}

// loadWithLimits is loadUpTo with a limit for each key.
func (q *loadQueue) loadWithLimits(keys [][]byte, getMaxValueBytes func(key []byte) int, resume func(*storage.Load)) {
	if len(q.batches) == 0 || len(q.batches[len(q.batches)-1].keys) >= maxLoadKeyCount {
		q.batches = append(q.batches, loadBatch{})
	}
	batch := &q.batches[len(q.batches)-1]
	batch.keys, batch.waiters = append(batch.keys, keys...), append(batch.waiters, loadWaiter{resume, q.env.Now()})
	for _, key := range keys {
		batch.maxValueBytes = append(batch.maxValueBytes, getMaxValueBytes(key))
	}
	q.waiterCount++
	q.flushTask.schedule()
}

func (q *loadQueue) startLoads() {
	for len(q.batches) > 0 && q.runningCount < maxRunningLoads && !q.isClosed {
		running := &runningLoad{queue: q, load: q.store.NewLoad(q.batches[0].keys), waiters: q.batches[0].waiters}
		running.load.SkipValuesAbove(q.batches[0].maxValueBytes)
		q.batches[0] = loadBatch{}
		q.batches = q.batches[1:]
		q.runningCount++
		running.runStep()
	}
}

// runningLoad is a loadBatch that has started. It runs on the worker's loop if that cannot
// block, because each handover to another goroutine may wait for a core. See journal/cold-lookups.md.
type runningLoad struct {
	queue   *loadQueue
	load    *storage.Load
	waiters []loadWaiter
}

func (running *runningLoad) runStep() {
	switch q := running.queue; running.load.RunStep(running.postNextStep) {
	case storage.LookupFinished:
		running.resumeWaiters()
	case storage.LookupPending:
		q.jobs.count++
	case storage.LookupWouldBlock:
		q.jobs.run(running.load.Run, running.resumeWaiters)
	}
}

// postNextStep may be called on any goroutine.
func (running *runningLoad) postNextStep() {
	q := running.queue
	q.env.Post(func() { q.jobs.finishJob(running.runStep) })
}

func (running *runningLoad) resumeWaiters() {
	q := running.queue
	q.runningCount--
	q.waiterCount -= len(running.waiters)
	q.store.FinishLoad(running.load)
	for _, waiter := range running.waiters {
		q.env.RecordStage(stagetime.DiskRead, waiter.queueTime)
		waiter.resume(running.load)
	}
	q.flushTask.schedule()
}
