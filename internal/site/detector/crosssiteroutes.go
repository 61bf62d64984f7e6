package detector

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Draining helps only if some voter of each shard reaches the whole standby. So a primary's node also routes its messages
// for a standby node that it does not reach through a peer that does. A forwarded wire.LinkProbe sets up the reverse route.
// A standby's node that reaches no node of the primary does the same in the other direction.

// crossSiteRoute leads to a node of the other site through a node of either site. Times are on the detector's clock.
type crossSiteRoute struct {
	intermediate kv.NodeID
	// The route is used from startTime until endTime.
	startTime, endTime time.Duration
}

// updateCrossSiteRoutes runs once per heartbeat interval. A route waits for timing.OtherSiteTimeout,
// because the nodes of a site do not notice a starting standby node at the same moment.
func (d *Detector) updateCrossSiteRoutes() {
	ownNodes := d.otherSite.reachableNodes
	maps.DeleteFunc(d.crossSiteRoutes, func(node kv.NodeID, route crossSiteRoute) bool {
		return d.clock >= route.endTime || slices.Contains(ownNodes, uint32(node))
	})
	for p := range d.listHeardPeers {
		if !d.isAtVersion5 || d.needsIntermediate(p) || slices.Equal(p.last.ReachableStandbyNodes, ownNodes) {
			continue
		}
		for _, node := range p.last.ReachableStandbyNodes {
			route, exists := d.crossSiteRoutes[kv.NodeID(node)]
			if !exists {
				route = crossSiteRoute{intermediate: p.node, startTime: d.clock + timing.OtherSiteTimeout}
			} else if !d.IsPeer(route.intermediate) {
				route.intermediate = p.node
			}
			// Another peer takes over only after the intermediate has failed to renew the route, because a change reorders messages.
			isRenewalOverdue := route.endTime-d.clock <= timing.OtherSiteTimeout-timing.NodeSilenceTimeout
			if !slices.Contains(ownNodes, node) && (route.intermediate == p.node || isRenewalOverdue) {
				route.intermediate, route.endTime = p.node, d.clock+timing.OtherSiteTimeout
				d.crossSiteRoutes[kv.NodeID(node)] = route
			}
		}
	}
}

// RenewRouteToPrimary routes the messages for node through the first peer that has better contact with the other site, if one has.
func (d *Detector) RenewRouteToPrimary(node kv.NodeID) {
	index := slices.IndexFunc(d.peers, func(p *peer) bool { return d.hasBetterContact(p) && !d.needsIntermediate(p) })
	if index >= 0 && d.isAtVersion5 {
		d.crossSiteRoutes[node] = crossSiteRoute{intermediate: d.peers[index].node, endTime: d.clock + timing.OtherSiteTimeout}
	}
}

// listForwardedStandbyNodes iterates over the destinations whose route this node has selected and uses, in ascending order.
func (d *Detector) listForwardedStandbyNodes(yield func(uint32) bool) {
	for _, node := range slices.Sorted(maps.Keys(d.crossSiteRoutes)) {
		if d.IsPeer(d.routes[node]) && !yield(uint32(node)) {
			return
		}
	}
}

// ForwardLinkProbe returns the probe that gives node, a member of the other site, the reverse of its route. forwarded is nil if it has none.
func (d *Detector) ForwardLinkProbe(node kv.NodeID) (intermediate kv.NodeID, forwarded *wire.Forwarded) {
	if intermediate = d.routes[node]; !d.IsPeer(intermediate) {
		return 0, nil
	}
	return intermediate, wire.NewForwarded(d.self, node, &wire.LinkProbe{Intermediate: uint32(intermediate)})
}

// RecordReverseRoute notes that origin reaches this node through intermediate. Both must be members of the other site.
func (d *Detector) RecordReverseRoute(origin, intermediate kv.NodeID) {
	d.crossSiteRoutes[origin] = crossSiteRoute{intermediate: intermediate, endTime: d.clock + timing.OtherSiteTimeout}
}

// HasPathToStandbyNode reports whether node replies directly, or this node has selected a route to it. Either outranks
// a route that node has selected, which would keep it from learning that it has contact.
func (d *Detector) HasPathToStandbyNode(node kv.NodeID) bool {
	return slices.Contains(d.otherSite.reachableNodes, uint32(node)) || d.IsPeer(d.crossSiteRoutes[node].intermediate)
}
