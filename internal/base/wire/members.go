package wire

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// CloneSuccessor returns a deep copy of state with the next version.
func (state *SiteState) CloneSuccessor() *SiteState {
	next := state.CloneVT()
	next.Version++
	return next
}

// ListMembers returns the members of the state's own site if local is true, and otherwise those of the other site.
func (state *SiteState) ListMembers(local bool) []*Member {
	return slices.DeleteFunc(slices.Clone(state.GetMembers()), func(member *Member) bool { return (member.Site == state.Site) != local })
}

// FindMember returns the member of either site with the given ID, or nil.
func (state *SiteState) FindMember(id uint32) *Member {
	if index := slices.IndexFunc(state.Members, func(member *Member) bool { return member.Id == id }); index >= 0 {
		return state.Members[index]
	}
	return nil
}

// GetEffectiveReplicaCount returns ReplicaCount, except that a higher count takes effect only when its membership change has finished.
func (state *SiteState) GetEffectiveReplicaCount() uint32 {
	if target := state.MembershipTarget; target != nil {
		return target.EffectiveReplicaCount
	}
	return state.ReplicaCount
}

// FormatFewerReplicasCommand returns the command that ends the wait of site for replicas after its promotion.
func FormatFewerReplicasCommand(site string) string {
	return "plimsoll promote --force --allow-fewer-replicas --site " + site
}

// NewMembers validates an operator's description of at least one node.
func NewMembers(nodes []*pb.NodeDescription) ([]*Member, error) {
	if len(nodes) == 0 {
		return nil, errors.New("the request names no node")
	}
	var members []*Member
	for _, node := range nodes {
		if node.Id == 0 || node.Id > uint32(kv.MaxNodeID) || node.Site == "" {
			return nil, fmt.Errorf("node %d of site %q: the ID must be from 1 to %d, and the site must have a name", node.Id, node.Site, kv.MaxNodeID)
		}
		if slices.ContainsFunc(members, func(member *Member) bool { return member.Id == node.Id }) {
			return nil, fmt.Errorf("node %d is named twice", node.Id)
		}
		for _, address := range []string{node.PeerAddress, node.CrossSitePeerAddress, node.ClientAddress} {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return nil, fmt.Errorf("node %d: %w", node.Id, err)
			}
		}
		members = append(members, &Member{
			Id: node.Id, Site: node.Site, FailureDomain: node.FailureDomain,
			PeerAddress: node.PeerAddress, RemotePeerAddress: node.CrossSitePeerAddress, ClientAddress: node.ClientAddress,
		})
	}
	return members, nil
}

// IsDestroyed reports whether a running rejoin has given up shard. state may be nil.
func (state *SiteState) IsDestroyed(shard kv.ShardID) bool {
	_, found := slices.BinarySearch(state.GetDestroyedShards(), uint32(shard))
	return found
}

// GetEnforcedLagLimit returns the lag limit of a node whose configuration file has configured. state may be nil.
func (state *SiteState) GetEnforcedLagLimit(configured time.Duration) time.Duration {
	if limit := state.GetLagLimit(); limit != nil {
		return min(configured, time.Duration(limit.EnforcedMs)*time.Millisecond)
	}
	return configured
}

// IsReplaced reports whether node has been removed from the other site, or belongs to one that `standby attach` has replaced.
func (state *SiteState) IsReplaced(node kv.NodeID) bool {
	id, attachment := uint32(node), state.Attachment
	return (slices.Contains(attachment.GetReplacedNodes(), id) || slices.Contains(attachment.GetRemovedNodes(), id)) && state.FindMember(id) == nil
}

// IsRemoved reports whether node has been removed from the state's own site. state may be nil.
func (state *SiteState) IsRemoved(node kv.NodeID) bool {
	return slices.Contains(state.GetRemovedNodes(), uint32(node)) && state.FindMember(uint32(node)) == nil
}

// ListPossibleHosts returns the nodes that may have a replica of the group. It may repeat a node.
func (group *Placement) ListPossibleHosts() []uint32 {
	return slices.Concat(group.Nodes, group.PreviousVoters)
}

// ListPossibleVoters returns the sets of voters that the group may have. A move adds its voter before it removes one.
func (group *Placement) ListPossibleVoters() [][]uint32 {
	if len(group.PreviousVoters) == 0 {
		return [][]uint32{group.Nodes}
	}
	return [][]uint32{group.PreviousVoters, slices.Compact(slices.Sorted(slices.Values(group.ListPossibleHosts()))), group.Nodes}
}
