package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// anyShard routes a request that has no key, or spans all shards.
const anyShard = -1

// routingTable is an immutable view of the usable nodes.
type routingTable struct {
	primary, standby siteRoutes
	// lastContact is primary, or else standby, of the newest table that had a node with an epoch.
	lastContact siteRoutes
	// servingTimeline is that of primary, or zero if its nodes refuse reads.
	servingTimeline uint64
	// members has the nodes of both sites, as the last serving primary has listed them.
	members []*pb.NodeAddress
	// attachmentCounts has the highest nonzero count that a standby has reported on each timeline.
	attachmentCounts map[uint64]uint64
	shardCount       int
	// allFailed means that every known node has failed and none has recovered.
	allFailed bool
	// isDiscovered is false, and both sites have no routes, until the pool's discovery has finished.
	isDiscovered bool
	// discoveryTime is when that happened.
	discoveryTime time.Time
	// replaced is closed when a newer table is published.
	replaced chan struct{}
}

// siteRoutes holds the connected nodes that have one role in one timeline.
type siteRoutes struct {
	timeline    uint64
	connections []*connection
	// leaders has one element per shard, nil if the leader is unknown or not connected.
	leaders []*connection
	// replicas lists, for each shard, the nodes that can confirm a direct read.
	replicas [][]*connection
}

func buildRoutingTable(nodes []*node, superseded map[uint64]bool, previous *routingTable) *routingTable {
	table := &routingTable{shardCount: previous.shardCount, allFailed: true, replaced: make(chan struct{})}
	var primaries, standbys []*node
	for _, n := range nodes {
		table.allFailed = table.allFailed && n.failure != nil
		table.shardCount = max(table.shardCount, len(n.topology.GetShardLeaders()))
		if timeline := getTimeline(n.topology); timeline == 0 || superseded[timeline] {
			continue
		}
		switch n.topology.Role {
		case pb.SiteRole_PRIMARY:
			primaries = append(primaries, n)
		case pb.SiteRole_STANDBY:
			standbys = append(standbys, n)
		default:
		}
	}
	// The history of a replaced primary, or of a removed node that was initialized again, can be as long as the primary's.
	isServing := slices.ContainsFunc(primaries, func(n *node) bool { return !n.topology.AwaitsStandby })
	if isServing {
		primaries = slices.DeleteFunc(primaries, func(n *node) bool { return n.topology.AwaitsStandby })
	}
	table.primary = buildSiteRoutes(primaries, table.shardCount, previous.primary.timeline)
	if table.members = previous.members; isServing {
		table.servingTimeline, table.members = table.primary.timeline, listMembers(primaries, table.primary.timeline)
	}
	table.attachmentCounts = mergeAttachmentCounts(previous.attachmentCounts, standbys)
	standbys = slices.DeleteFunc(standbys, func(n *node) bool {
		return isReplacedNode(n.topology, table.members) || n.topology.AttachmentCount < table.attachmentCounts[getTimeline(n.topology)]
	})
	table.standby = buildSiteRoutes(standbys, table.shardCount, table.primary.timeline)
	switch {
	case table.primary.findEpoch(false) != 0:
		table.lastContact = table.primary
	case table.standby.findEpoch(false) != 0:
		table.lastContact = table.standby
	default:
		table.lastContact = previous.lastContact
	}
	return table
}

// mergeAttachmentCounts returns counts raised to those of standbys. It does not modify counts.
func mergeAttachmentCounts(counts map[uint64]uint64, standbys []*node) map[uint64]uint64 {
	for _, n := range standbys {
		if timeline := getTimeline(n.topology); n.topology.AttachmentCount > counts[timeline] {
			raised := make(map[uint64]uint64, len(counts)+1)
			maps.Copy(raised, counts)
			raised[timeline], counts = n.topology.AttachmentCount, raised
		}
	}
	return counts
}

// listMembers returns the members that any of nodes on timeline lists. Equal lists are usually shared.
func listMembers(nodes []*node, timeline uint64) (members []*pb.NodeAddress) {
	var previous []*pb.NodeAddress
	for _, n := range nodes {
		if getTimeline(n.topology) == timeline && !hasSameMembers(n.topology.Nodes, previous) {
			members, previous = append(members, n.topology.Nodes...), n.topology.Nodes
		}
	}
	return members
}

// isReplacedNode reports whether members, unless it is empty, lacks the node that has sent topology.
// A standby that `standby attach` has replaced does not learn of that while it cannot reach the primary.
func isReplacedNode(topology *pb.GetTopologyResponse, members []*pb.NodeAddress) bool {
	index := slices.IndexFunc(topology.Nodes, func(member *pb.NodeAddress) bool { return member.Id == topology.NodeId })
	return index >= 0 && len(members) > 0 && !slices.ContainsFunc(members, func(member *pb.NodeAddress) bool {
		return member.Id == topology.NodeId && member.ClientAddress == topology.Nodes[index].ClientAddress
	})
}

func getTimeline(topology *pb.GetTopologyResponse) uint64 {
	if timelines := topology.GetTimelines(); len(timelines) > 0 {
		return timelines[len(timelines)-1]
	}
	return 0
}

// selectTimeline chooses among timelines of which none descends from another:
// the one with the longest history, and among those the preferred one.
func selectTimeline(nodes []*node, preferred uint64) uint64 {
	var selected *pb.GetTopologyResponse
	for _, n := range nodes {
		difference := len(n.topology.Timelines) - len(selected.GetTimelines())
		if difference > 0 || (difference == 0 && getTimeline(n.topology) == preferred) {
			selected = n.topology
		}
	}
	return getTimeline(selected)
}

func buildSiteRoutes(nodes []*node, shardCount int, preferredTimeline uint64) siteRoutes {
	site := siteRoutes{
		timeline: selectTimeline(nodes, preferredTimeline), leaders: make([]*connection, shardCount), replicas: make([][]*connection, shardCount),
	}
	// A node that is cut off from its peers may still claim its shards, so the
	// claim that the most nodes confirm wins.
	claimantIDs := make([]uint32, shardCount)
	for _, n := range nodes {
		if getTimeline(n.topology) != site.timeline {
			continue
		}
		site.connections = append(site.connections, n.conn)
		for _, shard := range n.topology.ReplicaShards {
			if int(shard) < shardCount {
				site.replicas[shard] = append(site.replicas[shard], n.conn)
			}
		}
		for shard, leaderID := range n.topology.ShardLeaders {
			if leaderID != n.topology.NodeId {
				continue
			}
			if contenderID := claimantIDs[shard]; contenderID == 0 || countConfirmations(nodes, shard, leaderID) > countConfirmations(nodes, shard, contenderID) {
				site.leaders[shard], claimantIDs[shard] = n.conn, leaderID
			}
		}
	}
	return site
}

func countConfirmations(nodes []*node, shard int, leaderID uint32) int {
	count := 0
	for _, n := range nodes {
		if leaders := n.topology.ShardLeaders; shard < len(leaders) && leaders[shard] == leaderID {
			count++
		}
	}
	return count
}

// findEpoch returns the highest of the last or, with isFirst, the first epochs that the site's nodes have reported, or zero.
func (site *siteRoutes) findEpoch(isFirst bool) (epoch uint64) {
	for _, conn := range site.connections {
		if isFirst {
			epoch = max(epoch, conn.firstEpoch.Load())
		} else {
			epoch = max(epoch, conn.lastEpoch.Load())
		}
	}
	return epoch
}

// selectConnection returns the leader of shard or, if that is unknown, avoided
// or excluded, the best other node. It returns nil if there is no node.
func (site *siteRoutes) selectConnection(shard int, excluded *connection) *connection {
	count := len(site.connections)
	if count == 0 {
		return nil
	}
	if shard >= 0 && shard < len(site.leaders) {
		if leader := site.leaders[shard]; leader != nil && leader != excluded && !leader.isAvoided() {
			return leader
		}
	}
	var fallback *connection
	offset := rand.IntN(count)
	for index := range count {
		conn := site.connections[(offset+index)%count]
		if conn != excluded && !conn.isAvoided() {
			return conn
		}
		if fallback == nil || fallback == excluded {
			fallback = conn
		}
	}
	return fallback
}

// destination describes where a request may go.
type destination struct {
	standby bool
	// shard names the shard whose leader is preferred, or is anyShard.
	shard int
	// excluded is the connection on which the previous attempt failed.
	excluded *connection
}

// route is a connection and the timeline that its node last reported.
type route struct {
	conn     *connection
	timeline uint64
	site     *siteRoutes
}

func (table *routingTable) findRoute(target destination) route {
	site := &table.primary
	if target.standby {
		site = &table.standby
	}
	return route{conn: site.selectConnection(target.shard, target.excluded), timeline: site.timeline, site: site}
}

// selectRoute returns a route to target. If no node has the role, it waits up
// to timing.ClientRouteTimeout for one, so that a promotion is followed without a backoff.
func (p *pool) selectRoute(ctx context.Context, target destination) (route, *Error) {
	if selected := p.routes.Load().findRoute(target); selected.conn != nil {
		return selected, nil
	}
	p.routeWaiterCount.Add(1)
	defer p.routeWaiterCount.Add(-1)
	for deadline := time.Now().Add(timing.ClientRouteTimeout); ; {
		table := p.routes.Load()
		switch selected := table.findRoute(target); {
		case selected.conn != nil:
			return selected, nil
		case p.ctx.Err() != nil:
			return route{}, newClientClosedError()
		case ctx.Err() == nil && time.Now().Before(deadline):
			p.routeWaiters.wait(ctx, table, deadline)
		case target.standby:
			return route{}, p.describeNodes("no standby node of the current timeline is reachable")
		default:
			return route{}, p.describeNodes("no primary node of the current timeline is reachable")
		}
	}
}

// exclude makes the next attempt prefer another node if conn could not serve this one.
func (target *destination) exclude(conn *connection, failure *Error) {
	target.excluded = nil
	if failure.is(ErrUnavailable) || failure.is(ErrStandbyBehind) {
		target.excluded = conn
	}
}
