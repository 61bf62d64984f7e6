// Package drilltest runs drills at a small size in tests.
//
// The scenarios are divided among the packages part0 to part3. The timeout of
// go test applies to each package, and on 2 cores one package would come near it.
package drilltest

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/drill"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

const (
	partCount = 4
	// coresPerTrial bounds the concurrent trials, each of which has eight processes.
	coresPerTrial = 4
)

var trialSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/(partCount*coresPerTrial), 1))

// AcquireTrialSlot makes t parallel, and waits until it may start a cluster.
func AcquireTrialSlot(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	trialSlots <- struct{}{}
	t.Cleanup(func() { <-trialSlots })
}

// RunSmallTrial is RunTrial for a machine that other tests share.
func RunSmallTrial(t *testing.T, scenario drill.Scenario) (drill.Report, string) {
	t.Helper()
	AcquireTrialSlot(t)
	return RunTrial(t, scenario, time.Minute)
}

// RunTrial returns the report of a small trial, and a description for a failure message. A probeTimeout of zero selects the default.
func RunTrial(t *testing.T, scenario drill.Scenario, probeTimeout time.Duration) (drill.Report, string) {
	t.Helper()
	var progress strings.Builder
	directory := t.TempDir()
	report, err := drill.Run(t.Context(), scenario, drill.Options{
		Rate: 200, Scale: 0.004, Seed: 1, WarmUp: time.Second, FaultDuration: 2 * time.Second, PreparedCount: 2000, TrialCount: 1,
		ProbeTimeout: probeTimeout, DataParent: directory, Progress: &progress,
		Cluster: localcluster.Options{
			Binary: localclustertest.BuildBinary(t), ShardCount: 6, LagLimit: 4 * time.Second, MaxProcs: 1,
			Budgets: config.Budgets{Memory: 256 * config.MiB},
		},
	})
	if err != nil {
		t.Fatalf("%v\n%s", err, describeSteps(progress.String()))
	}
	return report, describeVerdict(report) + describeSteps(progress.String()) + describeNodeLogs(directory)
}

// RunScenarios tests the scenarios whose index modulo partCount is part.
func RunScenarios(t *testing.T, part int) {
	for index, scenario := range drill.ListScenarios() {
		if index%partCount != part {
			continue
		}
		t.Run(scenario.Name, func(t *testing.T) {
			if report, description := RunSmallTrial(t, scenario); !report.Verified || report.RecordedOperationCount == 0 {
				t.Error(description)
			}
		})
	}
}
