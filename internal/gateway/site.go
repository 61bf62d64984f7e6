package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A node is cut off once its epoch fetch has been unanswered for this many
// ticks. Counting ticks instead of time excludes a pause of this process.
const (
	cutOffTickCount                = 100
	cutOffTickCountWithoutMajority = 10
)

func (g *Gateway) handleSiteState(site *wire.SiteState) {
	previousTimeline, wasPrimary := g.getTimeline(), g.getRole().IsPrimary()
	g.site, g.coordinator.site, g.router.placements = site, site, site.Shards
	g.epochs.setSite(site)
	g.admission.setSite(site)
	if g.upgradeFetch == 0 && site.Allows(version.V2) {
		g.upgradeFetch = g.epochs.requestFetch()
	}
	if g.getTimeline() != previousTimeline || g.getRole().IsPrimary() != wasPrimary {
		g.leaveTimeline()
	}
	if g.isMember = site.FindMember(uint32(g.config.NodeID)) != nil; !g.isMember {
		g.abandonCalls(g.newNonMemberError())
	}
	// A client that gets an epoch must also get its timeline.
	g.publishTopology()
	g.applyProgress()
}

// leaveTimeline drops everything that was derived from the previous timeline or role.
func (g *Gateway) leaveTimeline() {
	err := newError(pb.Error_WRONG_SITE, "site %q changed its role or timeline", g.site.Site)
	g.abandonCalls(err)
	g.coordinator.abandonTransactions(err.Message)
	g.epochs.reset()
	g.Bypass.view.Store(nil)
	g.publishedEpoch.Store(0)
	g.admission.reset()
	g.isCutOff = false
}

func (g *Gateway) abandonCalls(err *pb.Error) {
	for _, queue := range g.listCallQueues() {
		queue.drain(func(call *Call) { g.abandonCall(call, err) })
	}
}

// applyProgress acts on latestProgress, which may arrive before or after the SiteState of its timeline.
func (g *Gateway) applyProgress() {
	g.progress = nil
	if g.latestProgress.GetTimeline() == g.getTimeline() {
		g.progress = g.latestProgress
	}
	g.admission.setProgress(g.progress)
	if g.getRole().IsPrimary() {
		g.resumeLagWaiters()
		return
	}
	g.publishedEpoch.Store(uint64(kv.Timestamp(g.progress.GetVisibleCut()).Epoch()))
	g.cutWaiters.drain(g.acquireStandbyTimestamp)
}

func (g *Gateway) handleLiveness(liveness *wire.Liveness) {
	previouslyDead := g.deadNodes
	g.deadNodes = liveness.Dead
	g.hasUncheckedRestore = liveness.HasUncheckedRestore
	if g.isWithdrawn = liveness.Withdrawn; g.isWithdrawn {
		err := g.newWithdrawnError()
		g.calls.drain(func(call *Call) { g.abandonCall(call, err) })
	}
	for shard := range g.router.routes {
		leader := g.router.routes[shard].leader
		switch {
		case g.isDead(leader):
			g.router.invalidateRoute(kv.ShardID(shard), leader)
		case slices.Contains(previouslyDead, uint32(leader)):
			g.router.activateRoute(kv.ShardID(shard))
		}
	}
	g.resumeAllRouteWaiters()
	for node := range g.digestCalls.All {
		call := node.Value.owner
		call.operation.resume(g, call)
	}
}

// detectCutOff fails all calls as soon as the sequencer is unreachable, so that
// their clients move to another node instead of waiting for timing.GatewayCallTimeout.
func (g *Gateway) detectCutOff() {
	tickCount := g.epochs.unansweredTickCount
	wasCutOff := g.isCutOff
	g.isCutOff = tickCount >= cutOffTickCount || tickCount >= cutOffTickCountWithoutMajority && g.isControlMajorityDead()
	if g.isCutOff && !wasCutOff {
		g.env.Logger().Warn("refusing requests until a majority of the control group answers")
		err := g.newCutOffError()
		g.calls.drain(func(call *Call) { g.abandonCall(call, err) })
	}
}

func (g *Gateway) resumeLagWaiters() {
	g.lagWaiters.drain(func(call *Call) { call.operation.resume(g, call) })
}
