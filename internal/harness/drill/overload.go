package drill

import (
	"cmp"
	"context"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

const (
	overloadFactor = 4
	// surgeTimeout is the time after which a client of the surge cancels its request.
	surgeTimeout = 2 * time.Second
	// minSurgeRate saves the steps that no node needs.
	minSurgeRate = 2000
)

var loadScenarios = []Scenario{
	{
		Name: "orphaned-prepares", Description: "hold many prepared transactions, kill their coordinator, and keep using their keys", script: runOrphanedPrepares,
		// The first held transaction pins the cut. Under the usual limit, lag control would refuse most of the others.
		configure: func(options *localcluster.Options) { options.LagLimit = max(options.LagLimit, orphanLagLimit) },
	},
	{
		Name: "overload", Description: "raise the load to four times the capacity, and drop it again", script: runOverload,
		// The load generator needs more cores than the nodes have.
		configure: func(options *localcluster.Options) { options.MaxProcs = cmp.Or(options.MaxProcs, 1) },
	},
	{
		Name: "busy-node", Description: "overload one of 6 primary nodes until it sheds leaderships, and kill, pause and partition nodes meanwhile",
		script: runBusyNode, configure: configureBusyNode,
	},
}

// runOverload adds a second freight load, and doubles it until the site commits
// at most a quarter of what is offered.
func runOverload(t *trial) {
	store, err := workload.OpenClientStore(t.ctx, t.clientConfig, overloadFactor)
	t.require(err)
	defer store.Close()
	surge, err := bench.NewSession(store, bench.Options{
		Workload: workload.Config{Name: "freight", Scale: t.options.Scale, Seed: t.options.Seed, Namespace: "surge"}, Timeout: surgeTimeout,
	})
	t.require(err)
	t.require(surge.Load(t.ctx))
	electionsBefore := t.fetchMetric(t.listPrimaryNodes(), "elections_total")

	var capacity, offered, goodput float64
	for offered < overloadFactor*capacity || offered == 0 {
		offered = max(min(2*offered, overloadFactor*capacity), t.options.Rate+minSurgeRate)
		goodput = t.runSurge(surge, offered)
		capacity = max(capacity, goodput)
		t.logf("offered %.0f commits/s, committed %.0f/s", offered, goodput)
	}
	t.recordRecoveryFromOverload()

	details := t.report.Details
	details["peak_commits_per_second"], details["overload_offered_rate"], details["overload_commits_per_second"] = capacity, offered, goodput
	details["refusal_count"] = t.fetchMetric(t.listPrimaryNodes(), "throttled_requests_total")
	t.report.addTarget("goodput_loss_percent", 100*(1-goodput/capacity), 10)
	t.report.addTarget("election_count", t.fetchMetric(t.listPrimaryNodes(), "elections_total")-electionsBefore, 0)
	t.verifyFreight(surge)
}

// runSurge raises the total load to offered for FaultDuration, and returns the total commit rate.
func (t *trial) runSurge(surge *bench.Session, offered float64) float64 {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	warmUp := t.options.FaultDuration / 4
	run := surge.Start(ctx, bench.Stage{Rate: offered - t.options.Rate, WarmUp: warmUp, Duration: t.options.FaultDuration})
	t.sleep(warmUp)
	baseRate := t.measureCommitRate(t.options.FaultDuration)
	for _, node := range t.listPrimaryNodes() {
		t.report.Details["peak_resident_bytes"] = max(t.report.Details["peak_resident_bytes"], float64(t.cluster.GetResidentBytes(node)))
	}
	measurement := run.Wait()
	return baseRate + float64(measurement.CommitCount)/measurement.Duration.Seconds()
}

func (t *trial) recordRecoveryFromOverload() {
	loadOffset := t.load.Elapsed()
	t.measureResolution(t.getTime(), t.listPrimaryNodes()[0])
	t.sleep(t.options.FaultDuration)
	t.recordRecovery(loadOffset)
}
