package failover

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// DetachedSite describes the data with which `site detach` starts a deployment.
type DetachedSite struct {
	// Timeline is random.
	Timeline uint64
	// The shards have the commits up to Cut, and no timestamp above Start.
	Cut, Start kv.Timestamp
	// ReplicaCount is what the site grows to before it accepts writes.
	ReplicaCount  uint32
	ReadOnlyCause wire.ReadOnlyCause
	// PreviousTimelines and AbandonedTimelines are those of the site's last state.
	PreviousTimelines, AbandonedTimelines []*wire.Timeline
}

// listInheritedTimelines returns the site's history, in which a fork counts as recording only if the data proves
// it: the shards have every commit from that fork to the cut, among which a row would mark the recording's end.
func (site DetachedSite) listInheritedTimelines() (inherited []*wire.Timeline) {
	for _, previous := range propagateMissingRangeTombstones(wire.IncludeInheritedTimelines(site.PreviousTimelines)) {
		timeline := previous.CloneVT()
		if !timeline.HasRangeTombstones || timeline.ForkTimestamp > uint64(site.Cut) || site.ReadOnlyCause == wire.ReadOnlyCause_READ_ONLY_NO_COMMON_CUT {
			timeline.Tombstones = wire.Timeline_NONE
		}
		inherited = append(inherited, timeline)
	}
	return inherited
}

// StartDetachedSite returns the successor of initial, a new deployment's state, in which it has been promoted with the data of site.
func StartDetachedSite(initial *wire.SiteState, site DetachedSite) *wire.SiteState {
	t := &transition{state: initial}
	t.setRole(wire.Role_ROLE_PRIMARY)
	state := t.edit()
	state.Timelines = []*wire.Timeline{
		{Id: initial.Mode.Timeline, InheritedUpTo: uint64(GetParentTimestampLimit(site.Start)), InheritedTimelines: site.listInheritedTimelines()},
		{Id: site.Timeline, ForkTimestamp: uint64(site.Cut), Tombstones: wire.Timeline_RECORDING, HasRangeTombstones: true},
	}
	state.Mode.Timeline, state.Mode.ForkTimestamp = site.Timeline, uint64(site.Cut)
	state.AbandonedTimelines = site.AbandonedTimelines
	t.assignFirstEpoch(site.Start.Epoch())
	state.DeploymentVersion, state.ReadOnlyCause = uint32(version.Latest), site.ReadOnlyCause
	if site.ReplicaCount > state.ReplicaCount {
		// A read-only site keeps the count too, because a second detachment can make it writable.
		state.AwaitsRedundancy, state.RequiredReplicaCount = site.ReadOnlyCause == wire.ReadOnlyCause_READ_ONLY_NONE, site.ReplicaCount
	}
	return state
}

// recordOtherSiteDetached is this site's consent that the other one accepts writes as a deployment of its own.
func (t *transition) recordOtherSiteDetached(*pb.ProcedureRequest) (*pb.Procedure, error) {
	cause := t.state.Fence.GetCause()
	needsPromotion := t.getRole() == wire.Role_ROLE_STANDBY && !t.hasHandoverOffer() ||
		cause == wire.Fence_SUPERSEDED || cause == wire.Fence_LOST_HISTORY
	if !needsPromotion || t.isRunning(pb.ProcedureKind_PROMOTE) {
		return nil, fmt.Errorf("site %q is the primary, or may become it without a command", t.state.Site)
	}
	if t.requireLink() == nil {
		return nil, TransientError{fmt.Errorf("site %q still hears from the site that is being detached", t.state.Site)}
	}
	t.edit().IsOtherSiteDetached = true
	t.renewNotice()
	return newSuccess("site %q refuses a promotion, votes and leases from now on", t.state.Site), nil
}

// advanceOtherSiteDetached withdraws that consent if the other site runs again in this deployment, because its detachment was undone.
func (t *transition) advanceOtherSiteDetached() {
	// A link that heals can deliver a summary from before that site's stop. Only a later one returns the notice.
	// The nodes that the command has given up can send one too, but only an undo brings all nodes back.
	isRemoteNode := func(node kv.NodeID) bool { return !t.isLocalNode(uint32(node)) }
	isBack := t.state.IsOtherSiteDetached && t.Remote != nil && !slices.ContainsFunc(t.Nodes.Silent, isRemoteNode)
	if isBack && t.Remote.Suspension.GetKnownNoticeId() == t.state.Suspension.GetNoticeId() {
		t.edit().IsOtherSiteDetached = false
	}
}

// requireNoSecondWriter refuses the procedures by which `site detach` would end in two writable deployments, or in one with partial transactions.
func (t *transition) requireNoSecondWriter(kind pb.ProcedureKind) error {
	if (kind == pb.ProcedureKind_PROMOTE || kind == pb.ProcedureKind_RECORD_SUSPENSION) && t.state.IsOtherSiteDetached {
		return fmt.Errorf("the other site has been detached, and accepts writes as a deployment of its own; "+
			"to export the data of site %q, stop its nodes and run `plimsoll site detach`", t.state.Site)
	}
	if reason := t.state.DescribeReadOnlyCause(); kind == pb.ProcedureKind_ATTACH_STANDBY && reason != "" {
		// The standby could be promoted, and would be writable.
		return errors.New(reason)
	}
	return nil
}
