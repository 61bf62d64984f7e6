package gateway

import (
	"math/bits"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// No message is repeated until it is this many times as old as its shard's latency.
	retransmitLatencyFactor = 2
	// maxRetransmitBackoff is the longest interval, in multiples of timing.RequestRetransmitTimeout.
	maxRetransmitBackoff = uint(timing.MaxRetransmitInterval / timing.RequestRetransmitTimeout)
	// minLargeTimeoutCount delays the first repeat of an exchange whose message or answer is large.
	minLargeTimeoutCount = 8
	minLargePrepareBytes = 512 << 10
)

// exchange is a message to a shard that is repeated until it is stopped.
type exchange struct {
	link    link[exchange]
	message wire.Message
	shard   kv.ShardID
	// replica, unless it is zero, gets the message in place of the leader.
	replica kv.NodeID
	// includesFollowers sends the message to all of the shard's placement as well.
	includesFollowers bool
	// isLarge means that a repeat would move megabytes.
	isLarge      bool
	timeoutCount uint
	// sendDeadline, unless it is zero, is when the message may no longer be sent.
	sendDeadline time.Duration
}

func (e *exchange) isPending() bool { return e.link.getList() != nil }

func (e *exchange) stop() { e.link.unlink() }

// route is what this node knows about a shard's leader.
type route struct {
	// leader made the latest announcement. It is zero before the first.
	leader           kv.NodeID
	term             uint64
	announcementTime time.Duration
	// isActive is false once leader is dead or has denied being the leader.
	isActive       bool
	activationTime time.Duration
	// announcement is the latest, or nil.
	announcement *wire.Leaders
	// exchanges is ordered by retransmission deadline.
	exchanges list[exchange]
	// waiters are commits that send no prepare while the route is inactive or window is full.
	waiters list[Call]
	window  prepareWindow
}

func (r *route) acceptsPrepares() bool { return r.isActive && !r.window.isFull() }

// router delivers exchanges to shard leaders.
type router struct {
	env        actor.Env
	self       kv.NodeID
	routes     []route
	placements []*wire.Placement
	// isPrimary means that only a possible host of a shard counts as its leader.
	isPrimary bool
	schedule  windowSchedule
	// intermediates is the result of siteView.listIntermediates.
	intermediates []kv.NodeID
	// hasChanged is set when a route becomes active or inactive.
	hasChanged bool
}

// startExchange sends message, and repeats it until e is stopped or started again.
func (r *router) startExchange(e *exchange, message wire.Message) {
	e.message, e.timeoutCount = message, 0
	r.transmit(e)
	r.scheduleRetransmission(e)
}

func (r *router) scheduleRetransmission(e *exchange) {
	r.routes[e.shard].exchanges.pushBack(&e.link, e)
	e.link.Value.deadline = r.env.Now() + timing.RequestRetransmitTimeout
}

func (r *router) transmit(e *exchange) {
	switch {
	case e.sendDeadline != 0 && r.env.Now() >= e.sendDeadline:
		// After a pause, a new leader or epoch can arrive before the tick that ends the prepares.
		// A majority may have been reverted meanwhile, and would commit the request a second time.
	case e.replica != 0:
		r.env.Send(e.replica, e.message)
	case e.includesFollowers:
		r.sendToReplicas(e.shard, e.message)
	default:
		r.sendToLeader(e.shard, e.message)
	}
}

// sendToLeader also uses an inactive route, because the suspicion may be false.
func (r *router) sendToLeader(shard kv.ShardID, message wire.Message) {
	if leader := r.routes[shard].leader; leader != 0 {
		r.env.Send(leader, message)
	}
}

func (r *router) sendToReplicas(shard kv.ShardID, message wire.Message) {
	nodes := r.listReplicas(shard)
	for _, node := range nodes {
		r.env.Send(kv.NodeID(node), message)
	}
	if !slices.Contains(nodes, uint32(r.routes[shard].leader)) {
		r.sendToLeader(shard, message)
	}
}

func (r *router) listReplicas(shard kv.ShardID) []uint32 {
	if int(shard) >= len(r.placements) {
		return nil
	}
	return r.placements[shard].GetNodes()
}

// retransmitExpired backs off exponentially, so that it does not add to an overload.
func (r *router) retransmitExpired() {
	now := r.env.Now()
	for shard := range r.routes {
		exchanges, minAge := &r.routes[shard].exchanges, retransmitLatencyFactor*r.routes[shard].window.latency
		for e := exchanges.popExpired(now); e != nil; e = exchanges.popExpired(now) {
			e.timeoutCount++
			isDue := bits.OnesCount(e.timeoutCount) == 1 || e.timeoutCount%maxRetransmitBackoff == 0
			isDue = isDue && (!e.isLarge || e.timeoutCount >= minLargeTimeoutCount)
			if isDue && time.Duration(e.timeoutCount)*timing.RequestRetransmitTimeout >= minAge {
				r.transmit(e)
				r.maybeForwardQuery(e)
			}
			r.scheduleRetransmission(e)
		}
	}
}

// setSite forgets each leader whose shard has left it.
func (r *router) setSite(site *wire.SiteState) {
	r.placements, r.isPrimary = site.Shards, site.GetMode().GetRole() == wire.Role_ROLE_PRIMARY
	for shard := range r.routes {
		if route := &r.routes[shard]; route.leader != 0 && r.mayLeadSecondMajority(kv.ShardID(shard), route.leader) {
			r.invalidateRoute(kv.ShardID(shard), route.leader)
			route.leader, route.term = 0, 0
		}
	}
}

// mayLeadSecondMajority reports whether shard has left node. A former majority that was rolled back elects a leader
// with a higher term, which would answer reads without the later commits, and vote on their transactions.
func (r *router) mayLeadSecondMajority(shard kv.ShardID, node kv.NodeID) bool {
	return r.isPrimary && int(shard) < len(r.placements) && !isPossibleHost(r.placements[shard], node)
}

func (r *router) receiveLeaders(from kv.NodeID, leaders *wire.Leaders) {
	now := r.env.Now()
	for index, shard := range leaders.Shards[:min(len(leaders.Shards), len(leaders.Terms))] {
		if int(shard) >= len(r.routes) || r.mayLeadSecondMajority(kv.ShardID(shard), from) {
			continue
		}
		route, term := &r.routes[shard], leaders.Terms[index]
		if term < route.term && now-route.announcementTime < timing.AnnouncementLifetime {
			continue
		}
		isNew := route.leader != from || route.term != term || !route.isActive
		route.leader, route.term, route.announcementTime = from, term, now
		route.announcement = leaders
		if isNew {
			r.activateRoute(kv.ShardID(shard))
		}
	}
}

// activateRoute sends everything that is waiting for shard to its leader.
func (r *router) activateRoute(shard kv.ShardID) {
	route := &r.routes[shard]
	route.isActive, route.activationTime, r.hasChanged = true, r.env.Now(), true
	route.exchanges.drain(func(e *exchange) { r.startExchange(e, e.message) })
	route.window.reset()
}

// invalidateRoute records that node does not serve as the leader of shard.
func (r *router) invalidateRoute(shard kv.ShardID, node kv.NodeID) {
	if route := &r.routes[shard]; route.leader == node && route.isActive {
		route.isActive, r.hasChanged = false, true
	}
}

func (r *router) isLeader(shard kv.ShardID) bool {
	route := &r.routes[shard]
	return route.isActive && route.leader == r.self
}
