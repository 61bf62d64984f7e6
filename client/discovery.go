package client

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// discovery keeps a new client from using the first site that answers, which may be a
// primary that has been replaced and does not know it. The pool's mutex guards it.
type discovery struct {
	// timer is nil until a node has answered.
	timer      *time.Timer
	isFinished bool
}

// advanceDiscovery reports whether the nodes may be used. The caller holds the mutex.
func (p *pool) advanceDiscovery(nodes []*node) bool {
	d := &p.discovery
	if d.isFinished || !slices.ContainsFunc(nodes, func(n *node) bool { return n.topology != nil }) {
		return d.isFinished
	}
	isConnecting := func(n *node) bool { return n.topology == nil && n.failure == nil }
	d.isFinished = hasEverySiteAnswered(nodes) || !slices.ContainsFunc(nodes, isConnecting)
	if !d.isFinished && d.timer == nil {
		d.timer = time.AfterFunc(timing.SiteDiscoveryTimeout, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			d.isFinished = true
			p.publishRoutes()
		})
	}
	return d.isFinished
}

// hasEverySiteAnswered requires a majority of each site's nodes, because a node that is cut off may have missed
// its site's promotion. So may one that has just started, which knows no shard leader.
func hasEverySiteAnswered(nodes []*node) bool {
	hasAnswered := make(map[uint32]bool)
	for _, n := range nodes {
		if slices.ContainsFunc(n.topology.GetShardLeaders(), func(leader uint32) bool { return leader != 0 }) {
			hasAnswered[n.topology.NodeId] = true
		}
	}
	for _, n := range nodes {
		// margins has each site's answered nodes minus its others.
		margins := make(map[string]int)
		for _, member := range n.topology.GetNodes() {
			if margins[member.Site]--; hasAnswered[member.Id] {
				margins[member.Site] += 2
			}
		}
		for _, margin := range margins {
			if margin <= 0 {
				return false
			}
		}
	}
	return len(hasAnswered) > 0
}

// isSuperseded reports whether a node has named a descendant of timeline, or a primary serves on a sibling of it.
func (p *pool) isSuperseded(timeline uint64) bool {
	if serving := p.routes.Load().servingTimeline; serving != 0 {
		return timeline != serving
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.superseded[timeline]
}
