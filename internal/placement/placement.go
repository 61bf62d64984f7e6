// Package placement decides which nodes host the replicas of each Raft group.
//
// Its functions are deterministic and do not modify their arguments. A placement
// lists distinct nodes in election order, so its first node normally leads and
// its second node takes over.
package placement

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// controlReplicaCount is the size of a control group in a site with enough nodes.
	controlReplicaCount = 3
	// replicationPeerCount is the number of nodes on which a leader's followers are. Fewer
	// peers mean fewer packets, and more peers a thinner spread of a failed node's load.
	replicationPeerCount = 6
)

// PlaceShards returns the initial placement of every shard. Leaders go round-robin,
// and each round puts the followers on other neighbors in the ring of nodes, so
// that the leaderships of a failed node spread over all its neighbors.
func PlaceShards(shardCount int, nodes []kv.NodeID, replicaCount int) []*wire.Placement {
	shards := make([]*wire.Placement, shardCount)
	peerCount := min(max(replicationPeerCount, replicaCount-1), len(nodes)-1)
	for shard := range shards {
		leader, round := shard%len(nodes), shard/len(nodes)
		replicas := []uint32{uint32(nodes[leader])}
		for follower := range replicaCount - 1 {
			offset := 1 + (round+follower)%peerCount
			if offset > peerCount/2 {
				// The second half of the neighbors precedes the leader.
				offset += len(nodes) - 1 - peerCount
			}
			replicas = append(replicas, uint32(nodes[(leader+offset)%len(nodes)]))
		}
		shards[shard] = &wire.Placement{Nodes: replicas}
	}
	return shards
}

// PlaceControlGroup returns a placement on nodes that keeps as much of current,
// which may be nil, as possible.
func PlaceControlGroup(current *wire.Placement, nodes []kv.NodeID) *wire.Placement {
	replicas := keepNodes(current, nodes)
	for _, node := range nodes {
		if len(replicas) < controlReplicaCount && !slices.Contains(replicas, uint32(node)) {
			replicas = append(replicas, uint32(node))
		}
	}
	return &wire.Placement{Nodes: replicas}
}

// keepNodes returns the replicas of current that are on nodes, in a new slice.
func keepNodes(current *wire.Placement, nodes []kv.NodeID) []uint32 {
	return slices.DeleteFunc(slices.Clone(current.GetNodes()), func(node uint32) bool {
		return !slices.Contains(nodes, kv.NodeID(node))
	})
}
