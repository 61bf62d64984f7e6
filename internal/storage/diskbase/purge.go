package diskbase

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

const purgePollInterval = 250 * time.Millisecond

// Errors of Engine.Purge.
var (
	ErrPurgeRunning = errors.New("another compact command is running on this node")
	ErrNotMigrated  = errors.New("a replica still has rows in the storage format of deployment version 1")
)

// PurgeProgress describes a call of Engine.Purge.
type PurgeProgress struct {
	// DoneBytes and RemainingBytes are the input of the merges.
	DoneBytes, RemainingBytes int64
	// Each replica is in at most one of these states. It waits for the checkpoint with the request's
	// timestamp, merges, waits for the space of a merge, or waits for views and pins to release the replaced tables.
	CheckpointingCount, MergingCount, LackingSpaceCount, ReleasingCount int
}

// Purge removes the values in keys that were deleted or overwritten at or below timestamp from the tables of all open bases,
// and returns once those files are deleted. It calls report a few times per second, and stops if that fails.
func (engine *Engine) Purge(ctx context.Context, keys kv.Range, timestamp kv.Timestamp, report func(PurgeProgress) error) error {
	if !engine.purgeMutex.TryLock() {
		return ErrPurgeRunning
	}
	defer engine.purgeMutex.Unlock()
	defer func() {
		for _, b := range engine.listOpenBases() {
			b.compactor.purge.Store(nil)
			b.needsCheckpoint.Store(false)
		}
	}()
	for {
		var progress PurgeProgress
		bases := engine.listOpenBases()
		if slices.ContainsFunc(bases, func(b *base) bool { return b.state.Load().hasLevels() }) {
			return ErrNotMigrated
		}
		for _, b := range bases {
			if b.beginUse() {
				b.advancePurge(keys, timestamp, &progress)
				b.endUse()
			}
		}
		if err := report(progress); err != nil || progress.CheckpointingCount+progress.MergingCount+progress.LackingSpaceCount+progress.ReleasingCount == 0 {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(purgePollInterval):
		}
	}
}

// advancePurge adds b to progress.
func (b *base) advancePurge(keys kv.Range, timestamp kv.Timestamp, progress *PurgeProgress) {
	hasCheckpoint, purge := b.state.Load().Timestamp >= timestamp, b.compactor.purge.Load()
	if purge == nil {
		if purge = b.tree.NewPurge(keys); hasCheckpoint {
			b.compactor.purge.Store(purge)
			b.compactor.lacksSpace.Store(false)
			b.compactor.requestStep()
		}
	}
	doneBytes, remainingBytes, isMerged := purge.GetProgress()
	progress.DoneBytes, progress.RemainingBytes = progress.DoneBytes+doneBytes, progress.RemainingBytes+remainingBytes
	// Only a checkpoint replaces the view of the replica, and with it the tables that merges have replaced.
	needsCheckpoint := true
	switch {
	case !hasCheckpoint:
		progress.CheckpointingCount++
	case !isMerged && b.compactor.lacksSpace.Load():
		progress.LackingSpaceCount++
	case !isMerged:
		progress.MergingCount, needsCheckpoint = progress.MergingCount+1, false
	case b.tree.HasReplacedTables(purge):
		progress.ReleasingCount++
	default:
		needsCheckpoint = false
	}
	b.needsCheckpoint.Store(needsCheckpoint)
}

// NeedsCheckpoint implements storage.CheckpointRequester.
func (b *base) NeedsCheckpoint() bool { return b.needsCheckpoint.Load() }

// getPendingPurge returns the Purge that has merges left, or nil.
func (c *compactor) getPendingPurge() *tiers.Purge {
	purge := c.purge.Load()
	if purge != nil {
		if _, _, isDone := purge.GetProgress(); isDone {
			return nil
		}
	}
	return purge
}
