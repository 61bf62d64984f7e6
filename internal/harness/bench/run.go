package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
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
	auditInterval = time.Second
	// maxStageLength is the end of a Stage that has no Duration.
	maxStageLength = time.Duration(1 << 62)
)

// Run is a Stage in progress. All its times are offsets from its start.
type Run struct {
	seconds secondList
	session *Session
	stage   Stage
	start   time.Time
	// end is the end of the measured window, and of the schedule.
	end        atomic.Int64
	firstPhase workload.Phase

	samples collector
	stalls  *stallTracker
	lag     *lagProbe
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
		session:    s,
		stage:      stage,
		start:      time.Now(),
		firstPhase: s.nextPhase,
		stalls:     newStallTracker(s.workload.ShardCount(), stage.WarmUp),
		lag:        newLagProbe(ctx, s.workload),
		done:       make(chan struct{}),
	}
	r.end.Store(int64(maxStageLength))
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
	return r.samples.copyTimeline(int(min(r.Elapsed(), r.getEnd()) / TimelineInterval))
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
			options.QueueTimes.take()
			usage = measureUsage(monitorContext, options.ReadClusterUsage)
		}
	})
	if options.GeneratorIndex == 0 {
		monitors.Go(func() { r.auditContinuously(monitorContext, workload.Primary) })
		if !options.NoStandby {
			monitors.Go(func() { r.auditContinuously(monitorContext, workload.Standby) })
		}
	}
	stopProgress := r.session.startProgress(r.newProgressDescriber())

	operationContext, releaseContexts := context.WithCancel(ctx)
	defer releaseContexts()
	operations := newScheduler(r)
	operations.runWindow(operationContext)
	stopMonitors()
	operations.drain()
	stopProgress()
	monitors.Wait()

	r.session.nextPhase = r.getPhase(r.getEnd()) + 1
	r.measurement = r.samples.measurement
	r.measurement.Rate = r.stage.Rate
	r.measurement.Duration = max(r.getEnd()-r.stage.WarmUp, 0)
	r.measurement.Timeline = r.GetTimeline()
	r.lag.stop(&r.measurement)
	r.measurement.LongestStall = r.stalls.getLongest()
	r.measurement.AuditCounts = [2]uint64{r.auditCounts[workload.Primary].Load(), r.auditCounts[workload.Standby].Load()}
	r.measurement.AuditErrorCount = r.auditErrorCount.Load()
	r.measurement.Usage = usage
	r.measurement.ClientQueue = options.QueueTimes.take()
	r.measurement.StartDelay = operations.startDelay
}

func (r *Run) getPhase(offset time.Duration) workload.Phase {
	return r.firstPhase + workload.Phase(offset/workload.HotSetPeriod)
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
		now, recent := r.Elapsed(), r.samples.takeRecent()
		state := "measure"
		if now <= r.stage.WarmUp+TimelineInterval {
			state = "warm-up"
		} else if now > r.getEnd() {
			state = "drain"
		}
		_, violationCount := r.session.workload.Violations()
		line := fmt.Sprintf("%-7s %4.0f s %8.0f commits/s  p50 %6.1f ms  p99 %7.1f ms  lag %5.0f ms  stall %4.0f ms  retries %d  misses %d  violations %d",
			state, now.Seconds(), float64(recent.commitCount)/(now-previous).Seconds(),
			toMilliseconds(recent.latency.Percentile(50)), toMilliseconds(recent.latency.Percentile(99)),
			toMilliseconds(r.lag.getLatest()), toMilliseconds(recent.longestStall), recent.retryCount, recent.missCount, violationCount)
		if recent.lastError != nil {
			line += fmt.Sprintf("  (%v)", recent.lastError)
		}
		previous = now
		r.seconds.add(Second{LatencyP99: recent.latency.Percentile(99), MissCount: recent.missCount})
		return line
	}
}
