package drill

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

const (
	busyPrimaryNodeCount, busyStandbyNodeCount = 6, 2
	// sheddingRequestRate is well above the requests per second from which a node may shed.
	sheddingRequestRate = 20_000
	// busyBatchDelayMs keeps a worker busy, in batches that are short enough for heartbeats.
	busyBatchDelayMs = 80
	// saturatingCostShare is a request's cost over the time between a shard's commits. A commit makes
	// several requests, so each shard saturates its worker, whatever their number.
	saturatingCostShare = 0.5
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
	cost := saturatingCostShare * float64(t.database.ShardCount()) / t.options.Rate
	t.saturateNode(node, faults.Set{RequestCostMicroseconds: uint32(math.Ceil(cost * 1e6)), RequestWeight: weight})
}

// saturateNode gives node overload until it has lost a leadership. The queue may grow so fast that an election precedes the shedding.
func (t *trial) saturateNode(node kv.NodeID, overload faults.Set) {
	observer := t.listPeers(node)[0]
	isLed := func(shard *pb.ShardStatus) bool { return kv.NodeID(shard.Leader) == node }
	before := t.waitForStatus(observer, "the node's leadership", func(status *pb.SiteStatus) bool { return slices.ContainsFunc(status.Shards, isLed) })
	t.setFaults(overload, node)
	t.waitForStatus(observer, "another node to lead one of its shards", func(status *pb.SiteStatus) bool {
		return slices.ContainsFunc(status.Shards, func(shard *pb.ShardStatus) bool {
			return isLed(before.Shards[shard.Shard]) && shard.Leader != 0 && !isLed(shard)
		})
	})
	t.measureResolution(t.getTime(), observer)
	t.sleep(t.options.FaultDuration)
	t.setFaults(faults.Set{}, node)
	t.waitUntilHealthy()
	t.waitUntilLeading(node)
}

// overloadUntilShedding waits until node leads, and gives it overload until it has shed a leadership.
func (t *trial) overloadUntilShedding(node kv.NodeID, overload faults.Set) {
	nodes, primaries := []kv.NodeID{node}, t.listPrimaryNodes()
	// The previous overload may still be shedding the node's last leadership, and none returns to an overloaded node.
	t.sleep(2 * time.Second)
	t.waitUntilLeading(node)
	shedBefore, waitsBefore := t.fetchMetric(nodes, "shed_leaderships_total"), t.fetchMetric(primaries, "prepare_window_waits_total")
	t.setFaults(overload, node)
	t.waitUntil(fmt.Sprintf("node %d to shed a leadership", node), func(context.Context) error {
		if t.fetchMetric(nodes, "shed_leaderships_total") > shedBefore {
			return nil
		}
		return fmt.Errorf("it leads %d shards", countLedShards(t.fetchStatus(node), node))
	})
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
