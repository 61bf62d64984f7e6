package bench

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

const (
	// Above preciseRateLimit operations per second, the scheduler starts operations
	// in batches, every batchInterval. The delay counts as latency.
	preciseRateLimit = 10_000
	batchInterval    = 400 * time.Microsecond
	// maxSleep bounds the time until the scheduler notices Stop or a completion.
	maxSleep = 10 * time.Millisecond
	// A thread wakes late, so at light load the scheduler polls the clock for the
	// last 1/wakeupMarginDivisor of an interval, or at most maxWakeupMargin.
	wakeupMarginDivisor = 16
	maxWakeupMargin     = 250 * time.Microsecond
	// maxStartsPerRound keeps a scheduler that is behind collecting completions.
	maxStartsPerRound = 256
	// maxStartDelay is how late an operation may start. A later one is dropped as a miss.
	maxStartDelay = 2 * time.Second
	// contextLifetime is how long operations are started under one deadline. A
	// context per operation would cost a timer and several allocations.
	contextLifetime = time.Second
)

var errDropped = errors.New("not started in time: too many operations in flight")

// completion is the result of an operation that is queued for the scheduler.
type completion struct {
	execution  *workload.Execution
	commit     workload.CommitPoint
	finishTime time.Duration
	retryCount int
	err        error
}

// completionQueue is bounded by Options.MaxInFlight.
type completionQueue struct {
	mutex       sync.Mutex
	completions []completion
}

// scheduler starts the operations of a Run and records their results. It is one
// goroutine, so the history and the statistics stay in one core's cache.
type scheduler struct {
	*Run
	workload *workload.Workload
	queue    *completionQueue
	// round holds the operations that are about to start, and roundStartTimes their intended starts.
	round           []*workload.Execution
	roundStartTimes []time.Duration
	// spare is the queue's previous slice.
	spare []completion
	// onFinish adds to queue. It runs on other cores, so it reads no field that the scheduler writes.
	onFinish func(*workload.Execution, client.Result, error)

	// intervalNanoseconds is the time between two intended starts.
	intervalNanoseconds float64
	scheduledCount      int
	inFlightCount       int
	nextLagSample       time.Duration
	startDelay          Histogram
}

func newScheduler(run *Run) *scheduler {
	session := run.session
	operationsPerSecond := run.stage.Rate * session.workload.OperationsPerCommit() / float64(session.options.GeneratorCount)
	queue, start := new(completionQueue), run.start
	return &scheduler{
		Run:                 run,
		workload:            session.workload,
		queue:               queue,
		intervalNanoseconds: float64(time.Second) / operationsPerSecond,
		onFinish: func(execution *workload.Execution, result client.Result, err error) {
			commit := workload.CommitPoint{Timeline: result.Timeline, Timestamp: result.CommitTimestamp}
			finished := completion{execution, commit, time.Since(start), max(result.AttemptCount-1, 0), err}
			queue.mutex.Lock()
			queue.completions = append(queue.completions, finished)
			queue.mutex.Unlock()
		},
	}
}

func (s *scheduler) getNextStart() time.Duration {
	return time.Duration(min(float64(s.scheduledCount)*s.intervalNanoseconds, float64(maxStageLength)))
}

// runWindow starts operations until the window ends. They run under children of ctx.
func (s *scheduler) runWindow(ctx context.Context) {
	var operationContext context.Context
	var contextExpiry time.Duration
	for now := s.Elapsed(); min(s.getNextStart(), now) < s.getEnd(); now = s.Elapsed() {
		if ctx.Err() != nil {
			s.Stop()
			return
		}
		if now >= contextExpiry {
			operationContext, contextExpiry = newTimeoutContext(ctx, s.session.options.Timeout+contextLifetime), now+contextLifetime
		}
		s.collectCompletions()
		if isBehind := s.startOperations(operationContext, now); !isBehind {
			s.sleepUntilNextStart()
		}
	}
}

// newTimeoutContext returns a context that only its timeout or parent ends.
func newTimeoutContext(parent context.Context, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(parent, timeout)
	context.AfterFunc(ctx, cancel)
	return ctx
}

// startOperations starts up to maxStartsPerRound operations that are due. It
// returns true if there may be more. Such a round is submitted on another
// goroutine, so that the scheduler does not limit the rate.
func (s *scheduler) startOperations(ctx context.Context, now time.Duration) (isBehind bool) {
	s.round, s.roundStartTimes = s.round[:0], s.roundStartTimes[:0]
	if isBehind = s.planRound(now); isBehind {
		go startAll(ctx, slices.Clone(s.round))
	} else {
		startAll(ctx, s.round)
	}
	if s.isInWindow(now) {
		// The round's operations have started at about equal intervals since now.
		duration := s.Elapsed() - now
		for index, startTime := range s.roundStartTimes {
			s.startDelay.Add(now + duration*time.Duration(index+1)/time.Duration(len(s.round)) - startTime)
		}
	}
	return isBehind
}

func startAll(ctx context.Context, executions []*workload.Execution) {
	for _, execution := range executions {
		execution.Start(ctx)
	}
}

// planRound fills s.round and drops late operations. It returns true if it stopped at maxStartsPerRound.
func (s *scheduler) planRound(now time.Duration) bool {
	end := s.getEnd()
	for range maxStartsPerRound {
		intended := s.getNextStart()
		isLate := now-intended > maxStartDelay
		if intended > now || intended >= end || !isLate && s.inFlightCount >= s.session.options.MaxInFlight {
			return false
		}
		s.scheduledCount++
		execution := s.workload.NewExecution(s.session.history.AddOperation(s.getPhase(intended)), s.onFinish)
		execution.StartTime = intended
		if isLate {
			s.samples.addSample(s.newSample(completion{execution: execution, finishTime: now, err: errDropped}))
			continue
		}
		s.inFlightCount++
		s.round, s.roundStartTimes = append(s.round, execution), append(s.roundStartTimes, intended)
		if !s.workload.IsRead(execution.ID) {
			s.stalls.beginRequest(execution.Shards(), intended)
		}
	}
	return true
}

func (s *scheduler) sleepUntilNextStart() {
	remaining := min(s.getNextStart()-s.Elapsed(), maxSleep)
	isLightLoad := s.intervalNanoseconds*preciseRateLimit >= float64(time.Second)
	if !isLightLoad || runtime.GOMAXPROCS(0) <= 2 || s.inFlightCount >= s.session.options.MaxInFlight {
		time.Sleep(max(remaining, batchInterval))
		return
	}
	// The goroutines that send the operation run on this thread, instead of waking another.
	runtime.Gosched()
	margin := min(maxWakeupMargin, time.Duration(s.intervalNanoseconds)/wakeupMarginDivisor)
	if remaining = min(s.getNextStart()-s.Elapsed()-margin, maxSleep); remaining > 0 {
		// An idle Go runtime rounds timers up to a millisecond, which is as much as
		// a commit takes at light load. This sleep is precise, but occupies a thread.
		timeout := unix.NsecToTimeval(int64(remaining))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // An interrupted sleep is harmless: the caller reads the clock.
	}
}

// drain waits for the operations in flight.
func (s *scheduler) drain() {
	for s.collectCompletions(); s.inFlightCount > 0; s.collectCompletions() {
		time.Sleep(batchInterval)
	}
}

func (s *scheduler) collectCompletions() {
	s.queue.mutex.Lock()
	completions := s.queue.completions
	s.queue.completions = s.spare
	s.queue.mutex.Unlock()

	s.inFlightCount -= len(completions)
	for _, finished := range completions {
		execution := finished.execution
		execution.RecordOutcome(finished.commit, finished.err)
		result := s.newSample(finished)
		if !result.isRead {
			result.stall = s.stalls.finishRequest(execution.Shards(), finished.finishTime, finished.err == nil)
		}
		s.samples.addSample(result)
		if feed := s.session.feed; feed != nil && !result.isRead && finished.err == nil && result.isIntendedInWindow {
			feed.recordCommit(finished.commit.Timestamp, s.start.Add(finished.finishTime))
		}
		if !result.isRead && finished.err == nil && finished.finishTime >= s.nextLagSample && !s.session.options.NoStandby {
			s.nextLagSample = finished.finishTime + lagSampleInterval
			s.lag.measure(execution.FormatWrittenKey(), finished.commit.Timestamp, s.start.Add(finished.finishTime), result.isIntendedInWindow)
		}
	}
	clear(completions)
	s.spare = completions[:0]
}

func (s *scheduler) newSample(finished completion) sample {
	intended := finished.execution.StartTime
	result := sample{
		kind:               finished.execution.GetKindName(),
		isRead:             s.workload.IsRead(finished.execution.ID),
		isCrossShard:       len(finished.execution.Shards()) > 1,
		isIntendedInWindow: s.isInWindow(intended),
		isFinishedInWindow: s.isInWindow(finished.finishTime),
		finishTime:         finished.finishTime,
		latency:            finished.finishTime - intended,
		retryCount:         uint64(finished.retryCount),
		err:                finished.err,
	}
	if finished.err != nil {
		result.latency = max(result.latency, s.session.options.Timeout)
	}
	return result
}
