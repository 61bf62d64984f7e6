package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkContact follows a heartbeat from the other site's control leader. That proves only one direction, and a node
// that cannot send must drain too. So only the reply to a probe, or a route, counts as contact.
func (a *Agent) checkContact(leader kv.NodeID) {
	if now := a.env.Now(); now >= a.link.nextLinkProbe && a.state.Mode.Role.IsStandby() {
		// Half of the interval skips none of the heartbeats that a node outside the control group gets.
		a.link.nextLinkProbe = now + timing.CrossSiteProbeInterval/2
		a.env.Send(leader, &wire.LinkProbe{})
	}
}

// maybeProbeStandbyNodes probes all of the standby's nodes, because each may have to receive a stream from this node.
// It waits for no heartbeat, because none arrives while both control leaders have lost the other site.
func (a *Agent) maybeProbeStandbyNodes() {
	now := a.env.Now()
	if now < a.link.nextLinkProbe || !a.hasState || a.state.Mode.Role.IsStandby() {
		return
	}
	a.link.nextLinkProbe = now + timing.CrossSiteProbeInterval/2
	for _, node := range a.state.ListRemoteNodes() {
		a.env.Send(node, &wire.LinkProbe{})
		a.maybeForwardLinkProbe(node)
	}
}

// maybeRouteToPrimary connects a node of a one-copy standby that has lost the primary through one of its peers.
// No other node can answer a challenge for its replicas (O3).
func (a *Agent) maybeRouteToPrimary() {
	now := a.env.Now()
	if now < a.link.nextRouteRenewal || !a.detector.HasLostOtherSite() || !isStandby(a.state) || a.state.GetEffectiveReplicaCount() != 1 {
		return
	}
	a.link.nextRouteRenewal = now + timing.CrossSiteProbeInterval/2
	for _, node := range a.state.ListRemoteNodes() {
		a.detector.RenewRouteToPrimary(node)
		a.maybeForwardLinkProbe(node)
	}
}

func (a *Agent) maybeForwardLinkProbe(node kv.NodeID) {
	if intermediate, forwarded := a.detector.ForwardLinkProbe(node); forwarded != nil {
		a.env.Send(intermediate, forwarded)
	}
}

func (a *Agent) receiveLinkProbe(from kv.NodeID, probe *wire.LinkProbe) {
	if intermediate := kv.NodeID(probe.Intermediate); intermediate != 0 {
		remoteNodes, isOutranked := a.state.ListRemoteNodes(), !isStandby(a.state) && a.detector.HasPathToStandbyNode(from)
		if !isOutranked && slices.Contains(remoteNodes, from) && slices.Contains(remoteNodes, intermediate) {
			// A primary's node selects only an intermediate that gets this node's replies, so the probe proves both directions.
			if a.detector.RecordReverseRoute(from, intermediate); isStandby(a.state) {
				a.detector.RecordOtherSite()
			}
		}
		return
	}
	// A fenced primary may hear only replies, from a standby that has no control leader.
	if a.detector.RecordLinkProbe(); probe.IsReply {
		a.detector.RecordOtherSite()
		if !a.state.GetMode().GetRole().IsStandby() {
			a.detector.RecordStandbyNode(from)
		}
	} else {
		a.env.Send(from, &wire.LinkProbe{IsReply: true})
	}
}
