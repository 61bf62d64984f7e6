package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/linkemu"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// benchTarget is the deployment that the bench command loads.
type benchTarget struct {
	clientConfig client.Config
	// config is nil if only --endpoints was given.
	config *config.Config
	// cluster is nil unless the deployment is a local cluster.
	cluster *localcluster.Cluster
	// isOwned is set if bench started cluster.
	isOwned bool
	// primary is the primary site's status at the start. planBenchmark sets it.
	primary *plimsollv1.SiteStatus
}

func (a *app) openBenchTarget(ctx context.Context, flags *benchFlags) (target *benchTarget, err error) {
	if !a.hasTarget() {
		return a.startBenchCluster(ctx, flags)
	}
	target = new(benchTarget)
	if target.clientConfig, err = a.loadClientConfig(); err != nil || !a.hasConfigFlag() {
		return target, err
	}
	if target.config, err = a.loadConfig(); err != nil || a.target.directory == "" {
		return target, err
	}
	if target.cluster, err = localcluster.Open(a.target.directory, ""); errors.Is(err, localcluster.ErrNotFound) {
		return target, nil
	}
	return target, err
}

func (a *app) startBenchCluster(ctx context.Context, flags *benchFlags) (*benchTarget, error) {
	options := flags.cluster
	options.OmitStandby = options.OmitStandby || options.StandbyNodeCount == 0
	options.Debug.Profiling = options.Debug.Profiling || flags.profileDirectory != ""
	options.Link = new(localcluster.NewSymmetricLink(linkemu.Settings{Delay: flags.linkDelay}))
	var err error
	if options.Directory, err = os.MkdirTemp(flags.dataParent, "plimsoll-bench-"); err != nil {
		return nil, fmt.Errorf("--data-parent: %w", err)
	}
	a.reportProgress("starting a local cluster in %s", options.Directory)
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return nil, errors.Join(err, a.removeBenchData(options.Directory, flags.keepData))
	}
	target := &benchTarget{config: cluster.Config(), cluster: cluster, isOwned: true}
	if target.clientConfig, err = cluster.LoadClientConfig(); err != nil {
		return nil, errors.Join(err, target.close(a, flags.keepData))
	}
	return target, nil
}

// close stops a cluster that bench started. It fails if one of its nodes has crashed.
func (t *benchTarget) close(a *app, keepData bool) error {
	if !t.isOwned {
		return nil
	}
	return errors.Join(t.cluster.CheckCrashes(), t.cluster.Close(), a.removeBenchData(t.cluster.Directory(), keepData))
}

func (a *app) removeBenchData(directory string, keepData bool) error {
	if keepData {
		a.reportProgress("the cluster's data and logs are in %s", directory)
		return nil
	}
	return os.RemoveAll(directory)
}

// planBenchmark returns the benchmark that flags describe, and completes flags.options.
func (t *benchTarget) planBenchmark(ctx context.Context, a *app, flags *benchFlags) (bench.Benchmark, error) {
	benchmark := bench.Benchmark{Stage: flags.stage}
	if t.cluster == nil && (flags.killNodeAt > 0 || flags.crashAll) {
		return benchmark, errors.New("--kill-node-at and --crash-all need a local cluster")
	}
	connection, err := adminclient.ConnectToSite(ctx, t.clientConfig, adminclient.SiteSelector{Role: plimsollv1.SiteRole_PRIMARY})
	if err != nil {
		return benchmark, err
	}
	defer connection.Close()
	t.primary = connection.Status
	if t.config != nil && len(t.config.Sites) == 1 {
		flags.options.NoStandby = true
	}
	if flags.checkHistory {
		if flags.options.NoStandby || t.primary.OtherSite == "" {
			return benchmark, errors.New("--check-history needs a standby site, and cannot be combined with --ignore-standby")
		}
		benchmark.Observed = &t.clientConfig
	}
	if t.cluster != nil {
		flags.options.ReadClusterUsage = bench.NewLocalUsageReader(t.cluster, t.primary.Site)
	}
	if flags.profileDirectory != "" {
		benchmark.Events = append(benchmark.Events, t.planProfiles(a, flags))
	}
	if flags.crashAll {
		benchmark.CrashAndRestart = t.crashAndRestart
	}
	if flags.killNodeAt > 0 {
		node := kv.NodeID(cmp.Or(flags.killedNode, t.primary.ControlLeader, t.primary.NodeId))
		if !slices.Contains(t.cluster.NodeIDsOf(t.primary.Site), node) {
			return benchmark, fmt.Errorf("--kill-node %d is not a node of the primary site %s", node, t.primary.Site)
		}
		benchmark.Events = append(benchmark.Events, bench.Event{Offset: flags.killNodeAt, Action: func(context.Context) error {
			a.reportProgress("killing node %d", node)
			return t.cluster.Kill(node)
		}})
	}
	return benchmark, nil
}

func (t *benchTarget) crashAndRestart(ctx context.Context) error {
	if err := t.cluster.Kill(t.cluster.NodeIDs()...); err != nil {
		return err
	}
	return t.cluster.Up(ctx)
}

func (t *benchTarget) planProfiles(a *app, flags *benchFlags) bench.Event {
	profiler := bench.Profiler{
		Directory:  flags.profileDirectory,
		Duration:   flags.stage.Duration,
		HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: t.clientConfig.TLS.Clone()}},
		BaseURLs:   make(map[string]string),
	}
	if t.config != nil && t.config.Debug.Profiling {
		scheme := "http://"
		if t.config.UsesTLS() {
			scheme = "https://"
		}
		for _, node := range t.config.Nodes {
			profiler.BaseURLs[fmt.Sprintf("%s-node%d", node.Site, node.ID)] = scheme + node.HTTPAddress
		}
	}
	return bench.Event{Action: func(ctx context.Context) error {
		// A killed node has no profile, and that must not end the run.
		if err := profiler.CollectProfiles(ctx); err != nil {
			a.reportProgress("a profile is missing: %v", err)
		}
		return nil
	}}
}

// countClients returns the client count that gives the workload its connections to the primary.
func (t *benchTarget) countClients(flags *benchFlags) int {
	connectionCount := max(float64(flags.options.Workload.MinimumConnectionCount())/float64(flags.options.GeneratorCount), 1)
	return int(math.Ceil(connectionCount / float64(max(len(t.primary.Nodes), 1))))
}
