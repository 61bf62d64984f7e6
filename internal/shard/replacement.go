package shard

import (
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
)

// The removal or evacuation of a dead standby node re-forms each group that needs that node, which makes its replica obsolete. If the
// primary lost the shard's majority before the refill, the removed disk would have confirmed commits that nothing can use.
// So a replica re-forms such a group only if it has the cut. Otherwise it first stages the rows at the cut, without
// leading. Until those are durable the old group is intact, and a node that returns continues it.

var errReplacementBehind = errors.New("the staged rows are below the site's cut")

// hasHostAmong reports whether one of nodes may have a replica of a standby's shard. The disks that `rejoin --lost` has named are given up already.
func (i *importer) hasHostAmong(nodes []uint32) bool {
	return slices.ContainsFunc(nodes, func(node uint32) bool {
		return i.site.Mode.Role.IsStandby() && i.site.mayHost(i.shard, kv.NodeID(node)) && !slices.Contains(i.site.LostNodes, node)
	})
}

// isEvacuating reports whether a quorum recovery would give up a replica on a dead node that no operator has named.
func (i *importer) isEvacuating() bool { return i.hasHostAmong(i.site.ListEvacuatedNodes()) }

// isReplacingRemovedNode reports whether a quorum recovery would give up a replica on a dead node that is being removed or evacuated.
func (i *importer) isReplacingRemovedNode() bool {
	target := i.site.GetMembershipTarget()
	if !i.isEvacuating() && (!target.GetRequiresStagedRefills() || !i.hasHostAmong(target.Lost)) {
		return false
	}
	// Only a leader can follow a fork, or export what a stale base has.
	mode := i.state.Mode()
	return !i.state.IsStale() && (mode.Version == 0 || mode.Timeline == i.site.Mode.Timeline)
}

// hasSiteCut reports whether the log or the durably staged rows give the shard the site's cut.
func (i *importer) hasSiteCut() bool {
	cut, logs, inLog := kv.Timestamp(i.site.progress.Cut), i.site.ListOutageLogs(i.shard), i.state.ResolvedTimestamp()
	if len(logs) > 0 {
		// The lost replica may have released the segments that would continue this one.
		inLog = min(inLog, max(kv.Timestamp(logs[0].Start), i.state.GetCheckedTimestamp()))
	}
	// A node that has just started does not know the cut.
	if cut != 0 && inLog >= cut {
		return true
	}
	if !i.catchUp.hasRetainedRefill() || i.isStagedRefillBehind() {
		return false
	}
	// Later rows would end the cut, which the dead node's disk still has (O5). A new standby has none to lose.
	lacksCut := cut == 0 && i.site.progress.Timeline == i.site.Mode.Timeline && len(logs) == 0 && !i.isEvacuating()
	return i.catchUp.refill.rowsTimestamp <= cut || lacksCut
}

// isStagedRefillBehind reports whether the retained refill reaches neither the site's cut nor the outage logs that lead to it.
func (i *importer) isStagedRefillBehind() bool {
	required := i.site.progress.Cut
	if _, logs := i.site.SplitOutageLogs(i.shard); len(logs) > 0 {
		required = logs[0].Start
	}
	return uint64(i.catchUp.refill.rowsTimestamp) < required || i.catchUp.refill.timeline != i.site.Mode.Timeline
}

// setAwaitsReplacementRefill starts or ends the wait of a group's best survivor for the rows at the cut.
func (i *importer) setAwaitsReplacementRefill(isAwaited bool) {
	switch {
	case !isAwaited:
		i.replacement = nil
	case i.replacement == nil || i.replacement.GetTimeline() != i.site.Mode.Timeline:
		i.env.Logger().Info("fetching a shard's rows from the primary before its removed replica is given up", "shard", i.shard)
		i.replacement = changestream.NewReceiver(i.env, changestream.SoleLeadership{}, i.shard, i.site.Mode.Timeline, i.state.ResolvedTimestamp(), i.describeHistoryEnd())
	case i.catchUp.hasRetainedRefill() && i.isStagedRefillBehind():
		i.cancelCatchUp(errReplacementBehind)
	}
}

// tickReplacement subscribes to the change stream with a closed window. That finds the primary's
// leader, and answers the challenges without which a restarted primary serves no refill (H3).
func (i *importer) tickReplacement() {
	i.replacement.SetVersion(i.scratch.Version)
	i.replacement.SetSubscription(i.site.Version, i.site.FindOpenOutageLog(i.shard) != nil)
	i.replacement.SetHistoryEndDigest(i.describeHistoryEnd().EndDigest)
	i.replacement.SetSiteCut(kv.Timestamp(i.site.progress.Cut))
	i.replacement.Tick(i.state, 0, i.site.remoteNodes)
	if now := i.env.Now(); now >= i.nextReplacementReport && i.site.Allows(version.V5) && i.isFetchingReplacement() {
		report := &wire.ShardReport{Shard: uint32(i.shard), Refill: wire.Refill_REFILL_FETCHING}
		i.catchUp.describeFetch(report)
		i.env.Send(i.site.self, &wire.ReplacementReport{Node: uint32(i.site.self), Report: report})
		i.nextReplacementReport = now + timing.ReportRepeatInterval
	}
}

func (i *importer) isFetchingReplacement() bool {
	return i.replacement != nil && !i.catchUp.hasRetainedRefill()
}

// maybeStartReplacementRefill fetches the rows at the cut, so that the site can be promoted as soon as they are installed.
func (i *importer) maybeStartReplacementRefill() {
	if source, progress := i.replacement.GetSource(), i.site.progress; source != 0 {
		timestamp := max(kv.Timestamp(max(progress.Cut, progress.RefillTimestamp)), i.state.ResolvedTimestamp()+1)
		i.fetchRefill(&catchUp{refill: &refill{timeline: i.site.Mode.Timeline, timestamp: timestamp, replacement: i.replacement}}, source)
	}
}
