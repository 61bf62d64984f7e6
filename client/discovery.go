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

// hasEverySiteAnswered counts only the nodes that know a shard leader. Any other may have missed its site's promotion.
func hasEverySiteAnswered(nodes []*node) bool {
	hasAnswered := make(map[string]bool)
	for _, n := range nodes {
		if slices.ContainsFunc(n.topology.GetShardLeaders(), func(leader uint32) bool { return leader != 0 }) {
			hasAnswered[n.topology.Site] = true
		}
	}
	for _, n := range nodes {
		for _, member := range n.topology.GetNodes() {
			if !hasAnswered[member.Site] {
				return false
			}
		}
	}
	return len(hasAnswered) > 0
}

// isSuperseded reports whether a node has named a descendant of timeline.
func (p *pool) isSuperseded(timeline uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.superseded[timeline]
}
