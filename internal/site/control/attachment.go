package control

import (
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// admitCrossSiteHeartbeat returns heartbeat with a whole summary and its sender, or nil if it must have no effect.
func (a *Agent) admitCrossSiteHeartbeat(from kv.NodeID, heartbeat *wire.CrossSiteHeartbeat) *wire.CrossSiteHeartbeat {
	detachment := heartbeat.Summary.GetDetachment()
	isForOtherInstance := detachment.GetInstanceId() != 0 && detachment.InstanceId != a.state.InstanceId
	// A former control leader must not forward a detachment that only its own removal has caused.
	if isForOtherInstance || detachment != nil && !slices.Contains(a.state.Control.Nodes, uint32(a.config.Self)) {
		return nil
	}
	if heartbeat.Site == a.state.Site {
		a.recordUnknownSite(heartbeat.Site)
		return nil
	}
	if heartbeat = a.link.restoreSummary(heartbeat); heartbeat == nil {
		return nil
	}
	isForwarded := a.detector.IsPeer(from)
	if !isForwarded && heartbeat.Sender.GetId() != uint32(from) {
		// An earlier release names no sender.
		heartbeat = heartbeat.CloneVT()
		heartbeat.Sender = &wire.Member{Id: uint32(from)}
	}
	if failover.IsAttached(a.state, heartbeat) || failover.IsSupersededBy(a.state, heartbeat) {
		return heartbeat
	}
	if failover.HasLostAttachment(a.state, heartbeat) {
		// The sender gets no detachment. It becomes the other site once it lists its members.
		if len(heartbeat.Details.GetMembers()) == 0 {
			return nil
		}
		return heartbeat
	}
	if failover.IsUnlistedPrimary(a.state, heartbeat) && !a.hasLinkToOtherInstance(heartbeat.Summary.InstanceId) {
		return heartbeat
	}
	if detachment == nil && !isForwarded {
		a.recordUnknownSite(heartbeat.Site)
		a.env.Send(from, &wire.CrossSiteHeartbeat{
			Site: a.state.Site, Sender: a.describeSender(), Summary: failover.SummarizeDetachment(a.state, heartbeat.Summary.InstanceId),
		})
	}
	return nil
}

// hasLinkToOtherInstance reports whether an instance other than instanceID has sent a cross-site heartbeat within timing.LinkTimeout.
func (n *nodeView) hasLinkToOtherInstance(instanceID uint64) bool {
	return n.link.getSilence(n.env.Now()) < timing.LinkTimeout && n.link.heartbeat.Summary.InstanceId != instanceID
}

func (n *nodeView) recordUnknownSite(name string) {
	n.link.unknownSite, n.link.unknownSiteHeardAt = strings.Clone(name), n.env.Now()
}

func (n *nodeView) describeSender() *wire.Member {
	self := uint32(n.config.Self)
	return &wire.Member{Id: self, RemotePeerAddress: n.state.FindMember(self).GetRemotePeerAddress()}
}

// dropDetachedLink forgets what a site has sent before it was replaced.
func (n *nodeView) dropDetachedLink() {
	if n.link.heartbeat != nil && !failover.IsAttached(n.state, n.link.heartbeat) {
		n.link.reset()
	}
}
