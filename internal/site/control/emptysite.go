package control

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/membership"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// newSiteRecord returns what state has about the other site's membership.
func newSiteRecord(state *wire.SiteState) *wire.SiteRecord {
	return &wire.SiteRecord{
		Members: state.ListMembers(false), RemovedNodes: state.Attachment.GetRemovedNodes(),
		ReplicaCount: failover.GetRemoteReplicaCount(state),
	}
}

// maybeRestartAsStandby gives a state to a site that has lost all of its disks, once the other site is the
// primary and every possible member has answered. Only the known member with the lowest ID does this.
func (a *Agent) maybeRestartAsStandby(from kv.NodeID, heartbeat *wire.CrossSiteHeartbeat) {
	timelines := heartbeat.Summary.GetTimelines()
	if heartbeat.Summary.GetRole() != wire.Role_ROLE_PRIMARY || len(timelines) == 0 || heartbeat.Details == nil || heartbeat.Site == a.state.Site {
		return
	}
	if record := heartbeat.Details.ReceiverRecord; len(record.GetMembers()) > 0 && record.Members[0].Site == a.state.Site {
		a.siteRecord = record.CloneVT()
		a.updatePeers()
	}
	// An earlier release sends neither a sender nor a record.
	awaitsRecord := a.siteRecord == nil && heartbeat.Sender != nil
	members, removedNodes := a.getKnownMembership()
	mayHaveState := func(node kv.NodeID, last *wire.Heartbeat) bool {
		return last == nil || last.StateVersion != 0 || a.detector.IsDead(node)
	}
	if awaitsRecord || uint32(a.config.Self) != slices.Min(placement.ListMemberIDs(members)) || a.detector.GetClock() < timing.EmptySiteDelay ||
		a.detector.HasMatchingPeer(mayHaveState) {
		return
	}
	// The lost state versions are unknown. Each was close to a term that the primary had granted, or to zero.
	version := a.lifecycle.restartGrant.Term
	if version == 0 {
		a.lifecycle.restartGrant.Request(a.env, kv.ControlGroup, from)
		return
	}
	if len(heartbeat.Details.Members) == 0 {
		return
	}
	a.env.Logger().Warn("every node of the site has an empty disk; it restarts as the standby", "primary", heartbeat.Site)
	state := &wire.SiteState{
		Version: version, SummaryVersion: version, Site: a.state.Site, InstanceId: a.env.Random() | 1, Timelines: timelines,
		Mode:    &wire.Mode{Version: version, Role: wire.Role_ROLE_STANDBY, Timeline: timelines[len(timelines)-1].Id},
		Members: slices.Concat(members, heartbeat.Details.Members), RemovedNodes: removedNodes,
		ReplicaCount: min(cmp.Or(a.siteRecord.GetReplicaCount(), a.state.ReplicaCount), uint32(len(members))),
	}
	// The lost disks may have confirmed a cut that a restarted primary has forgotten.
	state.HasRecoveredControlGroup = true
	membership.PlaceGroups(state, len(a.state.Shards))
	a.adoptState(state)
}
