package placement

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Merge returns the ascending union of lists.
func Merge(lists ...[]uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// ListMemberIDs returns the IDs of members, in their order.
func ListMemberIDs(members []*wire.Member) []uint32 {
	ids := make([]uint32, len(members))
	for index, member := range members {
		ids[index] = member.Id
	}
	return ids
}

// ToNodeIDs converts the node IDs of a message.
func ToNodeIDs(nodes []uint32) []kv.NodeID {
	ids := make([]kv.NodeID, len(nodes))
	for index, node := range nodes {
		ids[index] = kv.NodeID(node)
	}
	return ids
}

// IsMajority reports whether matches holds for most nodes in any set of voters that shard may have.
func IsMajority(shard *wire.Placement, matches func(kv.NodeID) bool) bool {
	return slices.ContainsFunc(shard.ListPossibleVoters(), func(voters []uint32) bool { return CountMatchingNodes(voters, matches) > len(voters)/2 })
}

// CountMatchingNodes returns the number of nodes for which matches holds.
func CountMatchingNodes(nodes []uint32, matches func(kv.NodeID) bool) (count int) {
	for _, node := range nodes {
		if matches(kv.NodeID(node)) {
			count++
		}
	}
	return count
}

// GetFailureDomains returns nil unless every node has a domain, so that a rolling restart that adds them causes one move.
func GetFailureDomains(state *wire.SiteState) Domains {
	domains := Domains{}
	for _, member := range state.ListMembers(true) {
		if member.FailureDomain == "" {
			return nil
		}
		domains[kv.NodeID(member.Id)] = member.FailureDomain
	}
	return domains
}
