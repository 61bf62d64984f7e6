package eventloop

import (
	"context"
	"sync"
	"sync/atomic"
)

const maxIdleJobGoroutines = 64

// task is one call of Loop.Go.
type task struct {
	job, done func()
	loop      *Loop
}

// jobPool starts every job at once, so a short read never waits for a long
// checkpoint; the actors bound their outstanding jobs. Goroutines are reused
// because a new one has to grow its stack inside the storage engine.
type jobPool struct {
	lifetime   context.Context
	handoff    chan task
	idleCount  atomic.Int32
	goroutines sync.WaitGroup
}

func newJobPool(lifetime context.Context) *jobPool {
	return &jobPool{lifetime: lifetime, handoff: make(chan task)}
}

func (p *jobPool) submit(next task) {
	select {
	case p.handoff <- next:
	default:
		p.startGoroutine(next)
	}
}

func (p *jobPool) startGoroutine(next task) {
	p.goroutines.Go(func() {
		for ok := true; ok; next, ok = p.waitForTask() {
			next.job()
			if next.done != nil {
				next.loop.Post(next.done)
			}
			next = task{} // An idle goroutine must not keep the job's data alive.
		}
	})
}

func (p *jobPool) waitForTask() (task, bool) {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleJobGoroutines {
		return task{}, false
	}
	select {
	case next := <-p.handoff:
		return next, true
	case <-p.lifetime.Done():
		return task{}, false
	}
}

// wait returns when the lifetime has ended and all jobs have returned.
func (p *jobPool) wait() { p.goroutines.Wait() }
