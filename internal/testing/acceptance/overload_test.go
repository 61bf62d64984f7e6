package acceptance

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

// A surge offers one shard surgeRate commits per second.
const (
	surgeSessionCount = 120
	surgeRate         = 300
)

// With these faults, a request stands for a thousand.
var (
	// starvationFault keeps the workers busy, in batches that are short enough for heartbeats.
	starvationFault = faults.Set{BatchDelayMilliseconds: 80, RequestWeight: 1000}
	// saturationFault serves a third of a surge. The batches grow to seconds, so an election may precede the shedding.
	saturationFault = faults.Set{RequestCostMicroseconds: 10_000, RequestWeight: 1000}
)

// largeCluster is large enough for leader shedding. Its standby is too small for the site faults of randomFaults.
var largeCluster = localcluster.Options{PrimaryNodeCount: 6, StandbyNodeCount: 2, ShardCount: 12, LagLimit: 10 * time.Second}

// TestPromisesUnderOverload overloads one node, or with -seeds one after another for -duration.
func TestPromisesUnderOverload(t *testing.T) {
	t.Parallel()
	if *seedCount == 0 {
		// Other tests share the cores, so TestTimeLimits checks the limit of P3.
		runShortOverload(t, time.Minute)
		return
	}
	runSeeds(t, func(uint64) localcluster.Options { return largeCluster }, func(r *run) {
		var windowWaitCount float64
		for r.getTime() < *duration {
			windowWaitCount += r.overloadNode()
		}
		if windowWaitCount == 0 {
			r.t.Error("no commit waited for a prepare window")
		}
	})
}

func runShortOverload(t *testing.T, resolutionLimit time.Duration) {
	r := startRun(t, runOptions{cluster: largeCluster, seed: 1, rate: 200, resolutionLimit: resolutionLimit, maxHold: time.Second})
	r.overloadNode()
	r.finish()
}

// hotShard is the target of a surge.
type hotShard struct {
	id  kv.ShardID
	tag int
	// replicas starts with the preferred leader.
	replicas []kv.NodeID
}

// overloadNode overloads the leader of a random shard, and returns how often commits waited for a prepare window.
func (r *run) overloadNode() (windowWaitCount float64) {
	shard := hotShard{tag: r.random.IntN(tagCount)}
	shard.id = kv.ShardOfKey([]byte(formatCounterKey(shard.tag, 0)), r.options.cluster.ShardCount)
	for _, node := range control.NewInitialState(r.cluster.Config(), r.primary).Shards[shard.id].Nodes {
		shard.replicas = append(shard.replicas, kv.NodeID(node))
	}
	injections := []replicaFault{(*run).killReplica, (*run).pauseReplica, (*run).partitionReplica}
	for _, index := range r.random.Perm(len(injections)) {
		windowWaitCount += r.failReplicaDuringShedding(shard, injections[index])
	}
	stop := r.startOverload(shard, saturationFault)
	r.waitForLeader(shard, false)
	r.observeMinorityFault("node %d has lost shard %d", shard.replicas[0], shard.id)
	stop()
	r.waitForLeader(shard, true)
	r.waitForRecovery()
	return windowWaitCount
}

// replicaFault fails target for a while. set is its present faults.
type replicaFault func(r *run, target kv.NodeID, set faults.Set)

// failReplicaDuringShedding starves a node until it has shed one leadership, and fails a
// random replica of shard while the others move.
func (r *run) failReplicaDuringShedding(shard hotShard, inject replicaFault) (windowWaitCount float64) {
	node, nodes := shard.replicas[0], r.listNodes(r.primary)
	shedBefore, waitsBefore := r.fetchMetric("shed_leaderships_total", node), r.fetchMetric("prepare_window_waits_total", nodes...)
	stop := r.startOverload(shard, starvationFault)
	r.waitUntil("the node sheds a leadership", func() error {
		if count := r.fetchMetric("shed_leaderships_total", node); count == shedBefore {
			return fmt.Errorf("node %d has still shed %.0f leaderships", node, count)
		}
		return nil
	})
	time.Sleep(time.Duration(r.random.Int64N(int64(500 * time.Millisecond))))
	windowWaitCount = r.fetchMetric("prepare_window_waits_total", nodes...) - waitsBefore
	r.logStep("node %d has shed %.0f leaderships, with %.0f waits for a window", node, r.fetchMetric("shed_leaderships_total", node)-shedBefore, windowWaitCount)
	if target := shard.replicas[r.random.IntN(len(shard.replicas))]; target == node {
		inject(r, target, starvationFault)
	} else {
		inject(r, target, faults.Set{})
	}
	stop()
	return windowWaitCount
}

func formatCounterKey(tag, index int) string {
	return fmt.Sprintf("cold/{%d}/counter/%03d", tag, index)
}

// startOverload begins when the preferred node leads shard. The commits of the surge are recorded like all others.
func (r *run) startOverload(shard hotShard, fault faults.Set) (stop func()) {
	addToCounter := func(s *session, ctx context.Context) {
		s.commit(ctx, "surge", func(a *attempt, _ *client.OneShot) {
			a.add(formatCounterKey(shard.tag, s.random.IntN(coldKeyCount)), 1, false)
			a.put(s.chooseColdKey())
		})
	}
	node := shard.replicas[0]
	r.waitForLeader(shard, true)
	r.logStep("overloading node %d, which leads shard %d: %v", node, shard.id, fault)
	r.setFaults(fault, node)
	groups := []sessionGroup{{surgeSessionCount, 1, []transaction{addToCounter}}}
	stopSurge := startWorkload(r.recorder, []*client.Client{r.database}, r.sites, groups, r.random.Uint64(), surgeRate)
	r.t.Cleanup(stopSurge)
	return func() {
		r.setFaults(faults.Set{}, node)
		stopSurge()
	}
}

func (r *run) killReplica(target kv.NodeID, _ faults.Set) {
	r.requireNoError(r.cluster.Kill(target))
	r.observeMinorityFault("killing node %d", target)
	r.startNodes(target)
}

func (r *run) pauseReplica(target kv.NodeID, _ faults.Set) {
	r.requireNoError(r.cluster.Pause(target))
	r.observeMinorityFault("pausing node %d", target)
	r.requireNoError(r.cluster.Resume(target))
}

// partitionReplica adds a partition in one or both directions to set, the present faults of target.
func (r *run) partitionReplica(target kv.NodeID, set faults.Set) {
	directions := [][2][]kv.NodeID{{r.cluster.NodeIDs(), r.cluster.NodeIDs()}, {r.cluster.NodeIDs(), nil}, {nil, r.cluster.NodeIDs()}}
	direction := directions[r.random.IntN(len(directions))]
	set.DropTo, set.DropFrom = direction[0], direction[1]
	r.setFaults(set, target)
	r.observeMinorityFault("giving node %d the fault %v", target, set)
	r.setFaults(faults.Set{}, target)
}

// waitForLeader waits until shard is led by its preferred node or, unless isPreferred, by another.
func (r *run) waitForLeader(shard hotShard, isPreferred bool) {
	r.t.Helper()
	r.waitUntil("the leader has changed", func() error {
		status, err := r.fetchSiteStatus(r.primary)
		if err != nil {
			return err
		}
		if leader := status.Shards[shard.id].Leader; leader == 0 || (leader == shard.replicas[0]) != isPreferred {
			return fmt.Errorf("node %d leads shard %d, whose replicas are %v", leader, shard.id, shard.replicas)
		}
		return nil
	})
}

// fetchMetric returns the sum over nodes of the metric plimsoll_NAME.
func (o operator) fetchMetric(name string, nodes ...kv.NodeID) (sum float64) {
	o.t.Helper()
	for _, node := range nodes {
		o.waitUntil("the metrics are served", func() error {
			value, err := o.cluster.FetchMetric(node, name)
			sum += value
			return err
		})
	}
	return sum
}
