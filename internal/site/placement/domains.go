package placement

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Domains maps nodes to their failure domains. A node that it omits is a domain by itself.
type Domains map[kv.NodeID]string

// domainRule limits a group's replicas in each failure domain to the lowest number that the nodes permit.
type domainRule struct {
	// domainOf is indexed by node ID. A domain is numbered by the ID of its first node.
	domainOf     []kv.NodeID
	maxPerDomain int
}

func newDomainRule(nodes []kv.NodeID, domains Domains, replicaCount int) domainRule {
	rule := domainRule{domainOf: make([]kv.NodeID, int(slices.Max(nodes))+1)}
	firstNodes := map[string]kv.NodeID{}
	for _, node := range nodes {
		if name := domains[node]; name != "" && firstNodes[name] == 0 {
			firstNodes[name] = node
		}
		rule.domainOf[node] = cmp.Or(firstNodes[domains[node]], node)
	}
	// The interleaved order takes a node from every domain before it takes a second one.
	ordered, ranks := rule.interleave(nodes)
	rule.maxPerDomain = ranks[ordered[min(replicaCount, len(nodes))-1]] + 1
	return rule
}

// interleave orders nodes by their ranks, which count the earlier nodes of the same domain.
func (rule domainRule) interleave(nodes []kv.NodeID) (ordered []kv.NodeID, ranks map[kv.NodeID]int) {
	ranks, sizes := map[kv.NodeID]int{}, map[kv.NodeID]int{}
	for _, node := range nodes {
		ranks[node] = sizes[rule.domainOf[node]]
		sizes[rule.domainOf[node]]++
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(left, right kv.NodeID) int { return ranks[left] - ranks[right] }), ranks
}

// allows reports whether node may join replicas in place of replaced, which may be zero.
func (rule domainRule) allows(replicas []uint32, node, replaced uint32) bool {
	count := 0
	for _, other := range replicas {
		if other != replaced && rule.domainOf[other] == rule.domainOf[node] {
			count++
		}
	}
	return count < rule.maxPerDomain && !slices.Contains(replicas, node)
}

// selectAllowed returns up to count of candidates, in order, that may form a group.
func (rule domainRule) selectAllowed(candidates []uint32, count int) (replicas []uint32) {
	for _, node := range candidates {
		if len(replicas) < count && rule.allows(replicas, node, 0) {
			replicas = append(replicas, node)
		}
	}
	return replicas
}

// IsSpread reports whether groups, which have equal sizes, are on nodes and have no more replicas in one failure domain than they must.
func IsSpread(groups []*wire.Placement, nodes []kv.NodeID, domains Domains) bool {
	rule := newDomainRule(nodes, domains, len(groups[0].Nodes))
	return !slices.ContainsFunc(groups, func(group *wire.Placement) bool {
		return len(rule.selectAllowed(keepNodes(group, nodes), len(nodes))) < len(group.Nodes)
	})
}

func toWireIDs(nodes []kv.NodeID) []uint32 {
	ids := make([]uint32, len(nodes))
	for index, node := range nodes {
		ids[index] = uint32(node)
	}
	return ids
}
