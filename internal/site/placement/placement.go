// Package placement decides which nodes host the replicas of each Raft group.
//
// Its functions are deterministic and do not modify their arguments. A placement
// lists distinct nodes in election order, so its first node normally leads and
// its second node takes over.
package placement

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// InitialControlReplicaCount is the size of a new control group in a site with enough nodes. All releases must agree on it.
	InitialControlReplicaCount = 3
	// replicationPeerCount is the number of nodes on which a leader's followers are. Fewer
	// peers mean fewer packets, and more peers a thinner spread of a failed node's load.
	replicationPeerCount = 6
)

// PlaceShards returns the initial placement of every shard. Leaders go round-robin,
// and each round puts the followers on other neighbors in the ring of nodes, so
// that the leaderships of a failed node spread over all its neighbors.
func PlaceShards(shardCount int, nodes []kv.NodeID, domains Domains, replicaCount int) []*wire.Placement {
	rule, shards := newDomainRule(nodes, domains, replicaCount), make([]*wire.Placement, shardCount)
	ordered, _ := rule.interleave(nodes)
	ring := toWireIDs(ordered)
	for shard := range shards {
		position, round := shard%len(ring), shard/len(ring)
		leader := ring[position : position+1]
		others := slices.DeleteFunc(slices.Concat(ring[position+1:], ring[:position]), func(node uint32) bool { return !rule.allows(leader, node, 0) })
		peerCount := min(max(replicationPeerCount, replicaCount-1), len(others))
		// The second half of the neighbors precedes the leader.
		neighbors, first := slices.Concat(others[:peerCount/2], others[len(others)-(peerCount+1)/2:]), round%max(peerCount, 1)
		shards[shard] = &wire.Placement{Nodes: rule.selectAllowed(slices.Concat(leader, neighbors[first:], neighbors[:first], others), replicaCount)}
	}
	// Without domains, the result must equal that of the first release, with which a site may have been initialized.
	if len(domains) == 0 {
		return shards
	}
	return Rebalance(shards, nodes, domains, replicaCount)
}

// CountControlReplicas returns the size at which a control group survives as many failures as shards with replicaCount replicas.
func CountControlReplicas(replicaCount uint32) int {
	toleratedFailureCount := (int(replicaCount) - 1) / 2
	return max(InitialControlReplicaCount, 2*toleratedFailureCount+1)
}

// PlaceControlGroup returns a placement on up to controlReplicaCount of nodes that keeps as much of current,
// which may be nil, as possible.
func PlaceControlGroup(current *wire.Placement, nodes []kv.NodeID, domains Domains, controlReplicaCount int) *wire.Placement {
	rule := newDomainRule(nodes, domains, controlReplicaCount)
	return &wire.Placement{Nodes: rule.selectAllowed(append(keepNodes(current, nodes), toWireIDs(nodes)...), controlReplicaCount)}
}

// keepNodes returns the replicas of current that are on nodes, in a new slice.
func keepNodes(current *wire.Placement, nodes []kv.NodeID) []uint32 {
	return slices.DeleteFunc(slices.Clone(current.GetNodes()), func(node uint32) bool {
		return !slices.Contains(nodes, kv.NodeID(node))
	})
}
