package adminclient

import (
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// RankStatus orders one site's replies by how current they are likely to be.
func RankStatus(siteStatus *plimsollv1.SiteStatus) int {
	if IsFromNonMember(siteStatus) {
		return -1
	}
	rank := 0
	if siteStatus.GetAvailable() {
		rank += 4
	}
	if leader := siteStatus.GetControlLeader(); leader != 0 {
		rank++
		if leader == siteStatus.GetNodeId() {
			rank++
		}
	}
	return rank
}

// FormatRole returns a role's name as operators see it, such as "primary".
func FormatRole(role plimsollv1.SiteRole) string {
	if role == plimsollv1.SiteRole_SITE_ROLE_UNSPECIFIED {
		return "unknown"
	}
	return strings.ToLower(role.String())
}

// FindLeaderlessShards returns the shards for which a status names no leader.
func FindLeaderlessShards(siteStatus *plimsollv1.SiteStatus) []uint32 {
	return findShards(siteStatus, func(shard *plimsollv1.ShardStatus) bool { return shard.GetLeader() == 0 })
}

// FindDegradedShards returns the shards with fewer current replicas than the site's replica count.
func FindDegradedShards(siteStatus *plimsollv1.SiteStatus) []uint32 {
	return findShards(siteStatus, func(shard *plimsollv1.ShardStatus) bool {
		return len(shard.GetSynchronized()) < int(siteStatus.GetReplicaCount())
	})
}

func findShards(siteStatus *plimsollv1.SiteStatus, matches func(*plimsollv1.ShardStatus) bool) []uint32 {
	var shards []uint32
	for _, shard := range siteStatus.GetShards() {
		if matches(shard) {
			shards = append(shards, shard.GetShard())
		}
	}
	return shards
}

// IsOutsideSite reports whether a status lists the site's members and id is not one of them.
func IsOutsideSite(siteStatus *plimsollv1.SiteStatus, id kv.NodeID) bool {
	hasID := func(node *plimsollv1.NodeStatus) bool { return kv.NodeID(node.GetId()) == id }
	return len(siteStatus.GetNodes()) > 0 && !slices.ContainsFunc(siteStatus.GetNodes(), hasID)
}

// IsFromNonMember reports whether the node that answered has been removed from its site, or not added yet.
func IsFromNonMember(siteStatus *plimsollv1.SiteStatus) bool {
	return IsOutsideSite(siteStatus, kv.NodeID(siteStatus.GetNodeId()))
}

// CheckRemoval returns the error with which a site would refuse to remove nodes for lack of others, or nil.
func CheckRemoval(siteStatus *plimsollv1.SiteStatus, nodes []uint32) error {
	remainingCount := 0
	for _, node := range siteStatus.GetNodes() {
		if !node.Leaving && !slices.Contains(nodes, node.Id) {
			remainingCount++
		}
	}
	return config.CheckNodeCount(siteStatus.GetSite(), remainingCount, int(siteStatus.GetReplicaCount()))
}
