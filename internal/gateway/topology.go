package gateway

import (
	"slices"
	"sync/atomic"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// publishedTopology is what a gateway's loop tells other goroutines of its site.
type publishedTopology struct {
	topology        atomic.Pointer[pb.GetTopologyResponse]
	topologyVersion atomic.Uint64
	publishedEpoch  atomic.Uint64
}

// GetEpoch returns the newest epoch that this node has seen in its timeline, or
// zero. On a standby it is the epoch of the visible cut. Any goroutine may call it.
func (p *publishedTopology) GetEpoch() kv.Epoch { return kv.Epoch(p.publishedEpoch.Load()) }

// GetTopologyVersion returns BatchResponse.topology_version. Any goroutine may call it.
func (p *publishedTopology) GetTopologyVersion() uint64 { return p.topologyVersion.Load() }

// GetTopology answers a GetTopologyRequest. The slices of the result are shared
// and must not be modified. Any goroutine may call it.
func (p *publishedTopology) GetTopology() *pb.GetTopologyResponse {
	epoch := p.GetEpoch()
	topology := p.topology.Load()
	return &pb.GetTopologyResponse{
		DeploymentId:    topology.DeploymentId,
		NodeId:          topology.NodeId,
		Site:            topology.Site,
		Role:            topology.Role,
		Timelines:       topology.Timelines,
		Nodes:           topology.Nodes,
		ShardLeaders:    topology.ShardLeaders,
		Epoch:           uint64(epoch),
		ReplicaShards:   topology.ReplicaShards,
		AwaitsStandby:   topology.AwaitsStandby,
		AttachmentCount: topology.AttachmentCount,
	}
}

func (g *Gateway) publishTopology() {
	topology := &pb.GetTopologyResponse{
		DeploymentId:  g.config.DeploymentID,
		NodeId:        uint32(g.config.NodeID),
		Site:          g.site.GetSite(),
		Role:          g.getRole().ToSiteRole(),
		Timelines:     g.clientTimelines,
		ShardLeaders:  make([]uint32, g.config.ShardCount),
		AwaitsStandby: g.isRefusingPrimary(g.findRefusals()),
	}
	if g.site.IsFirstTimelineUnused() {
		// A client would take a reinitialized site for a superseded one, and not ask it why it serves nothing.
		topology.Timelines = topology.Timelines[1:]
	}
	if topology.Role == pb.SiteRole_STANDBY {
		topology.AttachmentCount = g.site.GetStandbyAttachmentCount()
	}
	if !g.isMember || g.site.IsReplacedStandby() {
		// Clients send requests only to a node that has a role.
		topology.Role = pb.SiteRole_SITE_ROLE_UNSPECIFIED
	}
	for _, member := range g.site.GetMembers() {
		topology.Nodes = append(topology.Nodes, &pb.NodeAddress{Id: member.Id, Site: member.Site, ClientAddress: member.ClientAddress})
	}
	for shard := range g.router.routes {
		if route := &g.router.routes[shard]; route.isActive {
			topology.ShardLeaders[shard] = uint32(route.leader)
		}
		if g.site != nil && slices.Contains(g.router.listReplicas(kv.ShardID(shard)), uint32(g.config.NodeID)) {
			topology.ReplicaShards = append(topology.ReplicaShards, uint32(shard))
		}
	}
	g.topology.Store(topology)
	g.topologyVersion.Add(1)
	g.router.hasChanged = false
}

// isRefusingPrimary reports whether clients should prefer any other primary. Neither of two sibling timelines
// supersedes the other, but a replaced primary loses its lease. It keeps its role, because it serves Resolve and open snapshots.
func (g *Gateway) isRefusingPrimary(refusals Refusals) bool {
	return g.getRole().IsPrimary() && refusals.Read != ""
}
