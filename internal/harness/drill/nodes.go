package drill

import (
	"context"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

// The targets for longest_stall_ms.
const (
	crashStallTargetMs   = 500
	silenceStallTargetMs = 1500
)

// maxLatencyTargetMs is the target for the slowest transaction of a scenario with a stall target.
const maxLatencyTargetMs = 2000

const slowDiskDelayMs, slowNetworkDelayMs = 200, 60

var nodeScenarios = []Scenario{
	{Name: "kill-node", Description: "SIGKILL a primary node, and restart it", script: newFaultScript(crashStallTargetMs, killFault)},
	{Name: "pause-node", Description: "SIGSTOP a primary node, and resume it", script: newFaultScript(silenceStallTargetMs, pauseFault)},
	{Name: "partition-node", Description: "cut a primary node off from its peers, but not from clients", script: newFaultScript(silenceStallTargetMs, partitionFault)},
	{Name: "partition-node-one-way", Description: "drop what a primary node sends, and then what it receives", script: newFaultScript(silenceStallTargetMs, outboundPartitionFault, inboundPartitionFault)},
	{Name: "partial-partition", Description: "cut the connection between two primary nodes that both reach the third", script: runPartialPartition},
	{Name: "stalled-disk", Description: "hang the log writes of a primary node", script: newFaultScript(silenceStallTargetMs, stalledDiskFault)},
	{Name: "slow-disk", Description: "add 200 ms to every log write of a primary node", script: newSlowNodeScript(slowDiskFault, (*pb.NodeStatus).GetSlowDisk)},
	{Name: "slow-network", Description: "delay what a primary node receives from its peers by 60 ms", script: newSlowNodeScript(slowNetworkFault, (*pb.NodeStatus).GetSlowNetwork)},
	{Name: "restart-site", Description: "SIGKILL and restart the primary site, the standby site, and both", script: runRestartSite},
	{Name: "lagging-replica", Description: "restart a node that catches up from the retained log", script: runLaggingReplica},
	{
		Name: "lagging-replica-diff", Description: "restart a node after the log was truncated, so that it needs a row diff", script: runLaggingReplicaDiff,
		configure: func(options *localcluster.Options) { options.Budgets.LogRetention = config.MinLogRetention },
	},
	{Name: "membership", Description: "add nodes, remove a live and a dead one, and change the standby's replica count", script: runMembership},
}

// nodeFault is a way for one node to fail.
type nodeFault struct{ inject, heal func(*trial, kv.NodeID) }

var (
	killFault  = nodeFault{inject: func(t *trial, node kv.NodeID) { t.killNodes(node) }, heal: startNode}
	pauseFault = nodeFault{inject: pauseNode, heal: startNode}

	partitionFault         = newInjectedFault(func(others []kv.NodeID) faults.Set { return faults.Set{DropTo: others, DropFrom: others} })
	outboundPartitionFault = newInjectedFault(func(others []kv.NodeID) faults.Set { return faults.Set{DropTo: others} })
	inboundPartitionFault  = newInjectedFault(func(others []kv.NodeID) faults.Set { return faults.Set{DropFrom: others} })
	stalledDiskFault       = newInjectedFault(func([]kv.NodeID) faults.Set { return faults.Set{LogStalled: true} })
	slowDiskFault          = newInjectedFault(func([]kv.NodeID) faults.Set { return faults.Set{LogDelayMilliseconds: slowDiskDelayMs} })
	slowNetworkFault       = newInjectedFault(func([]kv.NodeID) faults.Set { return faults.Set{ReceiveDelayMilliseconds: slowNetworkDelayMs} })
	partialPartitionFault  = nodeFault{inject: cutOffFromFirstPeer, heal: partitionFault.heal}
)

func cutOffFromFirstPeer(t *trial, node kv.NodeID) {
	peer := t.listPeers(node)[:1]
	t.setFaults(faults.Set{DropTo: peer, DropFrom: peer}, node)
}

func startNode(t *trial, node kv.NodeID) { t.startNodes(node) }

func pauseNode(t *trial, node kv.NodeID) {
	t.logf("pausing node %d", node)
	t.require(t.cluster.Pause(node))
}

// newInjectedFault returns a fault that uses the node's fault endpoint. buildSet gets all other nodes.
func newInjectedFault(buildSet func(others []kv.NodeID) faults.Set) nodeFault {
	return nodeFault{
		inject: func(t *trial, node kv.NodeID) {
			t.setFaults(buildSet(slices.DeleteFunc(t.cluster.NodeIDs(), func(other kv.NodeID) bool { return other == node })), node)
		},
		heal: func(t *trial, node kv.NodeID) { t.setFaults(faults.Set{}, node) },
	}
}

// newFaultScript returns a script that applies each of nodeFaults in turn to a primary node.
func newFaultScript(stallTargetMs float64, nodeFaults ...nodeFault) func(*trial) {
	return func(t *trial) {
		t.report.stallTargetMs = stallTargetMs
		for _, fault := range nodeFaults {
			node := t.selectNode(t.primarySite)
			t.failPrimaryNode(fault, node)
			fault.heal(t, node)
			t.waitUntilHealthy()
			t.waitUntilLeading(node)
		}
	}
}

// failPrimaryNode injects fault and returns after FaultDuration, once other nodes have taken over.
func (t *trial) failPrimaryNode(fault nodeFault, node kv.NodeID) {
	t.waitUntilLeading(node)
	start, loadOffset := t.getTime(), t.load.Elapsed()
	fault.inject(t, node)
	observer := t.listPeers(node)[0]
	t.measureResolution(start, observer)
	t.waitForStatus(observer, "other nodes to lead all shards", func(status *pb.SiteStatus) bool {
		return status.Available && countLedShards(status, node) == 0
	})
	t.sleep(t.options.FaultDuration - (t.getTime() - start))
	t.recordRecovery(loadOffset)
}

// waitUntilLeading waits until node leads a shard, so that its failure matters.
func (t *trial) waitUntilLeading(node kv.NodeID) {
	t.waitForStatus(node, "a shard's leadership", func(status *pb.SiteStatus) bool { return countLedShards(status, node) > 0 })
}

func countLedShards(status *pb.SiteStatus, node kv.NodeID) (count int) {
	for _, shard := range status.Shards {
		if kv.NodeID(shard.Leader) == node {
			count++
		}
	}
	return count
}

func runPartialPartition(t *trial) {
	t.report.stallTargetMs = silenceStallTargetMs
	node := t.selectNode(t.primarySite)
	peers := t.listPeers(node)
	start, loadOffset := t.getTime(), t.load.Elapsed()
	partialPartitionFault.inject(t, node)
	t.measureResolution(start, peers[1])
	t.waitForStatus(node, "a route around the link", func(status *pb.SiteStatus) bool {
		return slices.ContainsFunc(status.Nodes, func(peer *pb.NodeStatus) bool {
			return kv.NodeID(peer.Id) == peers[0] && slices.Contains(peer.ForwardedPeers, uint32(node))
		})
	})
	t.sleep(t.options.FaultDuration)
	t.recordRecovery(loadOffset)
	partialPartitionFault.heal(t, node)
}

// newSlowNodeScript returns a script in which fault must make a primary node hand over its leaderships, with a status for which isSlow holds.
func newSlowNodeScript(fault nodeFault, isSlow func(*pb.NodeStatus) bool) func(*trial) {
	return func(t *trial) {
		t.report.stallTargetMs = silenceStallTargetMs
		node := t.selectNode(t.primarySite)
		t.failPrimaryNode(fault, node)
		t.report.Details["commits_per_second_while_slow"] = t.measureCommitRate(t.options.FaultDuration)
		t.waitForStatus(t.listPeers(node)[0], "a slow node that leads nothing", func(status *pb.SiteStatus) bool {
			isReported := func(other *pb.NodeStatus) bool { return kv.NodeID(other.Id) == node && isSlow(other) }
			return slices.ContainsFunc(status.Nodes, isReported) && countLedShards(status, node) == 0 && kv.NodeID(status.ControlLeader) != node
		})
		fault.heal(t, node)
		t.waitUntilLeading(node)
	}
}

func runRestartSite(t *trial) {
	for _, nodes := range [][]kv.NodeID{t.listPrimaryNodes(), t.listStandbyNodes(), t.cluster.NodeIDs()} {
		t.killNodes(nodes...)
		t.sleep(t.options.FaultDuration / 2)
		t.startNodes(nodes...)
		t.measureResolution(t.getTime(), t.listPrimaryNodes()[0])
		t.waitUntilHealthy()
		t.waitForCommit()
		t.sleep(t.options.FaultDuration / 2)
	}
}

func runLaggingReplica(t *trial) {
	node, bytesBefore := t.selectNode(t.primarySite), t.session.CommittedBytes()
	t.failPrimaryNode(killFault, node)
	if diffBytes := t.measureNodeCatchUp(node, bytesBefore); diffBytes > 0 {
		t.fail("node %d fetched %.0f bytes of row diffs, although the log was retained", node, diffBytes)
	}
}

// checkpointDelay is the time within which a commit reaches the base of a busy shard.
const checkpointDelay = 17 * time.Second

func runLaggingReplicaDiff(t *trial) {
	// Until the loaded rows are in the node's base, they are part of its diff.
	t.sleep(checkpointDelay - t.options.WarmUp)
	node, bytesBefore := t.selectNode(t.primarySite), t.session.CommittedBytes()
	t.failPrimaryNode(killFault, node)
	t.waitForLogTruncation(t.listPeers(node))
	if t.measureNodeCatchUp(node, bytesBefore) == 0 {
		t.fail("node %d fetched no row diff", node)
	}
}

// waitForLogTruncation waits until nodes have deleted the segments that hold their present log.
func (t *trial) waitForLogTruncation(nodes []kv.NodeID) {
	var segments []string
	for _, node := range nodes {
		segments = append(segments, t.listLogSegments(node)...)
	}
	t.waitUntil("the truncation of the log", func(context.Context) error { return checkDeleted(segments) })
}

// measureNodeCatchUp starts node and waits until it is current. It counts all that
// node receives meanwhile, and returns the part that was row diffs.
func (t *trial) measureNodeCatchUp(node kv.NodeID, bytesBefore int64) (diffBytes float64) {
	start, nodes := t.getTime(), []kv.NodeID{node}
	t.startNodes(node)
	t.waitUntilSynchronized(t.listPrimaryNodes()...)
	share := t.fetchMetric(nodes, "replicas") / float64(t.database.ShardCount())
	t.recordCatchUp(bytesBefore, share, t.fetchMetric(nodes, "peer_received_bytes_total"))
	diffBytes = t.fetchMetric(nodes, "catch_up_bytes_total")
	t.report.Details["catch_up_ms"], t.report.Details["row_diff_bytes"] = toMilliseconds(t.getTime()-start), diffBytes
	return diffBytes
}

func runMembership(t *trial) {
	t.report.stallTargetMs = crashStallTargetMs
	t.addNode(t.primarySite)
	live := t.selectNode(t.primarySite)
	t.removeNode(live)
	t.killNodes(live)

	dead := t.selectNode(t.primarySite)
	t.failPrimaryNode(killFault, dead)
	t.addNode(t.primarySite)
	t.removeNode(dead)

	for _, count := range []int{len(t.listStandbyNodes()), 1} {
		t.runProcedure(t.standbySite, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: uint32(count)})
		t.waitForStatus(t.listStandbyNodes()[0], "the new replica count", func(status *pb.SiteStatus) bool {
			return !slices.ContainsFunc(status.Shards, func(shard *pb.ShardStatus) bool { return len(shard.Voters) != count })
		})
	}
}

func (t *trial) addNode(site string) {
	node, err := t.cluster.AddNode(t.ctx, site)
	t.require(err)
	t.runProcedure(site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_NODES, Nodes: adminclient.DescribeNodes([]config.Node{t.findNode(node)})})
	t.waitForMetric(1, []kv.NodeID{node}, "replicas")
	t.clientConfig, err = t.cluster.LoadClientConfig()
	t.require(err)
}

func (t *trial) removeNode(node kv.NodeID) {
	t.runProcedure(t.findNode(node).Site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: uint32(node)}}})
	t.removedNodes = append(t.removedNodes, node)
	t.waitForStatus(t.listPeers(node)[0], "the removal of the node's replicas", func(status *pb.SiteStatus) bool {
		return !slices.ContainsFunc(status.Shards, func(shard *pb.ShardStatus) bool { return slices.Contains(shard.Voters, uint32(node)) })
	})
}
