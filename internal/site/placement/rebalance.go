package placement

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// balancer holds a placement while Rebalance improves it.
type balancer struct {
	nodes  []uint32
	shards [][]uint32
	// replicaCounts counts the replicas in shards. It is indexed by node ID, since
	// Rebalance runs on the sequencer's loop and a map is several times slower.
	replicaCounts []int
	rule          domainRule
}

// Rebalance returns a placement with replicaCount replicas per shard on nodes,
// spread over domains. As far as that permits, the nodes' replica counts differ by at most
// one. It moves a replica of current only if its node is gone, or if that node or its
// domain has too many. replicaCount must not exceed len(nodes).
func Rebalance(current []*wire.Placement, nodes []kv.NodeID, domains Domains, replicaCount int) []*wire.Placement {
	b := &balancer{nodes: toWireIDs(nodes), replicaCounts: make([]int, int(slices.Max(nodes))+1), rule: newDomainRule(nodes, domains, replicaCount)}
	for _, placement := range current {
		replicas := b.rule.selectAllowed(keepNodes(placement, nodes), len(nodes))
		for _, node := range replicas {
			b.replicaCounts[node]++
		}
		b.shards = append(b.shards, replicas)
	}
	for shard := range b.shards {
		b.resizeShard(shard, replicaCount)
	}
	b.balanceReplicas(current)
	b.balanceLeaders()
	b.spreadSuccessors()
	result := make([]*wire.Placement, len(b.shards))
	for shard, replicas := range b.shards {
		result[shard] = &wire.Placement{Nodes: replicas}
	}
	return result
}

func (b *balancer) compareLoad(left, right uint32) int {
	return cmp.Compare(b.replicaCounts[left], b.replicaCounts[right])
}

func (b *balancer) resizeShard(shard, replicaCount int) {
	for len(b.shards[shard]) > replicaCount {
		busiest := slices.MaxFunc(b.shards[shard][1:], b.compareLoad)
		b.shards[shard] = remove(b.shards[shard], busiest)
		b.replicaCounts[busiest]--
	}
	for len(b.shards[shard]) < replicaCount {
		allowed := slices.DeleteFunc(slices.Clone(b.nodes), func(node uint32) bool { return !b.rule.allows(b.shards[shard], node, 0) })
		idlest := slices.MinFunc(allowed, b.compareLoad)
		b.shards[shard] = append(b.shards[shard], idlest)
		b.replicaCounts[idlest]++
	}
}

// balanceLeaders reorders replicas until no chain of followers connects a node to
// one that leads two shards fewer. With few peers per node, single moves do not suffice.
func (b *balancer) balanceLeaders() {
	ledShards := make([][]int, len(b.replicaCounts))
	for shard, replicas := range b.shards {
		ledShards[replicas[0]] = append(ledShards[replicas[0]], shard)
	}
	for isImproved := true; isImproved; {
		isImproved = false
		for _, node := range b.nodes {
			isImproved = b.shiftLeadership(node, ledShards) || isImproved
		}
	}
}

// shiftLeadership searches breadth-first for a node that leads two shards fewer
// than source, and passes one leadership along each step of the path to it.
func (b *balancer) shiftLeadership(source uint32, ledShards [][]int) bool {
	if !slices.ContainsFunc(b.nodes, func(node uint32) bool { return len(ledShards[source])-len(ledShards[node]) > 1 }) {
		return false
	}
	// reachedBy has, by node ID, the shard that the node would take over.
	reachedBy, isReached := make([]int, len(ledShards)), make([]bool, len(ledShards))
	isReached[source] = true
	for queue := []uint32{source}; len(queue) > 0; queue = queue[1:] {
		node := queue[0]
		if len(ledShards[source])-len(ledShards[node]) > 1 {
			for node != source {
				node = b.makeLeader(reachedBy[node], node, ledShards)
			}
			return true
		}
		for _, shard := range ledShards[node] {
			for _, follower := range b.shards[shard][1:] {
				if !isReached[follower] {
					reachedBy[follower], isReached[follower], queue = shard, true, append(queue, follower)
				}
			}
		}
	}
	return false
}

// makeLeader makes node, a follower of shard, its leader, and returns the previous one.
func (b *balancer) makeLeader(shard int, node uint32, ledShards [][]int) uint32 {
	replicas, previous := b.shards[shard], b.shards[shard][0]
	replicas[slices.Index(replicas, node)], replicas[0] = previous, node
	ledShards[previous] = slices.DeleteFunc(ledShards[previous], func(led int) bool { return led == shard })
	ledShards[node] = append(ledShards[node], shard)
	return previous
}

// spreadSuccessors orders the followers so that a leader's shards have different successors.
func (b *balancer) spreadSuccessors() {
	pairCounts := map[[2]uint32]int{}
	for _, replicas := range b.shards {
		if leader, followers := replicas[0], replicas[1:]; len(followers) > 0 {
			slices.SortStableFunc(followers, func(left, right uint32) int {
				return cmp.Compare(pairCounts[[2]uint32{leader, left}], pairCounts[[2]uint32{leader, right}])
			})
			pairCounts[[2]uint32{leader, followers[0]}]++
		}
	}
}

// StepToward returns current with one replica added, removed or replaced to get
// closer to target. It removes the first surplus replica for which isExpendable
// is true, if there is one. The last step also adopts target's order.
func StepToward(current, target *wire.Placement, isExpendable func(node uint32) bool) *wire.Placement {
	missing, surplus := Subtract(target.Nodes, current.Nodes), Subtract(current.Nodes, target.Nodes)
	if len(missing) <= 1 && len(surplus) <= 1 {
		return target
	}
	replicas := slices.Clone(current.Nodes)
	if len(surplus) > 0 {
		replicas = remove(replicas, surplus[max(slices.IndexFunc(surplus, isExpendable), 0)])
	}
	if len(missing) > 0 {
		replicas = append(replicas, missing[0])
	}
	return &wire.Placement{Nodes: replicas}
}

// CountCopies returns the number of replicas that are in target and not in current.
func CountCopies(current, target []*wire.Placement) int {
	count := 0
	for shard := range target {
		count += countMissing(target[shard].Nodes, current[shard].Nodes)
	}
	return count
}

// countMissing returns the number of nodes that are not in present.
func countMissing(nodes, present []uint32) int {
	count := 0
	for _, node := range nodes {
		if !slices.Contains(present, node) {
			count++
		}
	}
	return count
}

func remove(nodes []uint32, node uint32) []uint32 { return Subtract(nodes, []uint32{node}) }

// Subtract returns the nodes that are not in excluded, in a new slice.
func Subtract(nodes, excluded []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodes), func(node uint32) bool { return slices.Contains(excluded, node) })
}
