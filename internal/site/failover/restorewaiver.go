package failover

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A primary's restored disks serve nothing until the standby has checked them, or an operator waives that. A lifted lag
// limit is no waiver: it may be from those disks, or from before their restore. So a waiver names the processes that it is for.

// RestoredGroups are the groups that have most of their replicas on restored disks that nothing has checked.
type RestoredGroups struct {
	// ShardCount shards may lack commits.
	ShardCount int
	// HasControlGroup means that the site may have lost epochs, votes and cuts, and that its originals may have a control leader.
	HasControlGroup bool
}

// IsEmpty reports whether no group depends on restored disks.
func (groups RestoredGroups) IsEmpty() bool { return groups == RestoredGroups{} }

// waiveRestoreChecks is part of each command that lets a primary go on without its standby.
func (t *transition) waiveRestoreChecks() {
	if t.hasUnwaivedRestore() {
		t.edit().WaivedProcessIds = t.Nodes.RestoredProcessIDs
	}
}

// acceptRestoredDisks lets the site's restored disks serve. If a group depends on them, it starts a timeline and returns true.
func (t *transition) acceptRestoredDisks() bool {
	isDiscontinuity := t.hasUnwaivedGroup()
	if t.waiveRestoreChecks(); isDiscontinuity {
		t.continueTimeline()
	}
	return isDiscontinuity
}

// continueWithoutStandby follows the authorization of a suspension. Until the standby
// has confirmed a cut since the site started, the site cannot tell that start from a rollback of its disks.
func (t *transition) continueWithoutStandby() {
	// Under a lifted limit, the authorization changes the state only for a site that has restarted.
	enablesWrites := t.state.IsLimitEnforced() || t.isChanged
	mayBeRolledBack := t.Cut == 0 && t.state.HasOtherSite() && !t.state.IsAwaitingStandby()
	if !t.acceptRestoredDisks() && enablesWrites && mayBeRolledBack {
		t.continueTimeline()
	}
}

func (t *transition) hasUnwaivedRestore() bool {
	return !IsRestoreWaived(t.state.WaivedProcessIds, t.Nodes.RestoredProcessIDs)
}

func (t *transition) hasUnwaivedGroup() bool {
	return !t.Shards.Restored.IsEmpty() && t.hasUnwaivedRestore()
}

// IsRestoreWaived reports whether waivedIDs, which is wire.SiteState.WaivedProcessIds, has all of restoredIDs.
func IsRestoreWaived(waivedIDs, restoredIDs []uint64) bool {
	return !slices.ContainsFunc(restoredIDs, func(id uint64) bool { return !slices.Contains(waivedIDs, id) })
}

// isLimitKnownLifted is false while a group on restored disks awaits its check. The
// limit may have returned after those disks were copied, and the standby would then rely on it.
func (t *transition) isLimitKnownLifted() bool {
	return !t.state.IsLimitEnforced() && !t.hasUnwaivedGroup()
}

// NeedsRestoreComparison reports whether a restore can give a primary's shards different ages. That is possible even if
// all are on the same nodes, because the newest disk may have been behind the others in one shard.
func NeedsRestoreComparison(state *wire.SiteState) bool {
	hasOtherNode := func(shard *wire.Placement) bool {
		return len(shard.Nodes) > 1 || !slices.Equal(shard.Nodes, state.Shards[0].Nodes)
	}
	return state.Mode.Role.IsPrimary() && len(state.Shards) > 1 && slices.ContainsFunc(state.Shards, hasOtherNode)
}

// RestoreComparison says whether the shards of a primary with restored disks have the same cross-shard commits (H10).
type RestoreComparison struct {
	// CompleteUpTo is wire.SiteProgress.RestoredUpTo. PendingCount shards have not answered it.
	CompleteUpTo *uint64
	PendingCount int
	// HasMismatch means that a later commit is missing from a participant, or is in tables, where it cannot be compared.
	HasMismatch bool
}

// IsWhole reports whether the restore has left no partial transaction.
func (c RestoreComparison) IsWhole() bool { return c.PendingCount == 0 && !c.HasMismatch }

// isPartlyRestored reports whether some shards await the check of restored disks, and others may have later parts of their transactions.
func (t *transition) isPartlyRestored() bool {
	return t.Shards.Restored.ShardCount > 0 && t.Shards.Restored.ShardCount < len(t.state.Shards) && t.hasUnwaivedRestore()
}

// requireWaivableRestore refuses a waiver that can start a second primary, unless isOverridden, or leave partial transactions.
func (t *transition) requireWaivableRestore(isOverridden bool) error {
	// Copies from before `standby attach` know of no standby, which has later commits and may have been promoted.
	if t.Nodes.MayHaveMissedAttachment && t.hasUnwaivedGroup() && !isOverridden {
		return OverrideError{error: errors.New("the restored disks may be older than `plimsoll standby attach`, so promote the other site, unless it was never attached; " +
			wire.FormatOverrideCommand("standby suspend"))}
	}
	// The disks may have lost this site's vote for a promotion or for the witness's removal, of which the witness need not have heard.
	isUnchecked := t.hasUnwaivedGroup() && t.requireLink() != nil
	if isUnchecked && t.getRecord().HasEnrolledWitness() && !isOverridden {
		return OverrideError{error: fmt.Errorf("site %q is on restored disks, so only the other site can tell that it has not been promoted; %s",
			t.state.Site, wire.FormatOverrideCommand("standby suspend"))}
	}
	// The override does not help disks that requireWholeRestore refuses.
	if err := t.requireWholeRestore(); err != nil {
		return err
	}
	if t.awaitsRestoreOverride() && !isOverridden {
		return OverrideError{error: fmt.Errorf("site %q is on restored disks; %s", t.state.Site, wire.DescribeRestoreOverride())}
	}
	return nil
}

// awaitsRestoreOverride reports whether a single site has a restored group, whose originals no arbiter can depose (A10).
func (t *transition) awaitsRestoreOverride() bool {
	return t.state.NeedsOverrideAfterRestore() && t.hasUnwaivedGroup()
}

// requireWholeRestore refuses a waiver that can leave partial transactions.
func (t *transition) requireWholeRestore() error {
	if !t.hasUnwaivedRestore() {
		return nil
	}
	switch comparison := t.Shards.Restore; {
	case comparison.HasMismatch:
		return newWaiverError(restoreMismatchCause, "restore copies that were taken while all nodes were stopped, promote any standby, or restore a backup")
	case t.isPartlyRestored() && !t.hasCommonHistory():
		alternative := "start the standby, which checks them"
		if t.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY {
			alternative = "restore a backup"
		}
		return newWaiverError(fmt.Sprintf("%d of the %d shards of site %q are on copied or restored disks", t.Shards.Restored.ShardCount, len(t.state.Shards), t.state.Site), alternative)
	case comparison.PendingCount > 0:
		return TransientError{newWaiverError(restorePendingCause, "start all nodes and repeat the command")}
	}
	return nil
}

const (
	restoreMismatchCause = "copied or restored disks have left the shards at different ages"
	restorePendingCause  = "the shards on copied or restored disks have not compared their commits yet"
)

func newWaiverError(cause, alternative string) error {
	return fmt.Errorf("%s. To keep transactions whole, %s. "+
		"Otherwise stop the nodes of this site and run `plimsoll site detach`",
		cause, alternative)
}

// findRestoredCut is findRecoveryFork for the commits that restored disks may lack. A new timeline waives their check.
func (t *transition) findRestoredCut() (kv.Timestamp, error) {
	switch comparison := t.Shards.Restore; {
	case comparison.IsWhole() || !t.hasUnwaivedRestore():
		return kv.MaxTimestamp, nil
	case comparison.CompleteUpTo == nil:
		return 0, TransientError{errors.New(restorePendingCause)}
	default:
		return kv.Timestamp(*comparison.CompleteUpTo), nil
	}
}

// maybeWaiveRestoreWithoutStandby needs a leader of every shard, because only then does Shards.Restored cover a majority of each.
func (t *transition) maybeWaiveRestoreWithoutStandby() {
	if t.Shards.PendingCount == 0 && len(t.Shards.Leaderless) == 0 && t.requireWaivableRestore(false) == nil {
		t.acceptRestoredDisks()
	}
}
