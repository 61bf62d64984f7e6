package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/workload"
)

// task is an operation with its intended start.
type task struct {
	operation workload.Operation
	intended  time.Duration
}

// workerPool runs each task on a goroutine of its own, and reuses the
// goroutines. The most recently finished worker is reused first, so that the
// workers left over from a stall do not evict the others from the CPU caches.
// Only the scheduler calls its methods, except releaseWorker.
type workerPool struct {
	ctx     context.Context
	run     *Run
	workers []*worker
	// idle is a stack that only the scheduler uses.
	idle  []*worker
	group sync.WaitGroup

	mutex      sync.Mutex
	onFinished sync.Cond
	// finished holds the workers that became idle since reclaimWorkers.
	finished []*worker
}

func newWorkerPool(ctx context.Context, run *Run) *workerPool {
	pool := &workerPool{ctx: ctx, run: run}
	pool.onFinished.L = &pool.mutex
	return pool
}

// dispatch starts next. It returns true if it had to wait because MaxInFlight operations were in flight.
func (p *workerPool) dispatch(next task) (hasWaited bool) {
	if len(p.idle) == 0 {
		p.reclaimWorkers()
	}
	if len(p.idle) == 0 && len(p.workers) < p.run.session.options.MaxInFlight {
		p.addWorker()
	}
	if hasWaited = len(p.idle) == 0; hasWaited {
		p.mutex.Lock()
		for len(p.finished) == 0 {
			p.onFinished.Wait()
		}
		p.mutex.Unlock()
		p.reclaimWorkers()
	}
	last := len(p.idle) - 1
	p.idle[last].tasks <- next
	p.idle = p.idle[:last]
	return hasWaited
}

func (p *workerPool) reclaimWorkers() {
	p.mutex.Lock()
	p.idle = append(p.idle, p.finished...)
	p.finished = p.finished[:0]
	p.mutex.Unlock()
}

func (p *workerPool) releaseWorker(finished *worker) {
	p.mutex.Lock()
	p.finished = append(p.finished, finished)
	p.mutex.Unlock()
	p.onFinished.Signal()
}

func (p *workerPool) addWorker() {
	added := &worker{
		run:      p.run,
		tasks:    make(chan task, 1),
		executor: p.run.session.workload.NewExecutor(),
		stripe:   p.run.recorder.getStripe(len(p.workers)),
	}
	p.workers, p.idle = append(p.workers, added), append(p.idle, added)
	p.group.Go(func() {
		for next, ok := <-added.tasks; ok; {
			next, ok = p.serveTasks(added, next)
		}
	})
}

// contextLifetime is how long a worker starts operations under one deadline. A
// context per operation would cost a timer and several allocations.
const contextLifetime = time.Second

// serveTasks runs first and the following tasks under one deadline. It returns
// the first task that needs a later one, or false after close.
func (p *workerPool) serveTasks(w *worker, first task) (next task, ok bool) {
	expiry := p.run.Elapsed() + contextLifetime
	ctx, cancel := context.WithTimeout(p.ctx, p.run.session.options.Timeout+contextLifetime)
	defer cancel()
	for next, ok = first, true; ok && max(next.intended, w.finishTime) < expiry; next, ok = <-w.tasks {
		w.executeTask(ctx, next)
		p.releaseWorker(w)
	}
	return next, ok
}

// close waits for the operations in flight and ends the goroutines.
func (p *workerPool) close() {
	for _, w := range p.workers {
		close(w.tasks)
	}
	p.group.Wait()
}

// worker is the state of one goroutine of a workerPool.
type worker struct {
	run      *Run
	tasks    chan task
	executor *workload.Executor
	stripe   *stripe
	// finishTime is when the last task finished.
	finishTime time.Duration
}

func (w *worker) executeTask(ctx context.Context, current task) {
	run := w.run
	shards := w.executor.Prepare(current.operation)
	isRead := run.session.workload.IsRead(current.operation.ID)
	if !isRead {
		run.stalls.beginRequest(shards, current.intended)
	}
	result, err := w.executor.Execute(ctx)
	w.finishTime = run.Elapsed()
	if !isRead {
		run.stalls.finishRequest(shards, w.finishTime, err == nil)
		if err == nil && run.lag.claimSample() {
			run.lag.measure(w.executor.CopyWrittenKey(), result.CommitTimestamp, run.isInWindow(current.intended))
		}
	}
	w.stripe.addSample(run.newSample(current, w.finishTime, len(shards), max(result.AttemptCount-1, 0), err))
}

var errDropped = errors.New("not started in time: too many operations in flight")

// recordDropped records a task that no worker could start within maxStartDelay.
func (r *Run) recordDropped(dropped task, now time.Duration) {
	shards := r.dropPlanner.Prepare(dropped.operation)
	r.recorder.getStripe(0).addSample(r.newSample(dropped, now, len(shards), 0, errDropped))
}

func (r *Run) newSample(finished task, now time.Duration, shardCount, retryCount int, err error) sample {
	result := sample{
		isRead:             r.session.workload.IsRead(finished.operation.ID),
		isCrossShard:       shardCount > 1,
		isIntendedInWindow: r.isInWindow(finished.intended),
		isFinishedInWindow: r.isInWindow(now),
		finishTime:         now,
		latency:            now - finished.intended,
		retryCount:         uint64(retryCount),
		err:                err,
	}
	if err != nil {
		result.latency = max(result.latency, r.session.options.Timeout)
	}
	return result
}
