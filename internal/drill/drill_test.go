package drill

import (
	"encoding/json"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/bench"
	"github.com/jinhai-freight/plimsoll/internal/checker"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/localcluster/localclustertest"
)

// coresPerTrial bounds the concurrent trials, each of which has eight processes.
const coresPerTrial = 4

var trialSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerTrial, 2))

func acquireTrialSlot(t *testing.T) {
	if testing.Short() {
		t.Skip("a drill takes 10 to 60 seconds")
	}
	t.Parallel()
	trialSlots <- struct{}{}
	t.Cleanup(func() { <-trialSlots })
}

// runSmallTrial returns the report and the progress output.
func runSmallTrial(t *testing.T, scenario Scenario) (Report, string) {
	t.Helper()
	acquireTrialSlot(t)
	var progress strings.Builder
	report, err := Run(t.Context(), scenario, Options{
		Rate: 200, Scale: 0.004, Seed: 1, WarmUp: time.Second, FaultDuration: 2 * time.Second, PreparedCount: 2000, TrialCount: 1,
		DataParent: t.TempDir(), Progress: &progress,
		Cluster: localcluster.Options{
			Binary: localclustertest.BuildBinary(t), ShardCount: 6, LagLimit: 4 * time.Second, MaxProcs: 1,
			Budgets: config.Budgets{Memory: 256 * config.MiB},
		},
	})
	if err != nil {
		t.Fatalf("%v\n%s", err, &progress)
	}
	return report, progress.String()
}

func TestScenarios(t *testing.T) {
	t.Parallel()
	for _, scenario := range ListScenarios() {
		t.Run(scenario.Name, func(t *testing.T) {
			if report, progress := runSmallTrial(t, scenario); !report.Verified || report.RecordedOperationCount == 0 {
				t.Errorf("%s\n%v", progress, report)
			}
		})
	}
}

// TestRollbackOfAllDisksIsDetected shows that a drill can fail. No protocol survives this fault.
func TestRollbackOfAllDisksIsDetected(t *testing.T) {
	report, progress := runSmallTrial(t, Scenario{Name: "rollback", script: func(t *trial) {
		nodes := t.cluster.NodeIDs()
		t.killNodes(nodes...)
		for _, node := range nodes {
			t.require(t.cluster.SaveDisk(node))
		}
		t.startNodes(nodes...)
		t.waitUntilHealthy()
		for t.measureCommitRate(time.Second) == 0 {
		}
		t.killNodes(nodes...)
		for _, node := range nodes {
			restoreDisk(t, node)
		}
		t.startNodes(nodes...)
	}})
	index := slices.IndexFunc(report.Promises, func(result PromiseResult) bool { return result.Promise == checker.Durability })
	violations := strings.Join(report.Promises[index].Violations, "\n")
	if report.Verified || !strings.Contains(violations, "freight: lost write") || !strings.Contains(violations, "absent from the final state") {
		t.Errorf("expected both workloads to report lost commits:\n%s\n%v", progress, report)
	}
}

func TestFaultWithoutEffectFailsTheTrial(t *testing.T) {
	report, progress := runSmallTrial(t, Scenario{Name: "no-damage", script: newDiskScript(diskFault{damage: killFault.inject, logMessage: corruptionFault.logMessage})})
	isKept := func(result PromiseResult) bool { return result.Verdict == Kept }
	if report.Verified || !strings.Contains(report.Error, "without logging") || slices.ContainsFunc(report.Promises, isKept) {
		t.Errorf("expected an error and no kept promise:\n%s\n%v", progress, report)
	}
}

func TestCombinedReportHasTheWorstFigures(t *testing.T) {
	newReport := func(stallMs, promotionMs, rate float64) Report {
		report := Report{Report: bench.Report{Verified: true, LongestStallMs: stallMs, CommitsPerSecond: rate}, PromotionMs: &promotionMs, LostCommitCount: new(3.0)}
		report.addTarget("promotion_ms", promotionMs, promotionTargetMs)
		return report
	}
	reports := []Report{newReport(900, 200, 1000), newReport(100, 1500, 990), newReport(300, 400, 800)}
	text, err := json.Marshal(combineReports(reports))
	if err != nil {
		t.Fatal(err)
	}
	summary, _, _ := strings.Cut(string(text), "trial_reports")
	for _, expected := range []string{
		`"verified":true`, `"longest_stall_ms":900`, `"promotion_ms":1500`, `"commits_per_second":800`, `"lost_commit_count":3`, `"value":1500,"limit":1000,"met":false`,
	} {
		if !strings.Contains(summary, expected) {
			t.Errorf("the report lacks %s: %s", expected, summary)
		}
	}
	if reports[2].Verified = false; combineReports(reports).Verified {
		t.Error("the report is verified although the last trial failed")
	}
}
