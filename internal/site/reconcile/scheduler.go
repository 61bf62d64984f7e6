package reconcile

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Scheduler supplies the concurrency, time and randomness of a Log, so that the simulator can run it.
type Scheduler interface {
	// RunAll runs tasks concurrently, and returns when all have finished.
	RunAll(ctx context.Context, tasks []func(context.Context))
	Sleep(ctx context.Context, duration time.Duration)
	// Now is monotonic.
	Now() time.Duration
	Random() uint64
}

var processStart = time.Now()

// goroutineScheduler is the Scheduler of a real process.
type goroutineScheduler struct{}

func (goroutineScheduler) RunAll(ctx context.Context, tasks []func(context.Context)) {
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
}

func (goroutineScheduler) Sleep(_ context.Context, duration time.Duration) { time.Sleep(duration) }

func (goroutineScheduler) Now() time.Duration { return time.Since(processStart) }

func (goroutineScheduler) Random() uint64 { return rand.Uint64() }

func (log Log) getScheduler() Scheduler {
	if log.Scheduler == nil {
		return goroutineScheduler{}
	}
	return log.Scheduler
}
