package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// siteView is what a gateway knows of its site. It decides whether the node may serve a call.
type siteView struct {
	node kv.NodeID
	// site is nil until the agent has sent it.
	site *wire.SiteState
	// clientTimelines is site.ListClientTimelines(), and clientTimeline the last of them.
	clientTimelines []uint64
	clientTimeline  uint64
	// progress is nil unless it belongs to the site's timeline; latestProgress is unfiltered.
	progress, latestProgress *wire.SiteProgress
	deadNodes                []uint32
	isMember                 bool
	hasUncheckedRestore      bool
	isUnvouched              bool
	isCutOff, isWithdrawn    bool
}

func (v *siteView) getRole() wire.Role { return v.site.GetMode().GetRole() }

// getTimeline returns the timeline of messages within the deployment.
func (v *siteView) getTimeline() uint64 { return v.site.GetMode().GetTimeline() }

func (v *siteView) isDead(node kv.NodeID) bool { return slices.Contains(v.deadNodes, uint32(node)) }

func (v *siteView) isControlMajorityDead() bool {
	nodes, deadCount := v.site.GetControl().GetNodes(), 0
	for _, node := range nodes {
		if v.isDead(kv.NodeID(node)) {
			deadCount++
		}
	}
	return len(nodes)-deadCount <= len(nodes)/2
}

func (v *siteView) newCutOffError() *pb.Error {
	return newError(pb.Error_UNAVAILABLE, "node %d cannot reach a majority of the control group", v.node)
}

func (v *siteView) newWithdrawnError() *pb.Error {
	return newError(pb.Error_UNAVAILABLE, "node %d cannot reach all of the nodes that serve its site; it has lost %v", v.node, v.deadNodes)
}

func (v *siteView) newNonMemberError() *pb.Error {
	return newError(pb.Error_UNAVAILABLE, "node %d is not a member of site %q: it has been removed, or not added yet", v.node, v.site.Site)
}

// isServingPrimary reports whether checkSite accepts a new read of the primary.
func (v *siteView) isServingPrimary() bool {
	return v.getRole() == wire.Role_ROLE_PRIMARY && v.checkSite(&Call{}) == nil
}

// checkSite returns an error unless this site's role and timeline can serve call.
func (v *siteView) checkSite(call *Call) *pb.Error {
	if v.site == nil {
		return newError(pb.Error_UNAVAILABLE, "node %d is starting", v.node)
	}
	if v.isUnvouched {
		return newError(pb.Error_UNAVAILABLE, "node %d is starting, and %s", v.node, wire.UnvouchedDiskReason)
	}
	if !v.isMember {
		return v.newNonMemberError()
	}
	expectedRole := wire.Role_ROLE_PRIMARY
	// Only the primary can report that the timeline of a standby's read point is abandoned.
	if call.readPoint.GetStandby() && (v.getRole() != wire.Role_ROLE_PRIMARY || !v.isOfUnknownTimeline(call.readPoint)) {
		expectedRole = wire.Role_ROLE_STANDBY
	}
	if role := v.getRole(); role != expectedRole {
		return newError(pb.Error_WRONG_SITE, "site %q has the role %v, and the request needs %v",
			v.site.Site, role.ToSiteRole(), expectedRole.ToSiteRole())
	}
	if v.site.IsReplacedStandby() {
		return newError(pb.Error_WRONG_SITE, "site %q %s", v.site.Site, wire.ReplacedStandbyReason)
	}
	if v.site.IsAwaitingStandby() {
		return newError(pb.Error_UNAVAILABLE, "site %q is unavailable: %s", v.site.Site, wire.AwaitingStandbyReason)
	}
	if v.hasUncheckedRestore {
		return newError(pb.Error_UNAVAILABLE, "node %d is unavailable: %s", v.node, v.site.DescribeUncheckedRestore())
	}
	if v.isWithdrawn {
		return v.newWithdrawnError()
	}
	_, isResolve := call.operation.(*resolveOperation)
	// Resolution does not need the sequencer (C5).
	if v.isCutOff && (!isResolve || v.isControlMajorityDead()) {
		return v.newCutOffError()
	}
	if err := v.assignTimeline(call); err != nil {
		return err
	}
	return v.checkTimeline(call)
}

func (v *siteView) checkTimeline(call *Call) *pb.Error {
	point := call.readPoint
	if point.GetTimeline() == 0 || point.Timeline == v.clientTimeline {
		return nil
	}
	descendants, isAncestor := wire.ListDescendants(v.site.Timelines, point.Timeline)
	if !isAncestor {
		return v.checkUnknownTimeline(call)
	}
	isExpired := true
	switch call.operation.(type) {
	case *resolveOperation:
		isExpired = false
	case *commitOperation:
	default:
		if kept := uint64(wire.FindRestoreLimit(v.site.Timelines, point.Timeline)); kept < point.MinTimestamp || kept < point.Timestamp && !point.Pinned {
			return newError(pb.Error_SNAPSHOT_EXPIRED, "restored disks may have lost the commits of timeline %016x above timestamp %d", point.Timeline, kept)
		}
		// A continuation changes no other row of a standby, and none of a snapshot that is still pinned.
		outlastsContinuation := len(descendants) == 0 && (point.Pinned || point.Standby)
		isExpired = point.Timestamp != 0 && !outlastsContinuation || uint64(wire.FindLowestFork(descendants)) < point.MinTimestamp
	}
	if isExpired {
		return newError(pb.Error_SNAPSHOT_EXPIRED, "timeline %016x has been succeeded by %016x", point.Timeline, v.clientTimeline)
	}
	return nil
}

// isOfUnknownTimeline reports whether point names a timeline that is not in the site's history.
func (v *siteView) isOfUnknownTimeline(point *pb.ReadPoint) bool {
	return point.Timeline != 0 && !slices.Contains(v.clientTimelines, point.Timeline)
}

// isIDOfCurrentTimeline is false if an abort on this timeline leaves open whether id committed on an earlier one, or before a restore.
func (v *siteView) isIDOfCurrentTimeline(id kv.TxnID) bool {
	return uint64(id.Epoch()) > v.site.GetEpochFloor() && !v.precedesRestore(id)
}

// precedesRestore reports whether restored disks may have lost a commit of id that the standby has.
func (v *siteView) precedesRestore(id kv.TxnID) bool {
	return v.site.GetRestoredEpoch() != 0 && uint64(id.Epoch()) <= v.site.RestoredEpoch
}

// mayHaveLostCommits reports whether a forced failover or a continuation followed timeline. Zero stands for any timeline.
func (v *siteView) mayHaveLostCommits(timeline uint64) bool {
	if timeline == 0 && len(v.site.Timelines) > 0 {
		timeline = v.site.Timelines[0].Id
	}
	descendants, _ := wire.ListDescendants(v.site.Timelines, timeline)
	successorCount := len(v.clientTimelines) - 1 - slices.Index(v.clientTimelines, timeline)
	return successorCount > len(descendants) || slices.ContainsFunc(descendants, func(descendant *wire.Timeline) bool { return !descendant.Lossless })
}
