package placement

import (
	"math"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// replicaMover evens out the replica counts of a balancer. It runs on the sequencer's loop, so a move examines only the busiest nodes.
type replicaMover struct {
	*balancer
	current []*wire.Placement
	// hosted lists the replicas of each node. It is indexed by node ID, as is isPeer.
	hosted [][]hostedReplica
	// copyCounts is the number of each shard's replicas that are not in current.
	copyCounts []int
	// isPeer says which nodes share a shard with the target of the move.
	isPeer []bool
}

type hostedReplica struct {
	shard     int
	isCurrent bool
}

// replicaMove is a candidate. The lowest cost wins, and then the first position in balancer.shards.
type replicaMove struct {
	cost, shard, index int
}

func (move replicaMove) isBetterThan(other replicaMove) bool {
	return move.cost < other.cost || move.cost == other.cost && (move.shard < other.shard || move.shard == other.shard && move.index < other.index)
}

func (b *balancer) balanceReplicas(current []*wire.Placement) {
	idCount := len(b.replicaCounts)
	m := replicaMover{balancer: b, current: current, hosted: make([][]hostedReplica, idCount), copyCounts: make([]int, len(b.shards)), isPeer: make([]bool, idCount)}
	for shard, replicas := range b.shards {
		for _, node := range replicas {
			m.addReplica(shard, node)
		}
	}
	for targets := b.nodes; len(targets) > 0; {
		if idlest := slices.MinFunc(targets, b.compareLoad); !m.moveReplica(idlest) {
			targets = remove(targets, idlest)
		}
	}
}

// addReplica records a replica that is already in balancer.shards.
func (m *replicaMover) addReplica(shard int, node uint32) {
	m.hosted[node] = append(m.hosted[node], hostedReplica{shard, slices.Contains(m.current[shard].Nodes, node)})
	m.copyCounts[shard] = countMissing(m.shards[shard], m.current[shard].Nodes)
}

// moveReplica moves one replica to idlest from the busiest node that can give it one, unless they are balanced.
func (m *replicaMover) moveReplica(idlest uint32) bool {
	clear(m.isPeer)
	for _, replica := range m.hosted[idlest] {
		for _, peer := range m.shards[replica.shard] {
			m.isPeer[peer] = true
		}
	}
	for count := slices.Max(m.replicaCounts); count >= m.replicaCounts[idlest]+2; count-- {
		best := replicaMove{cost: math.MaxInt}
		for _, node := range m.nodes {
			if m.replicaCounts[node] == count {
				best = m.findBetterMove(best, node, idlest)
			}
		}
		if best.cost < math.MaxInt {
			source := m.shards[best.shard][best.index]
			m.hosted[source] = slices.DeleteFunc(m.hosted[source], func(replica hostedReplica) bool { return replica.shard == best.shard })
			m.shards[best.shard][best.index] = idlest
			m.replicaCounts[source]--
			m.replicaCounts[idlest]++
			m.addReplica(best.shard, idlest)
			return true
		}
	}
	return false
}

// findBetterMove returns best, or a better move from source to target. It prefers a replica that is not in current,
// which costs no extra copy, then a shard that has not changed yet, and then one that gives target the fewest new peers.
func (m *replicaMover) findBetterMove(best replicaMove, source, target uint32) replicaMove {
	for _, replica := range m.hosted[source] {
		replicas, move := m.shards[replica.shard], replicaMove{shard: replica.shard}
		if replica.isCurrent {
			// The number of new peers is below len(replicas), so it only breaks ties.
			move.cost = (1 + m.copyCounts[replica.shard]) * len(replicas)
		}
		if !move.isBetterThan(best) {
			continue
		}
		for index, node := range replicas {
			if node == source {
				move.index = index
			} else if !m.isPeer[node] {
				move.cost++
			}
		}
		if move.isBetterThan(best) && m.rule.allows(replicas, target, source) {
			best = move
		}
	}
	return best
}
