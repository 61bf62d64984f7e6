package detector

import (
	"maps"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A transaction needs the leaders of all its shards, and the watermark a report from each, so a connected majority
// in every group is not enough. When either end suspects a link, both send a copy of each heartbeat through a node that
// reaches both. Once those copies have arrived in both directions, the peer stays alive, and all other messages take the route.
// The direct heartbeats continue, and end the route when they arrive again. See journal/forwarding.md.

// isLinkSuspected reports whether the direct link to p has failed or is about to.
func (d *Detector) isLinkSuspected(p *peer) bool {
	return p.direct.aliveUntil-d.clock <= timing.RouteSetupTime || d.isLinkStalled(p)
}

// suspectsLinkTo reports whether the last heartbeat of p lists node in SuspectedLinks.
func (p *peer) suspectsLinkTo(node kv.NodeID) bool {
	_, isListed := slices.BinarySearch(p.last.GetSuspectedLinks(), uint32(node))
	return isListed
}

func (d *Detector) needsIntermediate(p *peer) bool {
	return d.isLinkSuspected(p) || p.suspectsLinkTo(d.self)
}

func (d *Detector) hasRoute(p *peer) bool { return d.clock < p.forwarded.aliveUntil }

// updateIntermediates runs once per heartbeat interval.
func (d *Detector) updateIntermediates() {
	d.suspectedLinks, d.forwardedPeers = nil, nil
	for _, p := range d.peers {
		if d.isLinkSuspected(p) {
			d.suspectedLinks = append(d.suspectedLinks, uint32(p.node))
		}
	}
	d.hasFaultyInterface = d.hasStalledLinks()
	for _, p := range d.peers {
		if d.updateIntermediate(p); !d.hasRoute(p) {
			p.unroutedAt = d.clock
		} else if d.clock-p.unroutedAt >= timing.RouteReportDelay {
			d.forwardedPeers = append(d.forwardedPeers, uint32(p.node))
		}
	}
}

// updateIntermediate selects none for a node with a faulty interface, whose forwarded data would stall one intermediate's link after another.
func (d *Detector) updateIntermediate(p *peer) {
	previous := p.intermediate
	if d.needsIntermediate(p) && !d.hasFaultyInterface {
		p.intermediate = d.selectIntermediate(p)
	} else {
		p.intermediate = 0
	}
	if p.intermediate == 0 {
		p.forwarded = path{}
	} else if p.intermediate != previous {
		p.nextHeartbeat = 0
	}
}

// selectIntermediate returns a peer whose direct links to this node and to destination work, or zero.
// It prefers one that is not draining, and then the current one, because a change reorders messages.
func (d *Detector) selectIntermediate(destination *peer) (draining kv.NodeID) {
	firstIndex := slices.IndexFunc(d.peers, func(p *peer) bool { return p.node == destination.intermediate })
	if firstIndex < 0 {
		// This spreads the failed links over the intermediates.
		firstIndex = int(d.self) + int(destination.node)
	}
	for offset := range d.peers {
		switch p := d.peers[(firstIndex+offset)%len(d.peers)]; {
		case p.last == nil || d.needsIntermediate(p) || p.suspectsLinkTo(destination.node):
		case !p.last.Draining:
			return p.node
		case draining == 0:
			draining = p.node
		}
	}
	return draining
}

// ForwardHeartbeat returns the copy of heartbeat that reaches node, a peer, through intermediate. forwarded is nil if node needs none.
func (d *Detector) ForwardHeartbeat(node kv.NodeID, heartbeat *wire.Heartbeat) (intermediate kv.NodeID, forwarded *wire.Forwarded) {
	p := d.findPeer(node)
	if p.intermediate == 0 {
		return 0, nil
	}
	heartbeat = heartbeat.CloneVT()
	heartbeat.IsForwarded, heartbeat.HearsReceiver = true, d.clock < p.forwarded.heardUntil
	return p.intermediate, wire.NewForwarded(d.self, node, heartbeat)
}

// UpdateRoutes reports whether the result of GetRoutes has changed.
func (d *Detector) UpdateRoutes() bool {
	previous := d.routes
	d.routes = nil
	addRoute := func(destination, intermediate kv.NodeID) {
		if d.routes == nil {
			d.routes = map[kv.NodeID]kv.NodeID{}
		}
		d.routes[destination] = intermediate
	}
	for _, p := range d.peers {
		if d.hasRoute(p) {
			addRoute(p.node, p.intermediate)
		}
	}
	for node, route := range d.crossSiteRoutes {
		if d.clock >= route.startTime {
			addRoute(node, route.intermediate)
		}
	}
	return !maps.Equal(d.routes, previous)
}

// GetRoutes returns the intermediates that carry this node's messages, by destination. Callers must not modify it.
func (d *Detector) GetRoutes() map[kv.NodeID]kv.NodeID { return d.routes }

// ListForwardedPeers returns the peers that have had a route for timing.RouteReportDelay, and the standby's nodes that have one. Callers must not modify it.
func (d *Detector) ListForwardedPeers() []uint32 { return d.forwardedPeers }
