// Package pass runs a busy process's periodic work on as few threads as it needs.
//
// A pass visits a fixed sequence of stages, and polls every task of each. Waking a thread costs as much as serving
// a request, so one goroutine runs a whole pass. It shares a stage with others only if the stage's tasks have recently
// taken long, and whichever goroutine finishes the last task continues with the next stage. See journal/node-pass.md.
//
// Invariant: a pass starts in every interval, whatever the earlier ones are doing. A task
// that blocks therefore delays the others by at most one interval, since later passes skip it.
package pass

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Task is work that a pass polls.
type Task interface {
	// Poll does the pending work, and may block. It must return at once while another call is running.
	Poll()
}

// Stage is a set of tasks that may run in parallel.
type Stage struct {
	// ListTasks returns the current tasks, which the pass does not modify.
	ListTasks func() []Task
	// expectedWork is the moving average of the tasks' total time.Duration in one pass.
	expectedWork atomic.Int64
}

const (
	// A stage gets one goroutine for each 1/sharesPerInterval of the interval that its tasks are expected to take.
	sharesPerInterval = 2
	// averageWeight is the number of passes over which Stage.expectedWork is averaged.
	averageWeight = 8
)

// Scheduler starts the passes. Its goroutines are bounded by the tasks: each busy one is in a different task, or about to leave.
type Scheduler struct {
	lifetime context.Context
	stages   []*Stage
	ticker   *time.Ticker
	// interval is a time.Duration, which is zero while no passes start.
	interval atomic.Int64
	// shared hands a stage to an idle goroutine.
	shared     chan *stageRun
	idleCount  atomic.Int32
	goroutines sync.WaitGroup
}

// stageRun is one pass's visit of the stage with the index stageIndex.
type stageRun struct {
	stageIndex                  int
	tasks                       []Task
	startedCount, finishedCount atomic.Int32
	// work is the total time.Duration of the finished tasks.
	work atomic.Int64
}

// NewScheduler returns a Scheduler that starts no pass until SetInterval, and none after ctx has ended.
func NewScheduler(ctx context.Context, stages []*Stage) *Scheduler {
	s := &Scheduler{lifetime: ctx, stages: stages, ticker: time.NewTicker(time.Hour), shared: make(chan *stageRun)}
	s.ticker.Stop()
	s.startGoroutine()
	return s
}

// SetInterval sets the time between the starts of two passes. Zero stops them. Calls must not overlap.
func (s *Scheduler) SetInterval(interval time.Duration) {
	switch previous := time.Duration(s.interval.Swap(int64(interval))); interval {
	case previous:
	case 0:
		s.ticker.Stop()
	default:
		s.ticker.Reset(interval)
	}
}

// Wait returns once the context has ended and no task runs.
func (s *Scheduler) Wait() {
	s.goroutines.Wait()
	s.ticker.Stop()
}

// startGoroutine adds an idle goroutine. The last idle one adds another before it starts to work.
func (s *Scheduler) startGoroutine() {
	s.idleCount.Add(1)
	s.goroutines.Go(func() {
		for {
			var run *stageRun
			select {
			case <-s.ticker.C:
			case run = <-s.shared:
			case <-s.lifetime.Done():
				return
			}
			if s.idleCount.Add(-1) == 0 {
				s.startGoroutine()
			}
			if run == nil {
				run = s.startStage(0)
			}
			s.continuePass(run)
			s.idleCount.Add(1)
		}
	})
}

// startStage returns the visit of the first stage from index on that has tasks, or nil, and shares it as needed.
func (s *Scheduler) startStage(index int) *stageRun {
	for ; index < len(s.stages); index++ {
		tasks := s.stages[index].ListTasks()
		if len(tasks) == 0 {
			continue
		}
		run := &stageRun{stageIndex: index, tasks: tasks}
		shareCount := int(s.stages[index].expectedWork.Load() * sharesPerInterval / max(s.interval.Load(), 1))
		for range min(shareCount, len(tasks)-1, runtime.GOMAXPROCS(0)-1) {
			s.shareStage(run)
		}
		return run
	}
	return nil
}

// shareStage does nothing unless a goroutine is idle, since the caller can poll all tasks itself.
func (s *Scheduler) shareStage(run *stageRun) {
	select {
	case s.shared <- run:
	default:
	}
}

// continuePass returns when the pass has ended, or when its remaining work is that of other goroutines.
func (s *Scheduler) continuePass(run *stageRun) {
	for run != nil && run.pollTasks() {
		// One blocked task must not make the stage look expensive for long.
		work := min(run.work.Load(), s.interval.Load()*int64(len(run.tasks)))
		average := &s.stages[run.stageIndex].expectedWork
		average.Add((work - average.Load()) / averageWeight)
		run = s.startStage(run.stageIndex + 1)
	}
}

// pollTasks takes tasks until none is left, and reports whether it has finished the last one.
func (run *stageRun) pollTasks() (isLast bool) {
	start, polledCount := time.Now(), int32(0)
	for index := run.startedCount.Add(1) - 1; int(index) < len(run.tasks); index = run.startedCount.Add(1) - 1 {
		run.tasks[index].Poll()
		polledCount++
	}
	if polledCount == 0 {
		return false
	}
	run.work.Add(int64(time.Since(start)))
	return int(run.finishedCount.Add(polledCount)) == len(run.tasks)
}
