package shard

import (
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
)

// `node remove` of a dead standby node re-forms each group that needs that node, which makes its replica obsolete. If the
// primary lost the shard's majority before the refill, the removed disk would have confirmed commits that nothing can use.
// So a replica re-forms such a group only if it has the cut. Otherwise it first stages the rows at the cut, without
// leading. Until those are durable the old group is intact, and a node that returns continues it.

var errReplacementBehind = errors.New("the staged rows are below the site's cut")

// isReplacingRemovedNode reports whether a quorum recovery would give up a replica on a dead node that is being removed.
func (i *importer) isReplacingRemovedNode() bool {
	target := i.site.GetMembershipTarget()
	if !target.GetRequiresStagedRefills() || !i.site.Mode.Role.IsStandby() {
		return false
	}
	// Only a leader can follow a fork, or export what a stale base has.
	if mode := i.state.Mode(); i.state.IsStale() || mode.Version != 0 && mode.Timeline != i.site.Mode.Timeline {
		return false
	}
	return slices.ContainsFunc(i.site.Shards[i.shard].ListPossibleHosts(), func(node uint32) bool {
		// The disks that `rejoin --lost` has named are given up already.
		return slices.Contains(target.Lost, node) && !slices.Contains(i.site.LostNodes, node)
	})
}

// hasSiteCut reports whether the log or the durably staged rows reach the site's cut, or the outage logs that lead to it.
func (i *importer) hasSiteCut() bool {
	cut := kv.Timestamp(i.site.progress.Cut)
	if logs := i.site.ListOutageLogs(i.shard); len(logs) > 0 {
		cut = kv.Timestamp(logs[0].Start)
	}
	// A node that has just started does not know the cut.
	isInLog := cut != 0 && i.state.ResolvedTimestamp() >= cut
	return isInLog || i.catchUp.hasRetainedRefill() && i.catchUp.refill.rowsTimestamp >= cut
}

// setAwaitsReplacementRefill starts or ends the wait of a group's best survivor for the rows at the cut.
func (i *importer) setAwaitsReplacementRefill(isAwaited bool) {
	switch {
	case !isAwaited:
		i.replacement = nil
	case i.replacement == nil:
		i.env.Logger().Info("fetching a shard's rows from the primary before its removed replica is given up", "shard", i.shard)
		i.replacement = changestream.NewReceiver(i.env, changestream.SoleLeadership{}, i.shard, i.site.Mode.Timeline, i.state.ResolvedTimestamp(), i.describeHistoryEnd())
	case i.catchUp.hasRetainedRefill():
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
}

// maybeStartReplacementRefill fetches the rows at the cut, so that the site can be promoted as soon as they are installed.
func (i *importer) maybeStartReplacementRefill() {
	if source, progress := i.replacement.GetSource(), i.site.progress; source != 0 {
		timestamp := max(kv.Timestamp(max(progress.Cut, progress.RefillTimestamp)), i.state.ResolvedTimestamp()+1)
		i.fetchRefill(&catchUp{refill: &refill{timeline: i.site.Mode.Timeline, timestamp: timestamp, replacement: i.replacement}}, source)
	}
}
