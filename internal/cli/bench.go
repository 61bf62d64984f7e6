package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/breakdown"
	"github.com/jinhai-freight/plimsoll/internal/harness/floor"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
	"github.com/jinhai-freight/plimsoll/internal/sys/heap"
	"github.com/jinhai-freight/plimsoll/internal/sys/machine"
)

// benchFlags holds the flags of the bench command.
type benchFlags struct {
	options     bench.Options
	stage       bench.Stage
	clientCount int

	killNodeAt        time.Duration
	killedNode        uint32
	crashAll          bool
	checkHistory      bool
	feedSite          string
	feedConsumerCount int
	profileDirectory  string
	measureFloor      bool
	floorPort         uint16
	hasBreakdown      bool

	// shape holds the flags that apply only to a cluster that bench starts.
	shape      *pflag.FlagSet
	cluster    localcluster.Options
	dataParent string
	keepData   bool
	linkDelay  time.Duration
}

func newBenchCommand(a *app) *cobra.Command {
	var flags benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a workload at a fixed rate, measure it and verify the result",
		Long: `Load the workload's data, offer transactions at a fixed rate, and verify both sites.

Without --dir, --config or --endpoints, bench starts a local cluster and removes it afterwards.
With --rate 0 it searches for the highest rate with a p99 latency of at most 50 ms and a
standby lag of at most 1 s. The exit code is non-zero if verification fails.`,
		Example: `  plimsoll bench --rate 2000 --duration 10s --scale 0.01
  plimsoll bench --workload freight --rate 0 --output json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			heap.Start(command.Context(), machine.GetMemoryBytes()/4, func() int64 { return 0 })
			return a.runBench(command.Context(), &flags)
		},
	}
	flags.register(command.Flags())
	return command
}

func (f *benchFlags) register(flags *pflag.FlagSet) {
	flags.SortFlags = false
	flags.StringVar(&f.options.Workload.Name, "workload", "freight", "freight, freight-hot, freight-heavy, freight-scan or freight-blocking")
	flags.Float64Var(&f.stage.Rate, "rate", 0, "read-write transactions per second; 0 searches for the headline rate")
	flags.DurationVar(&f.stage.Duration, "duration", time.Minute, "length of the measured window")
	flags.DurationVar(&f.stage.WarmUp, "warm-up", 10*time.Second, "unmeasured load before the window")
	flags.Float64Var(&f.options.Workload.Scale, "scale", 1, "data size; 1 is 5,000,000 shipments, 1,000,000 invoices and 100,000 accounts")
	flags.Uint64Var(&f.options.Workload.Seed, "seed", 1, "seed of all keys and values")
	flags.StringVar(&f.options.Workload.Namespace, "namespace", "", "key prefix of this run, which must be unused (default: random)")
	flags.IntVar(&f.clientCount, "clients", 0, "independent clients, each with one connection per node (default: by workload)")
	flags.IntVar(&f.options.MaxInFlight, "max-in-flight", bench.DefaultMaxInFlight, "limit on concurrent operations")
	flags.DurationVar(&f.options.Timeout, "timeout", bench.DefaultTimeout, "limit on one operation, retries included")
	flags.BoolVar(&f.options.NoStandby, "ignore-standby", false, "neither measure nor verify the standby site, for example while it is down")
	flags.IntVar(&f.options.GeneratorCount, "generator-count", 1, "number of bench processes that share the load")
	flags.IntVar(&f.options.GeneratorIndex, "generator-index", 0, "index of this process; 0 leads and verifies")
	flags.DurationVar(&f.killNodeAt, "kill-node-at", 0, "SIGKILL a primary node this long after the warm-up (local clusters)")
	flags.Uint32Var(&f.killedNode, "kill-node", 0, "`ID` for --kill-node-at (default: the primary's control leader)")
	flags.BoolVar(&f.crashAll, "crash-all", false, "after the window, SIGKILL all nodes under load and restart them before verifying (local clusters)")
	flags.BoolVar(&f.checkHistory, "check-history", false, "also record a small workload and check its history, through any faults and failovers that you cause")
	flags.StringVar(&f.feedSite, "feed", "", "also consume, time and verify the change feed of this `site`: primary or standby")
	flags.IntVar(&f.feedConsumerCount, "feed-consumers", 1, "number of consumers that share the feed")
	flags.BoolVar(&f.measureFloor, "floor", false, "also report the latency without the database; needs \"plimsoll floor serve\" on the primary's machines")
	flags.Uint16Var(&f.floorPort, "floor-port", floor.DefaultPort, "`port` for --floor")
	flags.BoolVar(&f.hasBreakdown, "breakdown", false, "also report the time in each stage of a request, and how each machine has spent its own")
	flags.StringVar(&f.profileDirectory, "profile-dir", "", "`directory` for CPU and allocation profiles of the window")

	f.shape = newClusterFlagSet(&f.cluster)
	f.shape.DurationVar(&f.linkDelay, "link-delay", localcluster.DefaultLinkDelay, "one-way delay between the sites")
	f.shape.IntVar(&f.cluster.Budgets.WorkerCount, "node-workers", 0, "shard workers of each node (default: by core count)")
	f.shape.IntVar(&f.cluster.MaxProcs, "node-cores", 0, "GOMAXPROCS of each node (default: a share of the machine)")
	f.shape.StringVar(&f.dataParent, "data-parent", "", "`directory` in which to create the cluster (default: the temporary directory)")
	f.shape.BoolVar(&f.keepData, "keep-data", false, "keep the cluster's data and logs")
	flags.AddFlagSet(f.shape)
}

func (f *benchFlags) validate(hasTarget bool) error {
	options := f.options
	switch {
	case !(f.stage.Rate >= 0 && f.stage.Rate <= bench.MaxRate):
		return fmt.Errorf("--rate must be between 0 and %d, got %v", bench.MaxRate, f.stage.Rate)
	case f.stage.Duration <= 0 || f.stage.WarmUp < 0 || options.Timeout <= 0:
		return fmt.Errorf("--duration and --timeout must be positive and --warm-up must not be negative, got %v, %v and %v", f.stage.Duration, options.Timeout, f.stage.WarmUp)
	case options.MaxInFlight < 1 || f.clientCount < 0:
		return fmt.Errorf("--max-in-flight must be positive and --clients must not be negative, got %d and %d", options.MaxInFlight, f.clientCount)
	case options.GeneratorIndex < 0 || options.GeneratorIndex >= options.GeneratorCount:
		return fmt.Errorf("--generator-index must be at least 0 and below --generator-count (%d), got %d", options.GeneratorCount, options.GeneratorIndex)
	case options.GeneratorCount > 1 && (!hasTarget || options.Workload.Namespace == ""):
		return errors.New("--generator-count needs --namespace, and --dir, --config or --endpoints")
	case f.killNodeAt < 0 || f.killNodeAt >= f.stage.Duration || f.killedNode != 0 && f.killNodeAt == 0:
		return fmt.Errorf("--kill-node-at must be above 0 and below --duration (%v), got %v", f.stage.Duration, f.killNodeAt)
	case f.feedSite != "" && f.feedSite != "primary" && f.feedSite != "standby":
		return fmt.Errorf("--feed must be primary or standby, got %q", f.feedSite)
	case f.feedConsumerCount < 1:
		return fmt.Errorf("--feed-consumers must be positive, got %d", f.feedConsumerCount)
	case f.killNodeAt > 0 && f.stage.Rate == 0:
		return errors.New("--kill-node-at needs a --rate above 0")
	}
	if name := findChangedFlag(f.shape); name != "" && hasTarget {
		return fmt.Errorf("--%s describes a new cluster, and cannot be combined with --dir, --config or --endpoints", name)
	}
	return nil
}

func (a *app) runBench(ctx context.Context, flags *benchFlags) (err error) {
	if err := flags.validate(a.hasTarget()); err != nil {
		return err
	}
	if flags.measureFloor && !a.hasConfigFlag() {
		return errors.New("--floor needs --dir or --config")
	}
	if flags.hasBreakdown && a.hasTarget() && !a.hasConfigFlag() {
		return errors.New("--breakdown needs --dir or --config beside --endpoints, for the nodes' HTTP addresses")
	}
	options := &flags.options
	options.Workload.Namespace = cmp.Or(options.Workload.Namespace, fmt.Sprintf("b%06x", rand.IntN(1<<24)))
	if err := options.Workload.Validate(); err != nil {
		return err
	}
	target, err := a.openBenchTarget(ctx, flags)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.close(a, flags.keepData)) }()
	benchmark, err := target.planBenchmark(ctx, a, flags)
	if err != nil {
		return err
	}
	if flags.feedSite != "" {
		benchmark.Feed = &bench.Feed{Config: target.clientConfig, Standby: flags.feedSite == "standby", ConsumerCount: flags.feedConsumerCount}
	}
	floors, err := a.planFloor(ctx, flags, target.primary.Site, &benchmark)
	if err != nil {
		return err
	}
	var timeBreakdown *breakdown.Report
	if flags.hasBreakdown {
		benchmark.Events = append(benchmark.Events, bench.Event{Action: func(ctx context.Context) (err error) {
			if timeBreakdown, err = breakdown.Measure(ctx, target.config, target.clientConfig, flags.stage.Duration); err != nil {
				a.reportProgress("--breakdown: %v", err)
			}
			return nil
		}})
	}
	options.QueueTimes = &bench.QueueTimes{}
	clientConfig := target.clientConfig
	clientConfig.ObserveQueueTime = options.QueueTimes.Observe
	store, err := workload.OpenClientStore(ctx, clientConfig, cmp.Or(flags.clientCount, target.countClients(flags)))
	if err != nil {
		return err
	}
	defer store.Close()

	options.Progress = a.stderr
	session, err := bench.NewSession(store, *options)
	if err != nil {
		return err
	}
	report, err := session.RunBenchmark(ctx, benchmark)
	if err != nil {
		return err
	}
	report.Floor, report.IdleFloor, report.Breakdown = floors.loaded, floors.idle, timeBreakdown
	if err := a.print(report, func(w io.Writer) { fmt.Fprint(w, report) }); err != nil {
		return err
	}
	if !report.Verified {
		return fmt.Errorf("verification failed: %s", cmp.Or(report.VerifyError, fmt.Sprintf("%d violations", report.ViolationCount)))
	}
	return nil
}
