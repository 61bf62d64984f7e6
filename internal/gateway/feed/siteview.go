package feed

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// siteView is what a node's feeds know about their site.
type siteView struct {
	env      actor.Env
	config   Config
	site     *wire.SiteState
	progress *wire.SiteProgress
	liveness *wire.Liveness
}

// checkServing returns why the node cannot serve feeds, or nil.
func (v *siteView) checkServing() *pb.Error {
	switch role := v.site.GetMode().GetRole(); {
	case v.site == nil || v.site.FindMember(uint32(v.config.Node)) == nil || v.liveness.Withdrawn || v.liveness.HasUncheckedRestore:
		return newError(pb.Error_UNAVAILABLE, "node %d does not serve clients at present", v.config.Node)
	case role != wire.Role_ROLE_PRIMARY && role != wire.Role_ROLE_STANDBY:
		return newError(pb.Error_WRONG_SITE, "site %q is fenced", v.site.Site)
	case v.site.IsReplacedStandby():
		return newError(pb.Error_WRONG_SITE, "site %q %s", v.site.Site, wire.ReplacedStandbyReason)
	}
	return nil
}

// getLimit returns the highest timestamp that a feed may deliver (F2), or zero if it is unknown.
func (v *siteView) getLimit(isUnconfirmed bool) kv.Timestamp {
	switch {
	case v.progress.GetTimeline() != v.site.Mode.Timeline:
		return 0
	case v.site.Mode.Role.IsStandby():
		return kv.Timestamp(v.progress.VisibleCut)
	case isUnconfirmed:
		return kv.Timestamp(v.progress.Watermark)
	}
	return min(v.site.GetLimitPolicy().GetFrontier(v.progress), kv.Timestamp(v.progress.Watermark))
}

// wasOnlyPrimaryAt reports whether the other site, if there is one, was still a standby of this timeline after epoch was issued.
// The watermark proves nothing, because it also rises on a primary that has been superseded.
func (v *siteView) wasOnlyPrimaryAt(epoch kv.Epoch) bool {
	if !v.site.HasOtherSite() {
		return true
	}
	// A lease that the site has granted to itself proves nothing either.
	hasLease := !v.site.GetArbiterRecord().IsLeaseWaived() && kv.Epoch(v.progress.GetLeaseEpoch()) >= epoch
	return v.progress.GetTimeline() == v.site.Mode.Timeline && (hasLease || kv.Timestamp(v.progress.Cut).Epoch() >= epoch)
}

func (v *siteView) isDead(node kv.NodeID) bool { return slices.Contains(v.liveness.Dead, uint32(node)) }

// listReplicas returns the site's nodes that should have a replica of shard, this node first.
func (v *siteView) listReplicas(shard kv.ShardID) (nodes []kv.NodeID) {
	for _, id := range v.site.Shards[shard].Nodes {
		if node := kv.NodeID(id); node == v.config.Node {
			nodes = slices.Insert(nodes, 0, node)
		} else {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// findTimeline returns the timeline on which timestamp was issued.
func (v *siteView) findTimeline(timestamp kv.Timestamp) uint64 {
	timestamp = max(timestamp, 1)
	id := wire.FindTimelineAt(v.site.Timelines, timestamp)
	for _, timeline := range v.site.Timelines {
		if timeline.Id != id {
			continue
		}
		for _, continuation := range slices.Backward(timeline.Continuations) {
			if continuation.GetBoundary() < timestamp {
				return continuation.Id
			}
		}
	}
	return id
}

// findNextFork returns the lowest fork or start of a continuation above timestamp, or kv.MaxTimestamp.
func (v *siteView) findNextFork(timestamp kv.Timestamp) kv.Timestamp {
	next := kv.MaxTimestamp
	for _, timeline := range v.site.Timelines {
		if fork := kv.Timestamp(timeline.ForkTimestamp); fork > timestamp {
			next = min(next, fork)
		}
		for _, continuation := range timeline.Continuations {
			if start := continuation.GetBoundary(); start > timestamp {
				next = min(next, start)
			}
		}
	}
	return next
}
