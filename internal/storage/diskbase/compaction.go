package diskbase

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
	"github.com/jinhai-freight/plimsoll/internal/sys/background"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

const (
	stallPollInterval  = 50 * time.Millisecond
	fullDiskRetryDelay = 30 * time.Second
	// maxMigrationDebtBytes is the most that a migration adds to a base's debt, and so sets its rate.
	maxMigrationDebtBytes = 128 << 20
)

// compactor runs the background steps of one base, one at a time, when the scheduler allows.
type compactor struct {
	client *schedulerClient
	// runStep returns false if nothing more is due.
	runStep                func() bool
	isRunning, isRequested atomic.Bool
	// nextReclaimTime delays the merges that reserve space after one has filled the disk. Only runStep uses it and surveys.
	nextReclaimTime time.Time
	surveys         surveySchedule
	// purge is nil unless Engine.Purge is running.
	purge atomic.Pointer[tiers.Purge]
	// lacksSpace is set if the last reservation of space was refused.
	lacksSpace atomic.Bool
}

func newCompactor(scheduler *compactionScheduler, runStep func() bool) *compactor {
	created := &compactor{runStep: runStep}
	created.client = scheduler.register(created.startStep)
	return created
}

// requestStep makes sure that runStep is called later.
func (c *compactor) requestStep() {
	c.isRequested.Store(true)
	c.client.requestSlot()
}

func (c *compactor) startStep() bool {
	if !c.isRunning.CompareAndSwap(false, true) {
		return false
	}
	c.isRequested.Store(false)
	go func() {
		hasMore := c.runStep()
		if c.isRunning.Store(false); hasMore || c.isRequested.Load() {
			c.client.requestSlot()
		}
		c.client.releaseSlot()
	}()
	return true
}

// runInBackground calls job unless the base is closing, and reports its failure to the engine. It returns true if job succeeded.
func (b *base) runInBackground(description string, job func() error) bool {
	if !b.beginUse() {
		return false
	}
	defer b.endUse()
	err := job()
	if err != nil && !errors.Is(err, storage.ErrClosed) {
		b.engine.reportFailure(fmt.Errorf("%s %s: %w", description, b.directory, err))
	}
	return err == nil
}

func (b *base) runCompactionStep() (hasRun bool) {
	hasSucceeded := b.runInBackground("compact", func() (err error) {
		b.maybeStartSurvey()
		defer b.scheduleSurvey()
		space := spaceReservation{base: b}
		defer space.release()
		hasRun, err = b.tree.Compact(tiers.CompactionOptions{
			IsSpaceLow: b.engine.isSpaceLow(), ReserveSpace: space.reserve, Purge: b.compactor.getPendingPurge(),
			HasOlderRows: b.state.Load().hasLevels(), Poll: b.newPoll(),
			Apply: func(edit *tiers.Edit) error { return b.commitEdit(edit, func(*state) error { return nil }) },
		})
		if !hasRun {
			hasRun, err = b.runMigrationStep()
		}
		if isTableWriteRefused(err) {
			// The output has been deleted, which leaves the space to the log and to checkpoints.
			b.engine.options.Logger.Warn("the disk is too full for a compaction", "directory", b.directory)
			hasRun, err, b.compactor.nextReclaimTime = false, nil, time.Now().Add(fullDiskRetryDelay)
			time.AfterFunc(fullDiskRetryDelay, b.retryCompaction)
		}
		b.compactionFailure.Store(&err)
		return err
	})
	return hasSucceeded && hasRun
}

// isTableWriteRefused reports whether a full disk has ended a step before it changed the base.
func isTableWriteRefused(err error) bool {
	cause, isPathError := errors.AsType[*os.PathError](err)
	return isPathError && fsutil.IsDiskFull(cause) && hasExtension(cause.Path, tiers.TableExtension)
}

func (b *base) retryCompaction() {
	if b.beginUse() {
		defer b.endUse()
		b.compactor.requestStep()
	}
}

// newPoll returns the function that a long job calls for each row.
func (b *base) newPoll() func() error {
	var yielder background.Yielder
	return func() error {
		if yielder.CountRow(); b.closing.Load() {
			return storage.ErrClosed
		}
		return nil
	}
}

// waitForCompactions bounds read amplification. While checkpoints wait, the delta
// grows and admission slows the writes to this shard.
func (b *base) waitForCompactions() error {
	for b.tree.GetStats().IsStalled || !b.format.allowsTiers() && b.levels.Load().getMetrics().isStalled {
		if b.closing.Load() {
			return storage.ErrClosed
		}
		if failure := b.compactionFailure.Load(); failure != nil && *failure != nil {
			return *failure
		}
		time.Sleep(stallPollInterval)
		b.commitMutex.Lock()
		b.refreshLevels()
		b.commitMutex.Unlock()
	}
	return nil
}

// getCompactionDebt estimates the bytes that compactions are due to write, and reports whether they should not be paced.
func (b *base) getCompactionDebt() (debtBytes int64, isUrgent bool) {
	tree, source := b.tree.GetStats(), b.levels.Load().getMetrics()
	if b.state.Load().FormatVersion == levelsFormatVersion {
		return source.debtBytes, source.isBehind
	}
	return tree.DebtBytes + reclaimDebtFactor*b.tree.GetReclaimedInputBytes() + min(source.diskBytes, maxMigrationDebtBytes), tree.IsBehind
}

// getCompactionUrgency is 1 or more if compactions must not yield the disk to the log.
func (b *base) getCompactionUrgency() float64 {
	if b.closing.Load() || b.state.Load().FormatVersion == levelsFormatVersion && b.levels.Load().getMetrics().isBehind {
		return 1
	}
	return b.tree.GetStats().Urgency
}
