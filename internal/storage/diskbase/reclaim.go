package diskbase

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

const (
	// defaultDeletionSettleTime exceeds timing.IdleCheckpointInterval, so that a steady stream of deletions never counts as finished.
	defaultDeletionSettleTime = 75 * time.Second
	// A batch continues a deletion if it has at least 1/continuedDeletionDivisor of the deletions of its largest batch.
	continuedDeletionDivisor = 8
	// surveyedBytesPerSecond spaces the surveys of a large base, which bounds their reads.
	surveyedBytesPerSecond = 400 << 20
	// surveysPerSettleTime spaces those of a small one.
	surveysPerSettleTime = 8
	// A merge that frees deleted rows adds reclaimDebtFactor times its input to the debt, and so takes about 15 s.
	reclaimDebtFactor = 4
)

// surveySchedule decides when a base looks for deleted rows. It belongs to the compaction step.
type surveySchedule struct {
	// deletionCount is the last result of Tree.GetBatchDeletionCount, and peakCount its largest increase since a deletion has finished.
	deletionCount, peakCount int64
	hasNewDeletions          bool
	// settleTime is when the deletion counts as finished, or zero. nextTime is the earliest start of a survey.
	settleTime, nextTime time.Time
	timer                *time.Timer
}

// maybeStartSurvey surveys while deletions arrive, and more thoroughly once they have ended.
func (b *base) maybeStartSurvey() {
	s, now, delay := &b.compactor.surveys, time.Now(), b.engine.options.DeletionSettleTime
	addedCount := b.tree.GetBatchDeletionCount() - s.deletionCount
	s.deletionCount, s.peakCount, s.hasNewDeletions = s.deletionCount+addedCount, max(s.peakCount, addedCount), s.hasNewDeletions || addedCount > 0
	// The first step stands for the deletions before the restart.
	if s.timer == nil || addedCount > s.peakCount/continuedDeletionDivisor {
		s.settleTime = now.Add(delay)
	}
	isSettled := !s.settleTime.IsZero() && !now.Before(s.settleTime)
	if (isSettled || s.hasNewDeletions) && !now.Before(s.nextTime) && !b.tree.IsSurveying() {
		policy := tiers.OngoingDeletion
		if isSettled {
			policy, s.settleTime, s.peakCount = tiers.FinishedDeletion, time.Time{}, 0
		}
		b.tree.StartSurvey(policy)
		s.hasNewDeletions, s.nextTime = false, now.Add(max(delay/surveysPerSettleTime, time.Duration(b.tree.GetStats().BottomBytes/surveyedBytesPerSecond)*time.Second))
	}
}

// scheduleSurvey ends a step. It arranges one for the next survey, since an idle base may have no commit to start it.
func (b *base) scheduleSurvey() {
	s := &b.compactor.surveys
	if s.timer == nil {
		s.timer = time.AfterFunc(b.engine.options.DeletionSettleTime, b.retryCompaction)
	} else if !s.settleTime.IsZero() {
		s.timer.Reset(max(time.Until(s.settleTime), time.Until(s.nextTime), b.engine.options.DeletionSettleTime/surveysPerSettleTime))
	}
}

// spaceReservation is the disk space of one compaction step.
type spaceReservation struct {
	base      *base
	byteCount int64
}

// reserve keeps the outputs of the node's optional merges, and the tables that they have replaced but views still need, within
// half of the free space. The log and the checkpoints need the rest. After a refusal, a later survey tries again.
func (r *spaceReservation) reserve(outputBytes int64) bool {
	b := r.base
	if time.Now().After(b.compactor.nextReclaimTime) {
		// If the free space is unknown, a merge that fills the disk is abandoned.
		usage, err := b.engine.options.FS.GetDiskUsage(b.directory)
		if totalBytes := b.engine.reservedBytes.Add(outputBytes); err != nil || totalBytes+b.engine.sumReplacedBytes() <= int64(usage.AvailBytes/2) {
			r.byteCount += outputBytes
			b.compactor.lacksSpace.Store(false)
			return true
		}
		b.engine.reservedBytes.Add(-outputBytes)
	}
	if s := &b.compactor.surveys; s.settleTime.IsZero() {
		s.settleTime = time.Now().Add(b.engine.options.DeletionSettleTime)
	}
	b.compactor.lacksSpace.Store(true)
	return false
}

func (r *spaceReservation) release() { r.base.engine.reservedBytes.Add(-r.byteCount) }

func (engine *Engine) sumReplacedBytes() (total int64) {
	for _, b := range engine.listOpenBases() {
		total += b.tree.GetReplacedBytes()
	}
	return total
}

func (engine *Engine) isSpaceLow() bool {
	return engine.options.IsSpaceLow != nil && engine.options.IsSpaceLow()
}

// getKeyListBudget returns the size to which a commit trims the key lists. While space is low, they keep
// their size, or their share of an eighth of the free space. They would otherwise take what a deletion frees.
func (b *base) getKeyListBudget() int64 {
	options := &b.engine.options
	budgetBytes := max(b.engine.getShare(options.DiffBudgetBytes), b.getTableBytes()*options.DiffBudgetPercent/100)
	if !b.engine.isSpaceLow() {
		return budgetBytes
	}
	usage, err := options.FS.GetDiskUsage(b.directory)
	if err != nil {
		return budgetBytes
	}
	return min(budgetBytes, max(b.state.Load().sumKeyListBytes(), b.engine.getShare(int64(usage.AvailBytes/8))))
}
