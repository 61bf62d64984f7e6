package placement

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// ReplaceUnavailable returns target, a placement on nodes, without the replicas that would have to be copied to the unavailable ones.
// voters has each group's present voters, which stay in preference to a new copy. It returns nil if some replica has no other node.
func ReplaceUnavailable(target []*wire.Placement, voters [][]uint32, nodes []kv.NodeID, unavailable []uint32, domains Domains) []*wire.Placement {
	rule, replicaCounts := newDomainRule(nodes, domains, len(target[0].Nodes)), map[uint32]int{}
	for _, group := range target {
		for _, node := range group.Nodes {
			replicaCounts[node]++
		}
	}
	result := make([]*wire.Placement, len(target))
	for index, group := range target {
		replicas := slices.Clone(group.Nodes)
		countCopies := func(node uint32) int { return countMissing([]uint32{node}, voters[index]) }
		for position, replaced := range replicas {
			if !slices.Contains(unavailable, replaced) || slices.Contains(voters[index], replaced) {
				continue
			}
			candidates := slices.DeleteFunc(Subtract(toWireIDs(nodes), unavailable), func(node uint32) bool { return !rule.allows(replicas, node, replaced) })
			if len(candidates) == 0 {
				return nil
			}
			replicas[position] = slices.MinFunc(candidates, func(left, right uint32) int {
				return cmp.Or(countCopies(left)-countCopies(right), replicaCounts[left]-replicaCounts[right])
			})
			replicaCounts[replicas[position]]++
		}
		result[index] = &wire.Placement{Nodes: replicas}
	}
	return result
}
