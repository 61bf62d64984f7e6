package drill

import (
	"math"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/faults"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/localcluster"
)

const (
	busyPrimaryNodeCount, busyStandbyNodeCount = 6, 2
	// sheddingRequestRate is well above the requests per second from which a node may shed.
	sheddingRequestRate = 20_000
	// busyBatchDelayMs keeps a worker busy, in batches that are short enough for heartbeats.
	busyBatchDelayMs = 80
	// saturatingCostShare is a request's cost over the time between a node's commits. A commit makes several requests.
	saturatingCostShare = 0.25
)

func configureBusyNode(options *localcluster.Options) {
	options.PrimaryNodeCount = max(options.PrimaryNodeCount, busyPrimaryNodeCount)
	options.StandbyNodeCount = max(options.StandbyReplicaCount, busyStandbyNodeCount)
	options.ShardCount = max(options.ShardCount, 2*options.PrimaryNodeCount)
}

// runBusyNode starves one node again and again. Each time that it begins to shed, it or a peer fails.
func runBusyNode(t *trial) {
	node := t.selectNode(t.primarySite)
	nodeRate := t.options.Rate / float64(len(t.listPrimaryNodes()))
	weight := uint16(math.Ceil(sheddingRequestRate / nodeRate))
	steps := []struct {
		fault  nodeFault
		target kv.NodeID
	}{{pauseFault, t.selectFellowVoter(node)}, {partitionFault, t.selectFellowVoter(node)}, {pauseFault, node}, {killFault, t.selectFellowVoter(node)}, {killFault, node}}
	for _, step := range steps {
		t.overloadUntilShedding(node, faults.Set{BatchDelayMilliseconds: busyBatchDelayMs, RequestWeight: weight})
		start := t.getTime()
		step.fault.inject(t, step.target)
		t.measureResolution(start, t.listPeers(step.target)[0])
		t.sleep(t.options.FaultDuration/2 - (t.getTime() - start))
		step.fault.heal(t, step.target)
		t.setFaults(faults.Set{}, node)
		// Until then, a resumed node reports the leaderships that it has lost.
		t.waitUntilHealthy()
	}

	// A queue that grows this fast may cost the node its leaderships by an election, before it can shed them.
	t.waitUntilLeading(node)
	t.setFaults(faults.Set{RequestCostMicroseconds: uint32(math.Ceil(saturatingCostShare * 1e6 / nodeRate)), RequestWeight: weight}, node)
	t.sleep(t.options.FaultDuration)
	t.measureResolution(t.getTime(), t.listPeers(node)[0])
	t.setFaults(faults.Set{}, node)
	t.waitUntilLeading(node)
}

// overloadUntilShedding waits until node leads, and gives it overload until it has shed a leadership.
func (t *trial) overloadUntilShedding(node kv.NodeID, overload faults.Set) {
	nodes, primaries := []kv.NodeID{node}, t.listPrimaryNodes()
	t.waitUntilLeading(node)
	shedBefore, waitsBefore := t.fetchMetric(nodes, "shed_leaderships_total"), t.fetchMetric(primaries, "prepare_window_waits_total")
	t.setFaults(overload, node)
	t.waitForMetric(shedBefore+1, nodes, "shed_leaderships_total")
	t.report.Details["shed_count"] += t.fetchMetric(nodes, "shed_leaderships_total") - shedBefore
	t.report.Details["window_wait_count"] += t.fetchMetric(primaries, "prepare_window_waits_total") - waitsBefore
}

// selectFellowVoter returns a random node that shares a shard with node.
func (t *trial) selectFellowVoter(node kv.NodeID) kv.NodeID {
	var voters []uint32
	for _, shard := range t.fetchStatus(node).Shards {
		if slices.Contains(shard.Voters, uint32(node)) {
			voters = append(voters, shard.Voters...)
		}
	}
	voters = slices.DeleteFunc(voters, func(voter uint32) bool { return kv.NodeID(voter) == node })
	return kv.NodeID(voters[t.random.IntN(len(voters))])
}
