package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
	"github.com/jinhai-freight/plimsoll/internal/site/sequencer"
)

// maybeMarkReplacement precedes the adoption of next. It marks an empty disk, or a reinitialized one in a site that has run without it.
func (a *Agent) maybeMarkReplacement(next *wire.SiteState) {
	isReinitialized := a.state.Version == a.config.InitialState.Version && next.HasStartedShards && next.Version > a.state.Version+1
	if !a.hasState || isReinitialized && !a.hasOriginalDisk(next) {
		a.restore.MarkReplacement()
	}
}

// getRestoreStatus includes an unvouched disk, which may turn out to be a restored one.
func (a *Agent) getRestoreStatus() detector.RestoreStatus {
	status := a.restore.GetStatus()
	status.IsUnvouched, status.HasOriginalDisk = a.isHeld(), a.hasOriginalDisk(a.state)
	status.IsUnchecked = status.IsUnchecked || status.IsUnvouched
	return status
}

func (a *Agent) updateRestoreCheck() {
	evidence := restorecheck.Evidence{HasState: a.hasState, IsStateConfirmed: a.isStateConfirmed, IsCheckedByOtherSite: a.isCheckedByOtherSite}
	if a.leader != nil && a.leader.hasUnrecordedRestore(a.state) {
		// Learners cannot check a sole voter, so its mark must outlast a crash until the state records the restore.
		evidence.IsStateConfirmed = false
	}
	if a.restore.UpdateMarks(a.state, evidence) {
		a.publishLiveness()
		a.sendHeartbeats(true)
	}
}

// isCheckedByOtherSite reports whether the other site has accepted the history of all shards, or an operator has waived that.
func (a *Agent) isCheckedByOtherSite() bool {
	if isStandby(a.state) {
		// A disk that is trusted before the new instance would grant leases for the originals' instance.
		if a.hasRestoredGroup(a.state) && !slices.Contains(a.state.InstanceProcessIds, a.settings.ProcessId) {
			return false
		}
		// At a fork, a former primary's shard claims every commit up to it. Only a batch above the fork confirms that.
		return a.hasRegainedCut() && a.progress.Watermark > a.state.Mode.ForkTimestamp
	}
	return restorecheck.IsWaived(a.state, []uint64{a.settings.ProcessId}) || a.progress.Watermark != 0 && a.isCheckedByLeader()
}

// findRestorePoint returns the lowest RestoreReport.CompleteUpTo under mode or nil, and the number of shards without a report.
func (table shardTable) findRestorePoint(mode *wire.Mode) (completeUpTo *uint64, pendingCount int) {
	for index := range table {
		if entry := &table[index]; !entry.HasApplied(mode) || entry.Restore == nil {
			pendingCount++
		} else if completeUpTo == nil || entry.Restore.CompleteUpTo < *completeUpTo {
			completeUpTo = new(entry.Restore.CompleteUpTo)
		}
	}
	return completeUpTo, pendingCount
}

// compareRestoredShards aggregates the restore reports of a primary's shards under mode (H10).
func (table shardTable) compareRestoredShards(mode *wire.Mode) (comparison failover.RestoreComparison) {
	completeUpTo, pendingCount := table.findRestorePoint(mode)
	if comparison.PendingCount = pendingCount; pendingCount > 0 {
		return comparison
	}
	comparison.CompleteUpTo = completeUpTo
	var checksum uint64
	for index := range table {
		if report := table[index].Restore; isSameTimestamp(report.CheckedAfter, completeUpTo) {
			checksum += report.Checksum
			comparison.HasMismatch = comparison.HasMismatch || report.HasMergedCommits
		} else {
			comparison.PendingCount++
		}
	}
	comparison.HasMismatch = comparison.HasMismatch || comparison.PendingCount == 0 && checksum != 0
	return comparison
}

// isSameTimestamp compares two optional fields.
func isSameTimestamp(left, right *uint64) bool {
	return left == right || left != nil && right != nil && *left == *right
}

// skipRestoredEpochs precedes the first request to restored disks. The copy of the control
// group may be older than that of a shard, and reads at its epochs would miss that shard's commits.
func (l *leader) skipRestoredEpochs() {
	var highest kv.Epoch
	for index := range l.monitor.table {
		entry := &l.monitor.table[index]
		highest = max(highest, kv.Timestamp(max(entry.GetResolvedTimestamp(), entry.GetLastCommitTimestamp())).Epoch())
	}
	if highest >= l.sequencer.GetNextEpoch() {
		// The sequencer that issued highest may have used the rest of its range.
		l.sequencer.RaiseFloor(highest + sequencer.RangeSize)
		l.sequencer.MaybeReserve()
	}
}
