package bench

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhai-freight/plimsoll/internal/workload"
)

// MaxRate is the highest Stage.Rate.
const MaxRate = 10_000_000

// Stage is a period of load at a constant rate.
type Stage struct {
	// Rate is the number of read-write transactions per second, from all generators together. It must be positive.
	Rate float64
	// WarmUp precedes the measured window.
	WarmUp time.Duration
	// Duration is the length of the measured window. Zero means until Run.Stop.
	Duration time.Duration
}

const (
	// minSchedulerSleep bounds the scheduler's wake-ups at high rates. The delay counts as latency.
	minSchedulerSleep = 200 * time.Microsecond
	// maxSchedulerSleep bounds the time until the scheduler notices Stop.
	maxSchedulerSleep = 10 * time.Millisecond
	// maxStartDelay is how long an operation waits for a worker before it is dropped as a miss.
	maxStartDelay = 2 * time.Second
	auditInterval = time.Second
)

// Run is a Stage in progress. All its times are offsets from its start.
type Run struct {
	session *Session
	stage   Stage
	start   time.Time
	// end is the end of the measured window, and of the schedule.
	end        atomic.Int64
	firstPhase workload.Phase

	// dropPlanner finds the shards of the operations that the scheduler drops.
	dropPlanner *workload.Executor

	recorder recorder
	stalls   *stallTracker
	lag      *lagProbe
	// auditCounts counts the completed audits by workload.Site.
	auditCounts     [2]atomic.Uint64
	auditErrorCount atomic.Uint64

	done        chan struct{}
	measurement Measurement
}

// Start runs this generator's share of stage in the background. Ending ctx
// aborts the operations in flight; Run.Stop lets them finish.
func (s *Session) Start(ctx context.Context, stage Stage) *Run {
	r := &Run{
		session:     s,
		stage:       stage,
		start:       time.Now(),
		firstPhase:  s.nextPhase,
		dropPlanner: s.workload.NewExecutor(),
		stalls:      newStallTracker(s.workload.ShardCount(), stage.WarmUp),
		lag:         newLagProbe(ctx, s.workload),
		done:        make(chan struct{}),
	}
	r.end.Store(math.MaxInt64)
	if stage.Duration > 0 {
		r.end.Store(int64(stage.WarmUp + stage.Duration))
	}
	go r.execute(ctx)
	return r
}

// Elapsed returns the time since the start of the run, warm-up included.
func (r *Run) Elapsed() time.Duration { return time.Since(r.start) }

// Stop ends the measured window now, unless it has ended. It does not wait.
func (r *Run) Stop() {
	if now := r.Elapsed(); now < r.getEnd() {
		r.end.Store(int64(now))
	}
}

// Wait returns the measurement once the window has ended and all operations have finished.
func (r *Run) Wait() Measurement {
	<-r.done
	return r.measurement
}

// TimelineInterval is the resolution of Run.GetTimeline.
const TimelineInterval = 100 * time.Millisecond

// GetTimeline returns the number of commits that were acknowledged in each
// completed TimelineInterval since the start of the run, warm-up included.
func (r *Run) GetTimeline() []uint64 {
	return r.recorder.sumTimeline(int(min(r.Elapsed(), r.getEnd()) / TimelineInterval))
}

func (r *Run) getEnd() time.Duration { return time.Duration(r.end.Load()) }

func (r *Run) isInWindow(offset time.Duration) bool {
	return offset >= r.stage.WarmUp && offset < r.getEnd()
}

func (r *Run) execute(ctx context.Context) {
	defer close(r.done)
	options := &r.session.options
	monitorContext, stopMonitors := context.WithCancel(ctx)
	defer stopMonitors()
	var monitors sync.WaitGroup
	var usage Usage
	monitors.Go(func() {
		if waitFor(monitorContext, r.stage.WarmUp) {
			usage = measureUsage(monitorContext, options.ReadClusterUsage)
		}
	})
	if options.GeneratorIndex == 0 {
		monitors.Go(func() { r.auditContinuously(monitorContext, workload.Primary) })
		if !options.NoStandby {
			monitors.Go(func() { r.auditContinuously(monitorContext, workload.Standby) })
		}
	}
	if !options.NoStandby {
		monitors.Go(func() { r.lag.requestSamples(monitorContext) })
	}
	stopProgress := r.session.startProgress(r.newProgressDescriber())

	pool := newWorkerPool(ctx, r)
	r.schedule(ctx, pool)
	stopMonitors()
	pool.close()
	stopProgress()
	monitors.Wait()

	r.session.nextPhase = r.getPhase(r.getEnd()) + 1
	r.measurement = r.recorder.sumMeasurement()
	r.measurement.Rate = r.stage.Rate
	r.measurement.Duration = max(r.getEnd()-r.stage.WarmUp, 0)
	r.measurement.Timeline = r.GetTimeline()
	r.measurement.StandbyLag = r.lag.stop()
	r.measurement.LongestStall = r.stalls.getLongest()
	r.measurement.AuditCounts = [2]uint64{r.auditCounts[workload.Primary].Load(), r.auditCounts[workload.Standby].Load()}
	r.measurement.AuditErrorCount = r.auditErrorCount.Load()
	r.measurement.Usage = usage
}

func (r *Run) getPhase(offset time.Duration) workload.Phase {
	return r.firstPhase + workload.Phase(offset/workload.HotSetPeriod)
}

// schedule hands each operation to pool at its intended start, until the window ends.
func (r *Run) schedule(ctx context.Context, pool *workerPool) {
	session := r.session
	operationsPerSecond := r.stage.Rate * session.workload.OperationsPerCommit() / float64(session.options.GeneratorCount)
	intervalNanoseconds := float64(time.Second) / operationsPerSecond
	var intended, now time.Duration
	for count := 1; min(intended, now) < r.getEnd(); {
		if ctx.Err() != nil {
			r.Stop()
			return
		}
		if intended > now {
			sleepPrecisely(min(max(intended-r.Elapsed(), minSchedulerSleep), maxSchedulerSleep))
			now = r.Elapsed()
			pool.reclaimWorkers()
			continue
		}
		next := task{operation: session.history.AddOperation(r.getPhase(intended)), intended: intended}
		if now-intended > maxStartDelay {
			r.recordDropped(next, now)
		} else if hasWaited := pool.dispatch(next); hasWaited {
			now = r.Elapsed()
		}
		intended = time.Duration(float64(count) * intervalNanoseconds)
		count++
	}
}

// sleepPrecisely blocks the thread, because an idle Go runtime rounds timers up
// to a millisecond, which is as much as the latency of a commit at light load.
func sleepPrecisely(duration time.Duration) {
	timeout := unix.NsecToTimeval(int64(duration))
	_, _ = unix.Select(0, nil, nil, nil, &timeout) // An interrupted sleep is harmless: the caller reads the clock.
}

func (r *Run) auditContinuously(ctx context.Context, site workload.Site) {
	repeatEvery(ctx, auditInterval, func() {
		if err := r.session.workload.Audit(ctx, site); err == nil {
			r.auditCounts[site].Add(1)
		} else if ctx.Err() == nil {
			r.auditErrorCount.Add(1)
			r.session.printProgress("%v", err)
		}
	})
}

// newProgressDescriber returns a function that describes the period since its previous call.
func (r *Run) newProgressDescriber() func() string {
	var previous time.Duration
	return func() string {
		now, recent := r.Elapsed(), r.recorder.takeRecent()
		state := "measure"
		if now <= r.stage.WarmUp+TimelineInterval {
			state = "warm-up"
		} else if now > r.getEnd() {
			state = "drain"
		}
		_, violationCount := r.session.workload.Violations()
		line := fmt.Sprintf("%-7s %4.0f s %8.0f commits/s  p50 %6.1f ms  p99 %7.1f ms  lag %5.0f ms  retries %d  misses %d  violations %d",
			state, now.Seconds(), float64(recent.commitCount)/(now-previous).Seconds(),
			toMilliseconds(recent.latency.Percentile(50)), toMilliseconds(recent.latency.Percentile(99)),
			toMilliseconds(r.lag.getLatest()), recent.retryCount, recent.missCount, violationCount)
		if recent.lastError != nil {
			line += fmt.Sprintf("  (%v)", recent.lastError)
		}
		previous = now
		return line
	}
}
