package failover

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// HistoryChecks aggregates the verdicts of a primary's shard leaders on the standby's history.
type HistoryChecks struct {
	// PendingCount shards have no verdict.
	PendingCount int
	// DivergedShards have commits in the standby that they lack in the primary, whichever site is right.
	DivergedShards []uint32
	// LostCount of those have lost a part of the current timeline, RecoveredCount of them by `node recover`.
	LostCount, RecoveredCount int
	// SplitShards have two majorities within the primary. They count as lost.
	SplitShards []uint32
}

// AddVerdict counts the verdict of shard.
func (checks *HistoryChecks) AddVerdict(shard uint32, verdict wire.HistoryCheck) {
	switch verdict {
	case wire.HistoryCheck_HISTORY_PROVEN:
	case wire.HistoryCheck_HISTORY_UNSPECIFIED, wire.HistoryCheck_HISTORY_PENDING:
		checks.PendingCount++
	case wire.HistoryCheck_HISTORY_SPLIT:
		checks.LostCount++
		checks.SplitShards = append(checks.SplitShards, shard)
	case wire.HistoryCheck_HISTORY_LOST_BY_RECOVERY:
		checks.RecoveredCount++
		fallthrough
	case wire.HistoryCheck_HISTORY_LOST:
		checks.LostCount++
		fallthrough
	case wire.HistoryCheck_HISTORY_DIVERGED:
		checks.DivergedShards = append(checks.DivergedShards, shard)
	}
}

// IsCommon reports whether every shard has accepted its standby's history.
func (checks *HistoryChecks) IsCommon() bool {
	return checks.PendingCount == 0 && checks.LostCount == 0 && len(checks.DivergedShards) == 0
}

// newError says why IsCommon is false.
func (checks *HistoryChecks) newError() error {
	if shards := checks.DivergedShards; len(shards) > 0 {
		return fmt.Errorf("the sites have different histories in %d shards, shard %d among them", len(shards), shards[0])
	}
	return fmt.Errorf("%d shards have not compared their history with the standby's yet", checks.PendingCount)
}

// hasLostHistory reports whether the standby or a second majority holds a part of this primary's timeline that the primary lacks.
func (t *transition) hasLostHistory() bool {
	return t.Shards.Histories.LostCount > 0 || t.differsFromStandby()
}

// differsFromStandby is hasLostHistory for the standby, without the losses of `node recover`.
func (t *transition) differsFromStandby() bool {
	if t.HasLostAttachment {
		return true
	}
	hasUnissuedEpoch := t.NextEpoch != 0 && t.RemoteCut.Epoch() >= t.NextEpoch
	checks := &t.Shards.Histories
	return checks.LostCount > checks.RecoveredCount+len(checks.SplitShards) || hasUnissuedEpoch || t.state.IsAwaitingStandby() && t.RemoteCut != 0
}

// fenceForLostHistory stops a primary that has lost history. It serves again only on a new
// timeline, which tells the standby to export what the primary lacks, and to roll back.
func (t *transition) fenceForLostHistory() {
	cause := t.state.Fence.GetCause()
	if !t.getRole().IsPrimary() || cause == wire.Fence_SUPERSEDED || cause == wire.Fence_SIBLING || !t.hasLostHistory() {
		return
	}
	checks := &t.Shards.Histories
	isAccepted := t.state.Fence == nil && t.state.Remote.GetPromotionId() == 0 && checks.LostCount > 0 && checks.LostCount == checks.RecoveredCount
	t.supersede(wire.Fence_LOST_HISTORY)
	if !t.state.Fence.DiffersFromStandby && t.differsFromStandby() {
		t.edit().Fence.DiffersFromStandby = true
	}
	for _, shard := range checks.SplitShards {
		if !slices.Contains(t.state.Fence.SplitShards, shard) {
			fence := t.edit().Fence
			fence.SplitShards = append(fence.SplitShards, shard)
		}
	}
	if isAccepted {
		t.beginProcedure(pb.ProcedureKind_PROMOTE, "the site starts a timeline without the commits that `node recover` has given up")
	}
}

// HasPrimaryLostHistory reports, on either site, whether the primary is fenced because the standby
// has commits or timelines that it has lost, so that an operator must promote one of them.
func HasPrimaryLostHistory(state *wire.SiteState) bool {
	fence, otherRole := state.Fence, state.Remote.GetRole()
	if state.Mode.Role.IsStandby() {
		fence, otherRole = state.Remote.GetFence(), state.Mode.Role
	}
	isOnlyRecovered := fence.GetIsRecovery() && !fence.DiffersFromStandby
	return fence.GetCause() == wire.Fence_LOST_HISTORY && len(fence.SplitShards) == 0 && !isOnlyRecovered ||
		fence.GetCause() == wire.Fence_SUPERSEDED && otherRole.IsStandby()
}
