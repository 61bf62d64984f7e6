package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func listNodes(count int) []kv.NodeID {
	var nodes []kv.NodeID
	for node := range kv.NodeID(count) {
		nodes = append(nodes, node+1)
	}
	return nodes
}

// getSpread returns the difference between the most and the least frequent of nodes in the selected replicas.
func getSpread(shards []*wire.Placement, nodes []kv.NodeID, selectReplicas func([]uint32) []uint32) int {
	counts := map[uint32]int{}
	for _, node := range nodes {
		counts[uint32(node)] = 0
	}
	for _, shard := range shards {
		for _, node := range selectReplicas(shard.Nodes) {
			counts[node]++
		}
	}
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func selectAll(replicas []uint32) []uint32    { return replicas }
func selectLeader(replicas []uint32) []uint32 { return replicas[:1] }

// listReplicationPeers returns the nodes that follow node or that it follows.
func listReplicationPeers(shards []*wire.Placement, node kv.NodeID) []kv.NodeID {
	peers := map[kv.NodeID]bool{}
	for _, shard := range shards {
		for _, follower := range shard.Nodes[1:] {
			if leader := kv.NodeID(shard.Nodes[0]); leader == node {
				peers[kv.NodeID(follower)] = true
			} else if kv.NodeID(follower) == node {
				peers[leader] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(peers))
}

func TestLeadershipsOfFailedNodeSpreadEvenlyOverFewPeers(t *testing.T) {
	for _, size := range []struct{ shardCount, nodeCount int }{{64, 3}, {64, 6}, {288, 36}, {1024, 100}} {
		nodes := listNodes(size.nodeCount)
		shards := PlaceShards(size.shardCount, nodes, nil, 3)
		if spread := getSpread(shards, nodes, selectLeader); spread > 1 {
			t.Errorf("%+v: leader counts differ by %d", size, spread)
		}
		for _, failed := range nodes {
			selectSuccessor := func(replicas []uint32) []uint32 {
				if replicas[0] == uint32(failed) {
					return replicas[1:2]
				}
				return nil
			}
			survivors := listReplicationPeers(shards, failed)
			if expected := min(size.nodeCount-1, replicationPeerCount); len(survivors) != expected {
				t.Fatalf("%+v: node %d replicates with %v, expected %d peers", size, failed, survivors, expected)
			}
			if spread := getSpread(shards, survivors, selectSuccessor); spread > 1 {
				t.Errorf("%+v: the survivors' shares of node %d differ by %d", size, failed, spread)
			}
		}
	}
}

func TestRebalanceCopiesOnlyWhatItMust(t *testing.T) {
	initial := Rebalance(PlaceShards(64, listNodes(6), nil, 3), listNodes(6), nil, 3)
	for name, test := range map[string]struct{ nodeCount, replicaCount, expectedCopies int }{
		"no change":     {6, 3, 0},
		"added node":    {7, 3, 64 * 3 / 7},
		"removed node":  {5, 3, 64 * 3 / 6},
		"more replicas": {6, 5, 64 * 2},
	} {
		target := Rebalance(initial, listNodes(test.nodeCount), nil, test.replicaCount)
		if copies := CountCopies(initial, target); copies != test.expectedCopies {
			t.Errorf("%s: %d copies, expected %d", name, copies, test.expectedCopies)
		}
		if spread := getSpread(target, listNodes(test.nodeCount), selectLeader); spread > 1 {
			t.Errorf("%s: leader counts differ by %d", name, spread)
		}
	}
}

func TestGrowingSiteKeepsFewReplicationPeers(t *testing.T) {
	shards := PlaceShards(288, listNodes(6), nil, 3)
	for _, nodeCount := range []int{12, 24, 36} {
		shards = Rebalance(shards, listNodes(nodeCount), nil, 3)
	}
	for _, node := range listNodes(36) {
		if peers := listReplicationPeers(shards, node); len(peers) > 3*replicationPeerCount {
			t.Errorf("node %d replicates with %d peers", node, len(peers))
		}
	}
	if spread := getSpread(shards, listNodes(36), selectLeader); spread != 0 {
		t.Errorf("leader counts differ by %d", spread)
	}
}

func TestStepsReachBalancedTargetOneReplicaAtATime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawSite := func() ([]kv.NodeID, int) {
			nodes := rapid.SliceOfNDistinct(rapid.SampledFrom(listNodes(12)), 1, 12, rapid.ID).Draw(t, "nodes")
			return nodes, rapid.IntRange(1, min(len(nodes), 5)).Draw(t, "replicaCount")
		}
		oldNodes, oldCount := drawSite()
		nodes, replicaCount := drawSite()
		shards := PlaceShards(rapid.IntRange(1, 100).Draw(t, "shardCount"), oldNodes, nil, oldCount)
		target := Rebalance(shards, nodes, nil, replicaCount)
		if spread := getSpread(target, nodes, selectAll); spread > 1 {
			t.Fatalf("replica counts differ by %d", spread)
		}
		for shard, current := range shards {
			if distinct := slices.Compact(slices.Sorted(slices.Values(keepNodes(target[shard], nodes)))); len(distinct) != replicaCount {
				t.Fatalf("shard %d is on %v, expected %d distinct nodes of %v", shard, target[shard].Nodes, replicaCount, nodes)
			}
			for stepCount := 0; !slices.Equal(current.Nodes, target[shard].Nodes); stepCount++ {
				next := StepToward(current, target[shard], func(uint32) bool { return false })
				if stepCount == 5 || len(Subtract(next.Nodes, current.Nodes)) > 1 || len(Subtract(current.Nodes, next.Nodes)) > 1 {
					t.Fatalf("step %d goes from %v to %v", stepCount, current.Nodes, next.Nodes)
				}
				current = next
			}
		}
	})
}

func BenchmarkRebalance(b *testing.B) {
	for _, nodeCounts := range [][2]int{{50, 100}, {100, 99}, {99, 100}, {100, 50}} {
		b.Run(fmt.Sprintf("%d-to-%d", nodeCounts[0], nodeCounts[1]), func(b *testing.B) {
			current := PlaceShards(kv.MaxShardCount, listNodes(nodeCounts[0]), nil, 3)
			for b.Loop() {
				Rebalance(current, listNodes(nodeCounts[1]), nil, 3)
			}
		})
	}
}
