package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/drill"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// minDrillDuration is the shortest --duration and --warm-up in which a rate can be measured.
const minDrillDuration = time.Second

func newDrillCommand(a *app) *cobra.Command {
	var options drill.Options
	var names []string
	var rows [][]string
	for _, scenario := range drill.ListScenarios() {
		names, rows = append(names, scenario.Name), append(rows, []string{"  " + scenario.Name, scenario.Description})
	}
	var scenarios strings.Builder
	writeTable(&scenarios, []string{"Scenarios:", ""}, rows)
	command := &cobra.Command{
		Use:   "drill SCENARIO",
		Short: "Run a fault scenario under load, and check every promise",
		Long: `Start a local cluster, run the freight workload and a recorded workload on it, inject
the scenario's faults, and check what the clients observed. The exit code is non-zero if a
promise was broken or the scenario did not finish. Missed speed targets are only reported.

` + scenarios.String(),
		Example: `  plimsoll drill kill-node --rate 2000
  plimsoll drill forced-failover --rate 20000 --trials 10 --output json`,
		Args:      cobra.ExactArgs(1),
		ValidArgs: names,
		RunE: func(command *cobra.Command, arguments []string) error {
			scenario, err := drill.FindScenario(arguments[0])
			if err != nil {
				return err
			}
			if err := validateDrillOptions(options, a.hasTarget()); err != nil {
				return err
			}
			options.Progress = a.stderr
			report, err := drill.Run(command.Context(), scenario, options)
			if err != nil {
				return err
			}
			if err := a.print(report, func(w io.Writer) { fmt.Fprint(w, report) }); err != nil || report.Verified {
				return err
			}
			if report.Error != "" {
				return fmt.Errorf("drill %s did not finish: %s", scenario.Name, report.Error)
			}
			return fmt.Errorf("drill %s found %d violations", scenario.Name, report.ViolationCount)
		},
	}
	registerDrillFlags(command.Flags(), &options)
	return command
}

func registerDrillFlags(flags *pflag.FlagSet, options *drill.Options) {
	flags.SortFlags = false
	flags.Float64Var(&options.Rate, "rate", 1000, "freight transactions per second")
	flags.Float64Var(&options.Scale, "scale", drill.DefaultScale, "data size; 1 is 5,000,000 shipments")
	flags.DurationVar(&options.FaultDuration, "duration", 5*time.Second, "how long a fault lasts")
	flags.DurationVar(&options.WarmUp, "warm-up", 4*time.Second, "healthy load before and after the faults")
	flags.DurationVar(&options.SettleTime, "settle", 0, "idle time after loading; with 20s, a restarted node does not replay the load")
	flags.IntVar(&options.TrialCount, "trials", 1, "number of runs, each on a new cluster; the worst is reported")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the data and of the choice of faults")
	flags.IntVar(&options.PreparedCount, "prepared", 50_000, "transactions that orphaned-prepares holds")
	flags.IntVar(&options.Cluster.MaxProcs, "node-cores", 0, "GOMAXPROCS of each node (default: a share of the machine)")
	flags.StringVar(&options.DataParent, "data-parent", "", "`directory` in which to create the cluster (default: the temporary directory)")
	flags.BoolVar(&options.KeepData, "keep-data", false, "keep the cluster's data and logs")
	newClusterFlagSet(&options.Cluster).VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "no-standby" && flag.Name != "fault-controls" {
			flags.AddFlag(flag)
		}
	})
}

func validateDrillOptions(options drill.Options, hasTarget bool) error {
	cluster := options.Cluster
	switch {
	case hasTarget:
		return errors.New("a drill destroys data, so it starts its own cluster and takes no --dir, --config or --endpoints")
	case !(options.Rate >= 100 && options.Rate <= bench.MaxRate):
		return fmt.Errorf("--rate must be between 100 and %d, got %v", bench.MaxRate, options.Rate)
	case options.FaultDuration < minDrillDuration || options.WarmUp < minDrillDuration:
		return fmt.Errorf("--duration and --warm-up must be at least %v, got %v and %v", minDrillDuration, options.FaultDuration, options.WarmUp)
	case options.TrialCount < 1 || options.PreparedCount < 1:
		return fmt.Errorf("--trials and --prepared must be positive, got %d and %d", options.TrialCount, options.PreparedCount)
	case cluster.PrimaryNodeCount < 3 || cluster.StandbyNodeCount < 3 || cluster.PrimaryReplicaCount != 0 && cluster.PrimaryReplicaCount < 3:
		return errors.New("--primary-nodes, --standby-nodes and --primary-replicas must be at least 3, so that a majority survives a fault")
	case cluster.ShardCount < cluster.PrimaryNodeCount+1:
		return fmt.Errorf("--shards must be above --primary-nodes (%d), so that every node leads a shard, got %d", cluster.PrimaryNodeCount, cluster.ShardCount)
	}
	return workload.Config{Name: "freight", Scale: options.Scale, Namespace: "freight"}.Validate()
}
