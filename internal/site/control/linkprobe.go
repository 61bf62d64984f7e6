package control

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkContact follows a heartbeat from the other site's control leader. That proves only one direction, and a node
// that cannot send must drain too. So from version.V3 on, only the reply to a probe counts as contact.
func (a *Agent) checkContact(leader kv.NodeID, heartbeat *wire.CrossSiteHeartbeat) {
	if !a.state.Allows(version.V3) || wire.ToDeploymentVersion(heartbeat.Summary.GetDeploymentVersion()) < version.V3 {
		a.detector.recordOtherSite()
	} else if now := a.env.Now(); now >= a.link.nextLinkProbe {
		// Half of the interval skips none of the heartbeats that a node outside the control group gets.
		a.link.nextLinkProbe = now + timing.CrossSiteProbeInterval/2
		a.env.Send(leader, &wire.LinkProbe{})
		if !a.state.Mode.Role.IsStandby() {
			a.probeStandbyNodes(leader)
		}
	}
}

// probeStandbyNodes probes all nodes except leader, because each may have to receive a stream from this node.
func (a *Agent) probeStandbyNodes(leader kv.NodeID) {
	for _, node := range a.state.ListRemoteNodes() {
		if node != leader {
			a.env.Send(node, &wire.LinkProbe{})
		}
	}
}

func (a *Agent) receiveLinkProbe(from kv.NodeID, probe *wire.LinkProbe) {
	if probe.IsReply {
		a.detector.recordOtherSite()
		if !a.state.GetMode().GetRole().IsStandby() {
			a.detector.recordStandbyNode(from)
		}
	} else {
		a.env.Send(from, &wire.LinkProbe{IsReply: true})
	}
}
