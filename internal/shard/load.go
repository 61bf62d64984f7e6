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
		running := &runningLoad{replica: r, load: r.store.NewLoad(q.batches[0].keys), waiters: q.batches[0].waiters}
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
	replica *replica
	load    *storage.Load
	waiters []loadWaiter
}

func (running *runningLoad) runStep() {
	switch r := running.replica; running.load.RunStep(running.postNextStep) {
	case storage.LookupFinished:
		running.resumeWaiters()
	case storage.LookupPending:
		r.jobCount++
	case storage.LookupWouldBlock:
		r.runJob(running.load.Run, running.resumeWaiters)
	}
}

// postNextStep may be called on any goroutine.
func (running *runningLoad) postNextStep() {
	r := running.replica
	r.worker.env.Post(func() {
		r.jobCount--
		running.runStep()
		r.maybeFinishClosing()
	})
}

func (running *runningLoad) resumeWaiters() {
	r := running.replica
	r.loads.runningCount--
	r.loads.waiterCount -= len(running.waiters)
	r.store.FinishLoad(running.load)
	for _, waiter := range running.waiters {
		r.worker.env.RecordStage(stagetime.DiskRead, waiter.queueTime)
		waiter.resume(running.load)
	}
	r.markDirty()
}
