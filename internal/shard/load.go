package shard

import (
	"math"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	// maxRunningLoads bounds a shard's jobs that wait for the disk.
	maxRunningLoads = 16
	// maxLoadKeyCount splits the queue, unless one request needs more keys. The keys of a load are read at the same time.
	maxLoadKeyCount = 8
)

// loadQueue batches a replica's reads of the base, which run in the background.
type loadQueue struct {
	batches      []loadBatch
	waiterCount  int
	runningCount int
}

type loadBatch struct {
	keys    [][]byte
	waiters []loadWaiter
	// maxValueBytes is the longest value that any waiter can use.
	maxValueBytes int
}

type loadWaiter struct {
	resume    func(*storage.Load)
	queueTime time.Duration
}

func (q *loadQueue) isFull() bool { return q.waiterCount >= maxWaiterCount }

// load calls resume with a Load that includes keys.
func (r *replica) load(keys [][]byte, resume func(*storage.Load)) {
	r.loadUpTo(math.MaxInt, keys, resume)
}

// loadUpTo is load, except that it may skip values that are longer than maxValueBytes.
func (r *replica) loadUpTo(maxValueBytes int, keys [][]byte, resume func(*storage.Load)) {
	q := &r.loads
	if len(q.batches) == 0 || len(q.batches[len(q.batches)-1].keys) >= maxLoadKeyCount {
		q.batches = append(q.batches, loadBatch{})
	}
	batch := &q.batches[len(q.batches)-1]
	batch.keys, batch.waiters = append(batch.keys, keys...), append(batch.waiters, loadWaiter{resume, r.worker.env.Now()})
	batch.maxValueBytes = max(batch.maxValueBytes, maxValueBytes)
	q.waiterCount++
	r.markDirty()
}

func (r *replica) maybeStartLoad() {
	q := &r.loads
	for len(q.batches) > 0 && q.runningCount < maxRunningLoads && !r.isClosed {
		load, waiters := r.store.NewLoad(q.batches[0].keys), q.batches[0].waiters
		load.SkipValuesAbove(q.batches[0].maxValueBytes)
		q.batches[0] = loadBatch{}
		q.batches = q.batches[1:]
		q.runningCount++
		r.runJob(load.Run, func() {
			q.runningCount--
			q.waiterCount -= len(waiters)
			r.store.FinishLoad(load)
			for _, waiter := range waiters {
				r.worker.env.RecordStage(stagetime.DiskRead, waiter.queueTime)
				waiter.resume(load)
			}
			r.markDirty()
		})
	}
}
