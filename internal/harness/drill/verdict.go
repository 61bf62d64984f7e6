package drill

import (
	"context"
	"math"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

var promises = []PromiseResult{
	{Promise: checker.Durability, Summary: "acknowledged commits are durable"},
	{Promise: checker.Atomicity, Summary: "transactions are atomic in both sites"},
	{Promise: checker.InDoubtResolution, Summary: "in-doubt transactions resolve within 5 s"},
	{Promise: checker.StrictSerializability, Summary: "the primary is strictly serializable"},
	{Promise: checker.StandbyPrefix, Summary: "standby reads show a prefix of the commit order"},
	{Promise: checker.BoundedLag, Summary: "no write is admitted beyond the lag limit"},
	{Promise: checker.BoundedLoss, Summary: "a forced failover loses only the reported window"},
	{Promise: checker.Reconciliation, Summary: "each lost commit is in the reconciliation log once"},
	{Promise: checker.IncrementalRejoin, Summary: "a returning replica or site copies only the changes"},
	{Promise: checker.FaultTolerance, Summary: "faults cost time, but never a right answer"},
}

// freightPromises maps the start of a freight violation to its promise. Others count against FaultTolerance.
var freightPromises = map[string]checker.Promise{
	"lost write": checker.Durability, "partial transaction": checker.Atomicity, "double application": checker.Atomicity,
	"unexpected commit": checker.Atomicity, "wrong balance": checker.Atomicity, "failed audit": checker.Atomicity,
	"phantom value": checker.StrictSerializability, "diverged standby": checker.StandbyPrefix,
}

// checkResults runs the checks of both workloads. The load has stopped.
func (t *trial) checkResults(measurement bench.Measurement) {
	t.logf("checking the results")
	verdict := t.verifyFreight(t.session)
	t.report.Report = t.session.NewReport(measurement, verdict, nil)
	t.report.Violations = nil // They are listed by promise.

	var history *checker.History
	t.waitUntil("the final state", func(ctx context.Context) (err error) {
		history, err = t.recorder.BuildHistory(ctx)
		return err
	})
	history.Timelines, history.ReconciliationLog = t.listTimelines(), t.checkReconciliationLog(verdict.LostCommits)
	history.LagLimit, history.LimitLifted, history.Resolutions = t.getLagLimit(), t.limitLifted, t.resolutions
	result := checker.Check(history)
	t.violations, t.report.RecordedOperationCount = append(t.violations, result.Violations...), len(history.Operations)
	if len(t.forks) > 0 {
		t.report.LostCommitCount = new(float64(len(verdict.LostCommits) + result.LostCount))
	}
	if len(t.forks) > 0 && *t.report.LostCommitCount == 0 {
		t.fail("the forced promotion lost no commit, so the old primary had no unshipped tail")
	}
	t.compareDigests()
}

func (t *trial) verifyFreight(session *bench.Session) workload.Verdict {
	verdict, err := session.Verify(t.ctx, workload.VerifyOptions{Forks: t.listForkPoints()})
	for _, description := range verdict.Violations {
		kind, _, _ := strings.Cut(description, ":")
		promise, isKnown := freightPromises[kind]
		if !isKnown {
			promise = checker.FaultTolerance
		}
		t.addViolation(promise, "freight: %s", description)
	}
	t.require(err)
	return verdict
}

// listTimelines returns the primary's timelines, with the loss window of those that a forced promotion ended.
func (t *trial) listTimelines() (timelines []checker.Timeline) {
	for _, id := range t.fetchStatus(t.listPrimaryNodes()[0]).Timelines {
		timeline := checker.Timeline{ID: id}
		for _, f := range t.forks {
			if uint64(f.point.Timeline) == id {
				timeline.LossWindow = &f.lossWindow
			}
		}
		timelines = append(timelines, timeline)
	}
	return timelines
}

// finishReport gives the verdicts.
func (t *trial) finishReport() Report {
	report := t.report
	if err := t.cluster.CheckCrashes(); err != nil {
		t.addViolation(checker.FaultTolerance, "%v", err)
	}
	if t.failure != nil {
		report.Error = t.failure.Error()
	}
	report.Verified, report.ViolationCount = t.failure == nil && len(t.violations) == 0, max(report.ViolationCount, len(t.violations))
	for _, result := range promises {
		for _, violation := range t.violations {
			if violation.Promise == result.Promise {
				result.Violations = append(result.Violations, violation.Description)
			}
		}
		switch {
		case len(result.Violations) > 0 || result.Promise == checker.FaultTolerance && len(t.violations) > 0:
			result.Verdict = Broken
		case t.failure == nil && t.isTested(result.Promise):
			result.Verdict = Kept
		default:
			result.Verdict = NotTested
		}
		report.Promises = append(report.Promises, result)
	}
	if report.stallTargetMs > 0 {
		report.addTarget("longest_stall_ms", report.LongestStallMs, report.stallTargetMs)
		report.addTarget("latency_max_ms", report.LatencyMaxMs, maxLatencyTargetMs)
		report.addTarget("miss_count", float64(report.MissCount), 0)
	}
	if report.lagTargetMs > 0 && report.StandbyLagP99Ms != nil {
		report.addTarget("standby_lag_p99_ms", *report.StandbyLagP99Ms, report.lagTargetMs)
	}
	for name, value := range report.Details {
		report.Details[name] = math.Round(value)
	}
	return report
}

func (t *trial) isTested(promise checker.Promise) bool {
	switch promise {
	case checker.InDoubtResolution:
		return len(t.resolutions) > 0
	case checker.BoundedLoss, checker.Reconciliation:
		return len(t.forks) > 0
	case checker.IncrementalRejoin:
		return t.report.TransferredBytes != nil
	default:
		return true
	}
}
