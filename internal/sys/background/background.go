// Package background runs long jobs, such as checkpoints, compactions and large
// scans, below the priority of the event loops.
//
// Go has no goroutine priorities, preempts only after 10 ms, and polls the network
// only when a processor is idle. A dozen jobs that start together therefore add tens
// of milliseconds to every request. Here jobs work in short steps, and all steps of
// the process share a limit on CPU time. See journal/background-priority.md.
package background

import (
	"runtime"
	"sync"
	"time"
)

const (
	// stepRowCount is about 0.2 ms of writing or scanning.
	stepRowCount = 256
	// maxRowStepCost caps what stepRowCount rows are charged. A longer step has waited for the disk.
	maxRowStepCost = 500 * time.Microsecond
	// minYieldInterval bounds the cost of yielding, which wakes a thread whenever a processor is idle.
	minYieldInterval = 500 * time.Microsecond
	// maxCredit lets a job make up for a sleep, which can overshoot by a millisecond.
	maxCredit = time.Millisecond
)

// Unlimited is the core limit at which jobs never sleep.
const Unlimited = 0

// processLimiter is global, like the Go scheduler that it supplements.
var processLimiter limiter

// longStepSlots bounds the concurrent calls of RunStep, whose cost is known only afterwards.
var longStepSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1))

// SetCoreLimit limits all jobs of the process together to coreCount cores. The initial limit is Unlimited.
func SetCoreLimit(coreCount float64) { processLimiter.setCoreLimit(coreCount) }

// Stats describes the jobs of the process.
type Stats struct {
	CoreLimit float64
	// BusyTime and WaitTime are the totals of the jobs' steps, and of their sleeps.
	BusyTime, WaitTime time.Duration
}

// GetStats returns the current limit, and the totals since the process started.
func GetStats() Stats { return processLimiter.getStats() }

// Yielder divides one job's rows into steps. The zero value is ready for use.
type Yielder struct {
	rowCount             int
	stepStart, lastYield time.Time
}

// CountRow may sleep, so the caller should hold no lock that a request needs.
// A job of fewer than stepRowCount rows never sleeps.
func (y *Yielder) CountRow() {
	if y.rowCount++; y.rowCount%stepRowCount == 0 {
		y.Yield()
	}
}

// Yield ends a step of about 0.2 ms, for a job that does not count rows. It may sleep.
func (y *Yielder) Yield() {
	now := time.Now()
	delay := processLimiter.charge(now, min(now.Sub(y.stepStart), maxRowStepCost))
	if y.stepStart = now; delay > 0 || now.Sub(y.lastYield) >= minYieldInterval {
		yieldFor(delay)
		y.stepStart = time.Now()
		y.lastYield = y.stepStart
	}
}

// RunStep runs step, which computes for up to a few milliseconds and cannot be divided. It may sleep first.
func RunStep(step func()) {
	if GetStats().CoreLimit != Unlimited {
		longStepSlots <- struct{}{}
		defer func() { <-longStepSlots }()
	}
	yieldFor(processLimiter.charge(time.Now(), 0))
	start := time.Now()
	step()
	processLimiter.charge(time.Now(), time.Since(start))
}

func yieldFor(delay time.Duration) {
	if delay <= 0 {
		runtime.Gosched()
		return
	}
	processLimiter.recordWait(delay)
	time.Sleep(delay)
}

// limiter is a token bucket of CPU time. It is safe for concurrent use.
type limiter struct {
	mutex sync.Mutex
	stats Stats
	// spentUntil is when the steps so far will have been within the limit.
	spentUntil time.Time
}

// charge accounts for a step of length cost that ended at now, and returns the delay before the next step.
func (l *limiter) charge(now time.Time, cost time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stats.BusyTime += cost
	if l.stats.CoreLimit == Unlimited {
		return 0
	}
	if earliest := now.Add(-cost - maxCredit); l.spentUntil.Before(earliest) {
		l.spentUntil = earliest
	}
	l.spentUntil = l.spentUntil.Add(time.Duration(float64(cost) / l.stats.CoreLimit))
	return l.spentUntil.Sub(now)
}

func (l *limiter) recordWait(delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stats.WaitTime += delay
}

func (l *limiter) setCoreLimit(coreCount float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stats.CoreLimit = coreCount
}

func (l *limiter) getStats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stats
}
