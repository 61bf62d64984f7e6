package control

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// lostStateVersionGap exceeds the state versions that a primary can have lost with its history.
const lostStateVersionGap = 1 << 20

// getMinStateVersion returns the version to which next, the successor of current, must rise. After a
// rollback, the other site and the nodes that were spared would ignore a fence below the versions that they know.
func getMinStateVersion(current, next *wire.SiteState) uint64 {
	if cause := next.Fence.GetCause(); cause == wire.Fence_LOST_HISTORY && cause != current.Fence.GetCause() {
		return next.Version + lostStateVersionGap
	}
	return getPromotionTerm(next)
}

// adoptStandbyProgress copies the standby's cuts into a primary's progress. The cut of another history confirms
// nothing, so a primary that has just started acknowledges no write until all shards have checked theirs.
func (l *leader) adoptStandbyProgress(progress *wire.SiteProgress) {
	checks := &l.shards.Histories
	progress.AwaitsHistoryCheck = l.progress.Cut == 0 && !checks.IsCommon()
	if remote := l.link.getStandbyProgress(progress.Timeline); remote != nil && !progress.AwaitsHistoryCheck && checks.LostCount == 0 {
		progress.Cut, progress.VisibleCut, progress.VisibleWallTime = remote.Cut, remote.VisibleCut, remote.VisibleWallTime
		progress.Backlogs = remote.Backlogs
	}
}

// mayHoldOtherHistory reports whether a rejoining standby has applied nothing from its new primary.
// Only that shows that the primary has accepted the commits up to the fork.
func (l *leader) mayHoldOtherHistory(applied kv.Timestamp) bool {
	procedure := l.state.SiteProcedure
	return isRunning(procedure) && procedure.Kind == pb.ProcedureKind_REJOIN && uint64(applied) <= l.state.Mode.ForkTimestamp
}

// listDivergedShards returns the shards in which the standby has commits that the primary lacks.
func (l *leader) listDivergedShards() []uint32 {
	if primary := l.link.beacon.GetProgress(); l.state.Mode.Role.IsStandby() && primary.GetTimeline() == l.state.Mode.Timeline {
		return primary.DivergedShards
	}
	return l.shards.Histories.DivergedShards
}
