package drill

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

// Report is the result of a drill. Scripts depend on its JSON field names;
// docs/reference/benchmarks.md defines the main ones. A nil field does not apply to the scenario.
type Report struct {
	Scenario string `json:"scenario"`
	// Report describes the freight load, except that Verified is the drill's verdict.
	bench.Report

	InDoubtCount        *float64 `json:"in_doubt_count,omitempty"`
	InDoubtResolutionMs *float64 `json:"in_doubt_resolution_ms,omitempty"`
	PromotionMs         *float64 `json:"promotion_ms,omitempty"`
	// LostCommitCount counts the acknowledged commits of both workloads. It hides the field of bench.Report.
	LostCommitCount  *float64 `json:"lost_commit_count,omitempty"`
	MissedBytes      *float64 `json:"missed_bytes,omitempty"`
	TransferredBytes *float64 `json:"transferred_bytes,omitempty"`

	RecordedOperationCount int             `json:"recorded_operation_count"`
	Promises               []PromiseResult `json:"promises"`
	Targets                []Target        `json:"targets,omitempty"`
	// Details holds the figures that are particular to the scenario.
	Details map[string]float64 `json:"details,omitempty"`
	// Error is the step that failed, if the trial did not reach its end.
	Error string `json:"error,omitempty"`
	// TrialReports holds every trial, if there were several.
	TrialReports []Report `json:"trial_reports,omitempty"`

	// stallTargetMs and lagTargetMs are zero unless the scenario has such a target.
	stallTargetMs, lagTargetMs float64
}

// Verdict is the result for one promise.
type Verdict string

// The verdicts.
const (
	Kept   Verdict = "kept"
	Broken Verdict = "broken"
	// NotTested means that the scenario does not put the promise at stake, or did not finish.
	NotTested Verdict = "not tested"
)

// PromiseResult is the verdict on one promise, with the evidence if it is Broken.
type PromiseResult struct {
	Promise    checker.Promise `json:"promise"`
	Summary    string          `json:"summary"`
	Verdict    Verdict         `json:"verdict"`
	Violations []string        `json:"violations,omitempty"`
}

// Target compares a figure with its upper limit.
type Target struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Limit float64 `json:"limit"`
	IsMet bool    `json:"met"`
}

// addTarget keeps the worst value of each name.
func (r *Report) addTarget(name string, value, limit float64) {
	target := Target{Name: name, Value: math.Round(value*100) / 100, Limit: limit, IsMet: value <= limit}
	if index := slices.IndexFunc(r.Targets, func(other Target) bool { return other.Name == name }); index < 0 {
		r.Targets = append(r.Targets, target)
	} else if worst := r.Targets[index]; value-limit > worst.Value-worst.Limit {
		r.Targets[index] = target
	}
}

// raiseFigure sets *figure to the higher of the two values that are not nil.
func raiseFigure(figure **float64, value *float64) {
	if value != nil && (*figure == nil || *value > **figure) {
		*figure = value
	}
}

// combineReports returns the failed trial, or else the one with the longest stall,
// with the worst value of each figure and target.
func combineReports(reports []Report) Report {
	if len(reports) == 1 {
		return reports[0]
	}
	worst := reports[len(reports)-1]
	if worst.Verified {
		worst = slices.MaxFunc(reports, func(left, right Report) int { return cmp.Compare(left.LongestStallMs, right.LongestStallMs) })
	}
	worst.Targets, worst.TrialReports = nil, reports
	for _, report := range reports {
		worst.CommitsPerSecond = min(worst.CommitsPerSecond, report.CommitsPerSecond)
		worst.LatencyP50Ms, worst.LatencyP99Ms = max(worst.LatencyP50Ms, report.LatencyP50Ms), max(worst.LatencyP99Ms, report.LatencyP99Ms)
		worst.LongestStallMs = max(worst.LongestStallMs, report.LongestStallMs)
		raiseFigure(&worst.StandbyLagP99Ms, report.StandbyLagP99Ms)
		raiseFigure(&worst.StandbyLagMaxMs, report.StandbyLagMaxMs)
		raiseFigure(&worst.InDoubtResolutionMs, report.InDoubtResolutionMs)
		raiseFigure(&worst.PromotionMs, report.PromotionMs)
		raiseFigure(&worst.LostCommitCount, report.LostCommitCount)
		for _, target := range report.Targets {
			worst.addTarget(target.Name, target.Value, target.Limit)
		}
	}
	return worst
}

// String formats r for a terminal.
func (r Report) String() string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-14s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	addLine("scenario", "%s, worst of %d trial(s), %d recorded operations", r.Scenario, max(len(r.TrialReports), 1), r.RecordedOperationCount)
	text.WriteString(r.Report.String())
	figures := maps.Clone(r.Details)
	for name, value := range map[string]*float64{
		"in_doubt_count": r.InDoubtCount, "in_doubt_resolution_ms": r.InDoubtResolutionMs, "promotion_ms": r.PromotionMs,
		"lost_commit_count": r.LostCommitCount, "missed_bytes": r.MissedBytes, "transferred_bytes": r.TransferredBytes,
	} {
		if value != nil {
			figures[name] = *value
		}
	}
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		addLine("measured", "%s %.0f", name, figures[name])
	}
	for _, target := range r.Targets {
		addLine(map[bool]string{true: "target met", false: "target missed"}[target.IsMet], "%s %g, at most %g", target.Name, target.Value, target.Limit)
	}
	for _, result := range r.Promises {
		addLine(fmt.Sprintf("%-3s %s", result.Promise, result.Verdict), "%s", result.Summary)
		for _, violation := range result.Violations {
			addLine("  violation", "%s", violation)
		}
	}
	if r.Error != "" {
		addLine("error", "%s", r.Error)
	}
	return text.String()
}
