package failover

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A primary's restored disks serve nothing until the standby has checked them, or an operator waives that. A lifted lag
// limit is no waiver: it may be from those disks, or from before their restore. So a waiver names the processes that it is for.

// waiveRestoreChecks is part of each command that lets a primary go on without its standby.
func (t *transition) waiveRestoreChecks() {
	if t.hasUnwaivedRestore() {
		t.edit().WaivedProcessIds = t.Nodes.RestoredProcessIDs
	}
}

func (t *transition) hasUnwaivedRestore() bool {
	return !IsRestoreWaived(t.state.WaivedProcessIds, t.Nodes.RestoredProcessIDs)
}

// IsRestoreWaived reports whether waivedIDs, which is wire.SiteState.WaivedProcessIds, has all of restoredIDs.
func IsRestoreWaived(waivedIDs, restoredIDs []uint64) bool {
	return !slices.ContainsFunc(restoredIDs, func(id uint64) bool { return !slices.Contains(waivedIDs, id) })
}

// isLimitKnownLifted is false while a shard on restored disks awaits its check. The
// limit may have returned after those disks were copied, and the standby would then rely on it.
func (t *transition) isLimitKnownLifted() bool {
	return t.state.LimitLiftedReason != "" && (t.Shards.RestoredCount == 0 || !t.hasUnwaivedRestore())
}

// NeedsRestoreWaiver reports whether restored disks wait for wire.SiteState.WaivedProcessIds although the lag limit is lifted.
// Without a standby, that applies only if a restore can affect some shards and not others.
func NeedsRestoreWaiver(state *wire.SiteState) bool {
	isOnOtherNodes := func(shard *wire.Placement) bool {
		first := state.Shards[0].Nodes
		return len(shard.Nodes) != len(first) || slices.ContainsFunc(shard.Nodes, func(node uint32) bool { return !slices.Contains(first, node) })
	}
	return state.Allows(version.V3) && (state.LimitState != wire.LimitState_LIMIT_NO_STANDBY || slices.ContainsFunc(state.Shards, isOnOtherNodes))
}

// isPartlyRestored reports whether some shards await the check of restored disks, and others may have later parts of their transactions.
func (t *transition) isPartlyRestored() bool {
	return t.Shards.RestoredCount > 0 && t.Shards.RestoredCount < len(t.state.Shards) && t.hasUnwaivedRestore()
}

// requireWholeRestore refuses a waiver that can leave partial transactions.
func (t *transition) requireWholeRestore() error {
	if !t.state.Allows(version.V3) || !t.isPartlyRestored() {
		return nil
	}
	alternative := "start the standby, which checks them"
	if t.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY {
		alternative = "restore a backup"
	}
	return fmt.Errorf("%d of the %d shards of site %q are on copied or restored disks. To keep transactions whole, %s. "+
		"Otherwise run `plimsoll standby suspend --allow-partial-transactions`: if those disks are older than a cross-shard transaction, it then stays on its other shards",
		t.Shards.RestoredCount, len(t.state.Shards), t.state.Site, alternative)
}

// maybeWaiveRestoreWithoutStandby needs a leader of every shard, because only then does RestoredCount cover a majority of each.
func (t *transition) maybeWaiveRestoreWithoutStandby() {
	if NeedsRestoreWaiver(t.state) && t.Shards.PendingCount == 0 && len(t.Shards.Leaderless) == 0 && !t.isPartlyRestored() {
		t.waiveRestoreChecks()
	}
}
