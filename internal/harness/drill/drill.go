// Package drill runs fault scenarios on a local cluster of real processes, and
// gives a verdict on each promise.
//
// A trial starts a cluster, runs freight and the workload of package recorder,
// follows a scenario's script, waits until both sites have recovered, and checks
// what the clients observed.
//
// Invariants:
//   - A script confirms from outside that its fault took effect. Otherwise the
//     trial fails, because it has shown nothing.
//   - Only promises decide the verdict. Speed targets are reported beside it.
package drill

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// DefaultScale is the Options.Scale at which the stress of a scenario has its full size.
const DefaultScale = 0.05

// Options configures Run. All fields but SettleTime, ProbeTimeout, Cluster, DataParent and KeepData are required.
type Options struct {
	// Rate is the offered freight load in commits per second, and Scale its data size.
	Rate, Scale float64
	// Seed selects the data, the faulty nodes and the faults of a random scenario. Each trial adds one.
	Seed uint64
	// SettleTime is an idle period after loading, in which the loaded rows can reach the bases.
	SettleTime time.Duration
	// WarmUp is the healthy period before the first fault, and after the last.
	WarmUp time.Duration
	// FaultDuration is how long a fault lasts, unless it depends on the lag limit.
	FaultDuration time.Duration
	// ProbeTimeout is the time after which a request of the light probe counts as failed. Zero means 2 s.
	ProbeTimeout time.Duration
	// PreparedCount is the number of transactions that orphaned-prepares holds.
	PreparedCount int
	TrialCount    int

	// Cluster is adjusted by the scenario. Its Directory is ignored.
	Cluster localcluster.Options
	// DataParent holds the clusters. The default is the temporary directory.
	DataParent string
	// KeepData keeps a cluster's data and logs. The logs of a failed trial are always kept.
	KeepData bool
	// Progress receives a line for each step and for each second of load.
	Progress io.Writer
}

// Scenario is a script of faults.
type Scenario struct {
	Name, Description string
	// configure, unless nil, adjusts the cluster.
	configure func(*localcluster.Options)
	// script injects the faults and heals them.
	script func(*trial)
}

// ListScenarios returns all scenarios.
func ListScenarios() []Scenario {
	return slices.Concat(nodeScenarios, diskScenarios, loadScenarios, snapshotScenarios, standbyScenarios, failoverScenarios, randomScenarios, limitScenarios, standbyMachineScenarios,
		maintenanceScenarios, witnessScenarios, outageLogScenarios, siteLossScenarios, slowMachineScenarios)
}

// FindScenario returns the scenario called name.
func FindScenario(name string) (Scenario, error) {
	var names []string
	for _, scenario := range ListScenarios() {
		if scenario.Name == name {
			return scenario, nil
		}
		names = append(names, scenario.Name)
	}
	return Scenario{}, fmt.Errorf("unknown scenario %q, expected one of %v", name, names)
}

// Run runs options.TrialCount trials, or up to the first that fails, and reports
// the worst. An error means that a trial could not be set up or was cancelled.
func Run(ctx context.Context, scenario Scenario, options Options) (Report, error) {
	var reports []Report
	for index := range options.TrialCount {
		report, err := runTrial(ctx, scenario, options, index)
		if err != nil {
			return Report{}, err
		}
		if reports = append(reports, report); !report.Verified {
			break
		}
	}
	return combineReports(reports), nil
}
