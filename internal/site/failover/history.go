package failover

import (
	"fmt"
	"slices"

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
	// A hold that answers no recovery of these nodes shows that the others have given them up.
	if t.HasLostAttachment || t.state.GetRemoteHold() != nil && !t.state.Fence.FollowsRecovery() {
		return true
	}
	hasUnissuedEpoch := t.NextEpoch != 0 && t.RemoteCut.Epoch() >= t.NextEpoch
	checks := &t.Shards.Histories
	explainedCount := len(checks.SplitShards) + min(checks.RecoveredCount, t.Shards.Recovered.Count)
	return checks.LostCount > explainedCount || hasUnissuedEpoch || t.state.IsAwaitingStandby() && t.RemoteCut != 0
}

// fenceForLostHistory stops a primary that has lost history. It can only rejoin the promoted standby, or be detached.
func (t *transition) fenceForLostHistory() {
	cause := t.state.Fence.GetCause()
	if !t.getRole().IsPrimary() || cause == wire.Fence_SUPERSEDED || cause == wire.Fence_SIBLING || !t.hasLostHistory() {
		return
	}
	checks := &t.Shards.Histories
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
}

// hasLostHistoryFence reports whether state is that of a primary which may lack confirmed commits that `node recover` does not fetch.
func hasLostHistoryFence(state *wire.SiteState) bool {
	return state.Fence.GetDiffersFromStandby() || len(state.Fence.GetSplitShards()) > 0
}

// HasPrimaryLostHistory reports, on either site, whether the primary is fenced because the standby
// has commits or timelines that it has lost, so that an operator must promote the standby.
func HasPrimaryLostHistory(state *wire.SiteState) bool {
	fence, otherRole := state.Fence, state.Remote.GetRole()
	if state.Mode.Role.IsStandby() {
		fence, otherRole = state.Remote.GetFence(), state.Mode.Role
	}
	isOnlyRecovered := fence.FollowsRecovery() && !fence.DiffersFromStandby
	return fence.GetCause() == wire.Fence_LOST_HISTORY && len(fence.SplitShards) == 0 && !isOnlyRecovered ||
		fence.GetCause() == wire.Fence_SUPERSEDED && otherRole.IsStandby()
}
