package gateway

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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
	g.site, g.coordinator.site = site, site
	g.router.setSite(site)
	g.router.intermediates = g.listIntermediates()
	previousClientTimeline := g.clientTimeline
	g.clientTimelines, g.clientTimeline = site.ListClientTimelines(), site.GetClientTimeline()
	g.epochs.setSite(site)
	g.admission.setSite(site)
	if g.getTimeline() != previousTimeline || g.getRole().IsPrimary() != wasPrimary {
		g.leaveTimeline()
	} else if g.clientTimeline != previousClientTimeline {
		g.enterContinuation()
	}
	g.updateLeaseRequirement()
	if g.isMember = site.FindMember(uint32(g.config.NodeID)) != nil; !g.isMember {
		g.calls.abandonCalls(g.newNonMemberError())
	}
	// A client that gets an epoch must also get its timeline.
	g.publishTopology()
	g.applyProgress()
}

// leaveTimeline drops everything that was derived from the previous timeline or role.
func (g *Gateway) leaveTimeline() {
	err := newError(pb.Error_WRONG_SITE, "site %q changed its role or timeline", g.site.Site)
	g.calls.abandonCalls(err)
	g.coordinator.abandonTransactions(err.Message)
	g.epochs.reset()
	g.Bypass.view.Store(nil)
	g.publishedEpoch.Store(0)
	g.admission.reset()
	g.lease.reset()
	g.isCutOff, g.lastFetch = false, epochSample{}
}

// applyProgress acts on latestProgress, which may arrive before or after the SiteState of its timeline.
func (g *Gateway) applyProgress() {
	g.progress = nil
	if g.latestProgress.GetTimeline() == g.getTimeline() {
		g.progress = g.latestProgress
	}
	g.admission.setProgress(g.progress)
	g.lease.setProgress(g.progress)
	g.resumeLeaseWaiters()
	if g.getRole().IsPrimary() {
		g.resumeLagWaiters()
		g.resumeStandbyWaiters()
		return
	}
	g.publishedEpoch.Store(uint64(kv.Timestamp(g.progress.GetVisibleCut()).Epoch()))
	g.timestamps.cut.recordCut(g.progress.GetVisibleCut())
	g.timestamps.cutWaiters.drain(g.timestamps.acquireStandbyTimestamp)
}

func (g *Gateway) handleLiveness(liveness *wire.Liveness) {
	previouslyDead := g.deadNodes
	g.deadNodes = liveness.Dead
	g.epochs.relays.SetLiveness(liveness)
	g.router.intermediates = g.listIntermediates()
	g.hasUncheckedRestore, g.isUnvouched = liveness.HasUncheckedRestore, liveness.IsUnvouched
	if g.isWithdrawn = liveness.Withdrawn; g.isWithdrawn {
		err := g.newWithdrawnError()
		g.calls.ordinary.drain(func(call *Call) { g.calls.abandonCall(call, err) })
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
	for node := range g.calls.digests.All {
		call := node.Value.owner
		g.resumeCall(call)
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
		g.calls.ordinary.drain(func(call *Call) { g.calls.abandonCall(call, err) })
	}
}

func (g *Gateway) resumeLagWaiters() {
	g.lagWaiters.drain(g.resumeCall)
}

func (g *Gateway) handleEpochResponse(response *wire.EpochResponse) {
	previouslyServed := g.epochs.served
	sample, isServed := g.epochs.receiveResponse(response)
	if !isServed {
		return
	}
	if g.epochs.isSequencerFenced {
		g.refuseCallsAfterFence(previouslyServed)
	}
	g.isCutOff, g.lastFetch = false, sample
	g.publishedEpoch.Store(uint64(g.epochs.newest))
	wasFetchExpired := g.env.Now() >= g.lease.getFetchExpiry()
	wasExemptionOver := !g.admission.isLimitStateCurrent(g.env.Now())
	g.admission.lastFetchTime, g.admission.lastFetchRoundTrip = sample.time, g.env.Now()-sample.time
	g.admission.lag.addSample(sample)
	isFirstMeasurement := g.epochs.handoverAgeMs != nil && !g.admission.lag.isMeasured
	if isFirstMeasurement {
		g.admission.lag.measureFrom(sample.time - time.Duration(*g.epochs.handoverAgeMs)*time.Millisecond)
	}
	g.lease.grants.addSample(sample)
	g.epochs.announceResult(sample.epoch)
	g.coordinator.sendLatePrepares(g.epochs.served, sample.epoch)
	g.timestamps.resumeEpochWaiters(sample.epoch)
	g.resumeFetchWaiters(sample.time)
	g.resumeProofWaiters()
	if g.epochs.waived == sample.epoch {
		g.resumeStandbyWaiters()
	}
	if wasExemptionOver || wasFetchExpired || isFirstMeasurement {
		g.resumeLagWaiters()
	}
}
