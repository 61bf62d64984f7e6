package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker/recorder"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// Benchmark describes a whole benchmark.
type Benchmark struct {
	// Stage is the reported stage. If its Rate is zero, the headline rate is searched for.
	Stage Stage
	// Events run concurrently during the reported stage.
	Events []Event
	// CrashAndRestart, unless nil, is called under load after the reported stage,
	// and before verification. It returns once the cluster is available again.
	CrashAndRestart func(context.Context) error
	// Observed, unless nil, is the deployment on which a recorded workload runs
	// beside the load. Its history is checked, and forced failovers are allowed.
	Observed *client.Config
	// Feed, unless nil, is consumed, timed and verified by the first generator.
	Feed *Feed
}

// Event is an action at an offset from the start of the measured window.
type Event struct {
	Offset time.Duration
	Action func(context.Context) error
}

// The load continues for crashDelay before the crash and for crashOverlap after its start.
const (
	crashDelay   = 2 * time.Second
	crashOverlap = 500 * time.Millisecond
)

// RunBenchmark loads the data, runs benchmark and verifies it. A failed
// verification is not an error: see Report.Verified. Generators other than the
// first ignore benchmark, follow the first, and return its report.
func (s *Session) RunBenchmark(ctx context.Context, benchmark Benchmark) (Report, error) {
	if err := s.Load(ctx); err != nil {
		return Report{}, err
	}
	if s.options.GeneratorIndex > 0 {
		return s.followLeader(ctx)
	}
	var observer *recorder.Observer
	var measurement Measurement
	var trials []Trial
	var err error
	if benchmark.Observed != nil {
		if observer, err = recorder.StartObserver(ctx, *benchmark.Observed, s.options.Workload.Namespace+".recorded"); err != nil {
			return Report{}, fmt.Errorf("start the recorded workload: %w", err)
		}
		defer observer.Close()
	}
	if benchmark.Feed != nil {
		if s.feed, err = startFeedConsumers(ctx, benchmark.Feed, s.workload); err != nil {
			return Report{}, fmt.Errorf("start the change feed: %w", err)
		}
		defer s.feed.close()
	}
	if benchmark.Stage.Rate == 0 {
		measurement, trials, err = s.findHeadline(ctx, benchmark)
	} else {
		measurement, err = s.runStage(ctx, benchmark.Stage, benchmark.Events)
	}
	if err != nil {
		return Report{}, err
	}
	if benchmark.CrashAndRestart != nil {
		s.printProgress("crash: killing and restarting all nodes under load")
		stage := Stage{Rate: measurement.Rate, Duration: crashDelay + crashOverlap}
		if _, err := s.runStage(ctx, stage, []Event{{Offset: crashDelay, Action: benchmark.CrashAndRestart}}); err != nil {
			return Report{}, fmt.Errorf("crash and restart: %w", err)
		}
	}
	var feedReport *FeedReport
	if s.feed != nil {
		if feedReport, err = s.feed.finish(ctx, measurement.feedSamples); err != nil {
			return Report{}, err
		}
	}
	report := s.verifyAndReport(ctx, measurement, observer)
	report.Trials, report.Feed = trials, feedReport
	return report, s.sendCommand(ctx, command{Report: &report})
}

// verifyAndReport verifies the workload and, unless observer is nil, the recorded history.
func (s *Session) verifyAndReport(ctx context.Context, measurement Measurement, observer *recorder.Observer) Report {
	if observer == nil {
		verdict, err := s.Verify(ctx, workload.VerifyOptions{})
		return s.NewReport(measurement, verdict, err)
	}
	forks := observer.Stop()
	verdict, err := s.Verify(ctx, workload.VerifyOptions{Forks: forks})
	var result recorder.Result
	if err == nil {
		s.printProgress("verify: checking the recorded history")
		result, err = observer.CheckHistory(ctx, verdict.LostCommits)
	}
	for _, violation := range result.Violations {
		verdict.Violations = append(verdict.Violations, fmt.Sprintf("%s: %s", violation.Promise, violation.Description))
		verdict.ViolationCount++
	}
	report := s.NewReport(measurement, verdict, err)
	report.RecordedOperationCount, report.ForcedFailoverCount = result.OperationCount, len(forks)
	report.LostCommitCount += result.LostCount
	return report
}

// runStage runs stage on all generators, with events, and returns the merged measurement.
func (s *Session) runStage(ctx context.Context, stage Stage, events []Event) (Measurement, error) {
	if err := s.sendCommand(ctx, command{Stage: &stage}); err != nil {
		return Measurement{}, err
	}
	runContext, abortRun := context.WithCancel(ctx)
	defer abortRun()
	run := s.Start(runContext, stage)
	var group errgroup.Group
	for _, event := range events {
		group.Go(func() error {
			if !waitFor(runContext, stage.WarmUp+event.Offset) {
				return nil
			}
			err := event.Action(runContext)
			if err != nil {
				abortRun()
			}
			return err
		})
	}
	measurement := run.Wait()
	measurement.feedSamples = s.feed.takeSamples()
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return Measurement{}, err
	}
	replies, err := s.collectReplies(ctx)
	for _, follower := range replies {
		measurement.merge(&follower.Measurement)
	}
	return measurement, err
}

// findHeadline searches for the highest rate within the limits in short trials,
// and confirms it with a full run, lowering the rate if that fails.
func (s *Session) findHeadline(ctx context.Context, benchmark Benchmark) (last Measurement, trials []Trial, err error) {
	runTrial := func(stage Stage, events []Event) (bool, error) {
		s.printProgress("search: %.0f commits/s for %v", stage.Rate, stage.Duration)
		var err error
		if last, err = s.runStage(ctx, stage, events); err != nil {
			return false, err
		}
		trial := newTrial(&last)
		trials = append(trials, trial)
		s.printProgress("search: p99 %.1f ms, lag at most %.0f ms, within limits: %t", trial.LatencyP99Ms, trial.StandbyLagMaxMs, trial.WithinLimits)
		return trial.WithinLimits, s.synchronizeStandby(ctx)
	}
	stage := benchmark.Stage
	stage.Rate, err = searchRate(getInitialSearchRate(s.options.GeneratorCount), func(rate float64) (bool, error) {
		trial := Stage{Rate: rate, WarmUp: stage.WarmUp, Duration: min(trialDuration, stage.Duration)}
		// The first trial keeps the whole warm-up, in which the loaded data is checkpointed.
		if len(trials) > 0 {
			trial.WarmUp = min(trialWarmUp, stage.WarmUp)
		}
		return runTrial(trial, nil)
	})
	for count, isConfirmed := 0, false; err == nil && !isConfirmed && count < maxConfirmations; count++ {
		isConfirmed, err = runTrial(stage, benchmark.Events)
		stage.Rate = math.Round(stage.Rate * confirmationBackoff)
	}
	return last, trials, err
}
