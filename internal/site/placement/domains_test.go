package placement

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestReplicasAreSpreadOverFailureDomains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, domains, names := listNodes(rapid.IntRange(3, 14).Draw(t, "nodeCount")), Domains{}, map[string]bool{}
		for _, node := range nodes {
			domains[node] = rapid.SampledFrom([]string{"a", "b", "c", "d"}).Draw(t, "domain")
			names[domains[node]] = true
		}
		shardCount := rapid.IntRange(1, 64).Draw(t, "shardCount")
		for _, groups := range [][]*wire.Placement{
			PlaceShards(shardCount, nodes, domains, 3),
			Rebalance(PlaceShards(shardCount, listNodes(len(nodes)+1), nil, 3), nodes, domains, 3),
			{PlaceControlGroup(nil, nodes, domains, 3), PlaceControlGroup(PlaceControlGroup(nil, nodes, nil, 3), nodes, domains, 3)},
		} {
			for _, group := range groups {
				used := map[string]bool{}
				for _, node := range keepNodes(group, nodes) {
					used[domains[kv.NodeID(node)]] = true
				}
				if len(group.Nodes) != 3 || len(used) != min(len(names), 3) || !IsSpread(groups, nodes, domains) {
					t.Fatalf("a group is on %v, in the domains %v", group.Nodes, used)
				}
			}
		}
	})
}

func TestEqualFailureDomainsStayBalancedWithFewPeers(t *testing.T) {
	for _, size := range []struct{ shardCount, nodeCount, domainCount int }{{64, 6, 3}, {64, 8, 4}, {1024, 99, 3}} {
		nodes, domains := listNodes(size.nodeCount), Domains{}
		for index, node := range nodes {
			domains[node] = fmt.Sprint(index * size.domainCount / size.nodeCount)
		}
		if IsSpread(PlaceShards(size.shardCount, nodes, nil, 3), nodes, domains) {
			t.Errorf("%+v: a placement that ignores the domains counts as spread", size)
		}
		shards := PlaceShards(size.shardCount, nodes, domains, 3)
		if replicas, leaders := getSpread(shards, nodes, selectAll), getSpread(shards, nodes, selectLeader); replicas > 1 || leaders > 1 {
			t.Errorf("%+v: replica counts differ by %d, and leader counts by %d", size, replicas, leaders)
		}
		for _, node := range nodes {
			if peers := listReplicationPeers(shards, node); len(peers) > 2*replicationPeerCount {
				t.Errorf("%+v: node %d replicates with %d peers", size, node, len(peers))
			}
		}
	}
}
