package failover

import "slices"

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
