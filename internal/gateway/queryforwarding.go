package gateway

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A data connection that is slow but makes progress has no TCP timeout, and heartbeats use another connection. So before
// deployment version 5 the failure detector does not notice it, and the transactions between its two ends would hold the cut. An overdue
// query therefore also takes a path through a third node, on which its answer returns. See journal/bugs/slow-data-link-holds-cut.md.

// minForwardedTimeoutCount is the age from which a query is overdue, in multiples of timing.RequestRetransmitTimeout.
const minForwardedTimeoutCount = 4

// listIntermediates returns the peers that can forward a message.
func (v *siteView) listIntermediates() []kv.NodeID {
	return slices.DeleteFunc(v.site.ListLocalNodes(), func(node kv.NodeID) bool { return node == v.node || v.isDead(node) })
}

// maybeForwardQuery follows a retransmission of e. Consecutive copies take different intermediates.
func (r *router) maybeForwardQuery(e *exchange) {
	query, isQuery := e.message.(*wire.Query)
	if !isQuery || e.timeoutCount < minForwardedTimeoutCount {
		return
	}
	leader := r.routes[e.shard].leader
	leaderIndex := slices.Index(r.intermediates, leader)
	if leaderIndex < 0 || len(r.intermediates) == 1 {
		return
	}
	offset := 1 + (query.IdLow+uint64(e.timeoutCount/minForwardedTimeoutCount))%uint64(len(r.intermediates)-1)
	r.env.Send(r.intermediates[(leaderIndex+int(offset))%len(r.intermediates)], wire.NewForwarded(r.self, leader, query))
}
