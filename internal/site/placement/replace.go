package placement

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// ReplaceUnavailable returns target, a placement on nodes, with at most copyLimits new replicas on each node. The others go to nodes that are not dead.
// voters has each group's present voters, which stay in preference to a new copy. It returns nil if some replica has no other node.
func ReplaceUnavailable(target []*wire.Placement, voters [][]uint32, nodes []kv.NodeID, dead []uint32, copyLimits map[uint32]int, domains Domains) []*wire.Placement {
	rule, replicaCounts, copyCounts := newDomainRule(nodes, domains, len(target[0].Nodes)), map[uint32]int{}, CountCopiesByNode(target, voters)
	result := make([]*wire.Placement, len(target))
	for index, group := range target {
		result[index] = &wire.Placement{Nodes: slices.Clone(group.Nodes)}
		for _, node := range group.Nodes {
			replicaCounts[node]++
		}
	}
	live := Subtract(toWireIDs(nodes), dead)
	for index, group := range result {
		replicas := group.Nodes
		countCopies := func(node uint32) int { return countMissing([]uint32{node}, voters[index]) }
		for position, replaced := range replicas {
			if copyCounts[replaced] <= copyLimits[replaced] || countCopies(replaced) == 0 {
				continue
			}
			candidates := slices.DeleteFunc(slices.Clone(live), func(node uint32) bool {
				return !rule.allows(replicas, node, replaced) || countCopies(node) > 0 && copyCounts[node] >= copyLimits[node]
			})
			if len(candidates) == 0 {
				continue
			}
			substitute := slices.MinFunc(candidates, func(left, right uint32) int {
				return cmp.Or(countCopies(left)-countCopies(right), replicaCounts[left]-replicaCounts[right])
			})
			replicas[position] = substitute
			replicaCounts[substitute]++
			copyCounts[substitute] += countCopies(substitute)
			copyCounts[replaced]--
		}
	}
	for node, count := range copyCounts {
		if count > copyLimits[node] {
			return nil
		}
	}
	return result
}

// CountCopiesByNode counts the replicas of target that are not among their group's voters.
func CountCopiesByNode(target []*wire.Placement, voters [][]uint32) map[uint32]int {
	counts := map[uint32]int{}
	for index, group := range target {
		for _, node := range Subtract(group.Nodes, voters[index]) {
			counts[node]++
		}
	}
	return counts
}

// SelectSubstitute returns the candidate for replicas[position] that shares its failure domain with the fewest other replicas, and then has the fewest replicas.
func SelectSubstitute(replicas []uint32, position int, candidates []uint32, domains Domains, replicaCounts map[kv.NodeID]int) uint32 {
	others := remove(replicas, replicas[position])
	countNeighbors := func(candidate uint32) int {
		domain := domains[kv.NodeID(candidate)]
		return CountMatchingNodes(others, func(other kv.NodeID) bool { return domain != "" && domains[other] == domain })
	}
	return slices.MinFunc(candidates, func(left, right uint32) int {
		return cmp.Or(countNeighbors(left)-countNeighbors(right), replicaCounts[kv.NodeID(left)]-replicaCounts[kv.NodeID(right)])
	})
}
