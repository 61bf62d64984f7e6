package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/version"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// A node is cut off once its epoch fetch has been unanswered for this many
// ticks. Counting ticks instead of time excludes a pause of this process.
const (
	cutOffTickCount                = 100
	cutOffTickCountWithoutMajority = 10
)

func (g *Gateway) getRole() wire.Role { return g.site.GetMode().GetRole() }

func (g *Gateway) getTimeline() uint64 { return g.site.GetMode().GetTimeline() }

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

func (g *Gateway) isDead(node kv.NodeID) bool { return slices.Contains(g.deadNodes, uint32(node)) }

func (g *Gateway) isControlMajorityDead() bool {
	nodes, deadCount := g.site.GetControl().GetNodes(), 0
	for _, node := range nodes {
		if g.isDead(kv.NodeID(node)) {
			deadCount++
		}
	}
	return len(nodes)-deadCount <= len(nodes)/2
}

// detectCutOff fails all calls as soon as the sequencer is unreachable, so that
// their clients move to another node instead of waiting for callTimeout.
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

func (g *Gateway) newCutOffError() *pb.Error {
	return newError(pb.Error_UNAVAILABLE, "node %d cannot reach a majority of the control group", g.config.NodeID)
}

func (g *Gateway) newWithdrawnError() *pb.Error {
	return newError(pb.Error_UNAVAILABLE, "node %d cannot reach all of the nodes that serve its site; it has lost %v", g.config.NodeID, g.deadNodes)
}

func (g *Gateway) newNonMemberError() *pb.Error {
	return newError(pb.Error_UNAVAILABLE, "node %d is not a member of site %q: it has been removed, or not added yet", g.config.NodeID, g.site.Site)
}

// checkSite returns an error unless this site's role and timeline can serve call.
func (g *Gateway) checkSite(call *Call) *pb.Error {
	if g.site == nil {
		return newError(pb.Error_UNAVAILABLE, "node %d is starting", g.config.NodeID)
	}
	if !g.isMember {
		return g.newNonMemberError()
	}
	expectedRole := wire.Role_ROLE_PRIMARY
	if call.readPoint.GetStandby() {
		expectedRole = wire.Role_ROLE_STANDBY
	}
	if role := g.getRole(); role != expectedRole {
		return newError(pb.Error_WRONG_SITE, "site %q has the role %v, and the request needs %v",
			g.site.Site, role.ToSiteRole(), expectedRole.ToSiteRole())
	}
	if g.site.IsAwaitingStandby() {
		return newError(pb.Error_UNAVAILABLE, "site %q is unavailable: %s", g.site.Site, wire.AwaitingStandbyReason)
	}
	if g.hasUncheckedRestore {
		return newError(pb.Error_UNAVAILABLE, "node %d is unavailable: %s", g.config.NodeID, wire.UncheckedRestoreReason)
	}
	if g.isWithdrawn {
		return g.newWithdrawnError()
	}
	_, isResolve := call.operation.(*resolveOperation)
	// Resolution does not need the sequencer (C5).
	if g.isCutOff && (!isResolve || g.isControlMajorityDead()) {
		return g.newCutOffError()
	}
	timeline := call.readPoint.GetTimeline()
	if timeline == 0 || timeline == g.getTimeline() {
		return nil
	}
	descendants, isAncestor := wire.ListDescendants(g.site.Timelines, timeline)
	if !isAncestor {
		return newError(pb.Error_WRONG_SITE, "timeline %016x is not in the history of site %q", timeline, g.site.Site)
	}
	_, isCommit := call.operation.(*commitOperation)
	isMinimumLost := uint64(wire.FindLowestFork(descendants)) < call.readPoint.MinTimestamp
	if !isResolve && (isCommit || call.readPoint.Timestamp != 0 || isMinimumLost) {
		return newError(pb.Error_SNAPSHOT_EXPIRED, "timeline %016x has been succeeded by %016x", timeline, g.getTimeline())
	}
	return nil
}

// mayHaveLostCommits reports whether a forced failover followed timeline. Zero stands for any timeline.
func (g *Gateway) mayHaveLostCommits(timeline uint64) bool {
	if timeline == 0 && len(g.site.Timelines) > 0 {
		timeline = g.site.Timelines[0].Id
	}
	descendants, _ := wire.ListDescendants(g.site.Timelines, timeline)
	return slices.ContainsFunc(descendants, func(descendant *wire.Timeline) bool { return !descendant.Lossless })
}

func (g *Gateway) resumeLagWaiters() {
	g.lagWaiters.drain(func(call *Call) { call.operation.resume(g, call) })
}
