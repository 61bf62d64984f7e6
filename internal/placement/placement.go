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

// controlReplicaCount is the size of a control group in a site with enough nodes.
const controlReplicaCount = 3

// PlaceShards returns the initial placement of every shard. Leaders go round-robin,
// and each round uses another offset for the followers, so that the leaderships
// of a failed node spread over all other nodes.
func PlaceShards(shardCount int, nodes []kv.NodeID, replicaCount int) []*wire.Placement {
	shards := make([]*wire.Placement, shardCount)
	for shard := range shards {
		leader, round := shard%len(nodes), shard/len(nodes)
		replicas := []uint32{uint32(nodes[leader])}
		for follower := range replicaCount - 1 {
			offset := 1 + (round+follower)%(len(nodes)-1)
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
