package failover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A primary that has lost commits on some shards may have the other parts of those transactions. So its
// promotion forks all shards at a timestamp up to which none lacks a commit, and they export the rest (H7).

// Recovered aggregates the shards that `node recover` has continued since their last fork.
type Recovered struct {
	Count int
	// CompleteUpTo is how far all of them have every commit, if there are any. WallTime precedes the later commits.
	CompleteUpTo kv.Timestamp
	WallTime     int64
}

// AddShard counts a shard that has every commit up to completeUpTo.
func (r *Recovered) AddShard(completeUpTo kv.Timestamp, wallTime int64) {
	if r.Count++; r.Count == 1 || completeUpTo < r.CompleteUpTo {
		r.CompleteUpTo, r.WallTime = completeUpTo, wallTime
	}
}

// GetCompleteTimestamp returns the timestamp up to which every shard of a primary has every commit.
func (s Shards) GetCompleteTimestamp() kv.Timestamp {
	if s.Recovered.Count == 0 {
		return s.ResolvedTimestamp
	}
	return min(s.ResolvedTimestamp, s.Recovered.CompleteUpTo)
}

// Rollback is what a control leader knows while its fence has wire.Fence.MayNeedRollback.
type Rollback struct {
	// UncomparedCount shards have no wire.CommonHistory. CommonEnd is the lowest end of the others, and LastKeptVote their highest.
	UncomparedCount         int
	CommonEnd, LastKeptVote kv.Timestamp
	// Floor is the lowest timestamp to which all replicas can go back, and that of a replica of FloorShard.
	Floor      kv.Timestamp
	FloorShard kv.ShardID
	// IsFloorUnknown means that a live replica may still checkpoint.
	IsFloorUnknown bool
}

// DescribeSplitRefusal returns the error of a command that refuses for cause to keep partial transactions.
func DescribeSplitRefusal(cause string, hasStandby bool) string {
	alternative := "To keep transactions whole, restore a backup. Otherwise"
	if hasStandby {
		alternative = "To keep transactions whole, run `plimsoll promote --force` on the standby, and then `plimsoll rejoin`. Without a usable standby"
	}
	return fmt.Sprintf("the shards cannot go back to one cut: %s. %s, pass --allow-partial-transactions: "+
		"a cross-shard transaction of which one shard has lost its part then stays on its other shards", cause, alternative)
}

// fenceForRecovery stops a primary with recovered shards. Without another cause for a fence, it starts the promotion that ends it.
func (t *transition) fenceForRecovery() {
	if t.Shards.Recovered.Count == 0 || !t.getRole().IsPrimary() || t.state.Fence.GetHasRecoveredShards() {
		return
	}
	cause := t.state.Fence.GetCause()
	isOnlyCause := (t.state.Fence == nil || cause == wire.Fence_SWITCHOVER) && t.state.Remote.GetPromotionId() == 0
	if cause != wire.Fence_SUPERSEDED && cause != wire.Fence_SIBLING {
		t.supersede(wire.Fence_LOST_HISTORY)
	}
	fence := t.edit().Fence
	if fence.HasRecoveredShards, fence.IsRecovery = true, isOnlyCause; isOnlyCause {
		t.beginProcedure(pb.ProcedureKind_PROMOTE, "all shards go back to the last cut that has survived `node recover`").AllowsUnreportedLoss = true
	}
}

// AwaitsRecoveryCut reports whether only a promotion of the site itself remains of `node recover`.
func AwaitsRecoveryCut(state *wire.SiteState, shards Shards) bool {
	return state.Mode.Role == wire.Role_ROLE_PRIMARY && shards.Recovered.Count > 0 || isRecoveryFence(state)
}

func isRecoveryFence(state *wire.SiteState) bool {
	return state.Fence.GetIsRecovery() && state.Fence.Cause == wire.Fence_LOST_HISTORY && state.Remote.GetPromotionId() == 0
}

// findWholeCut returns the highest timestamp up to which the site has only whole transactions,
// or kv.MaxTimestamp if it has no others. A TransientError means that some shard has yet to report.
func (t *transition) findWholeCut() (kv.Timestamp, error) {
	fence, rollback := t.state.Fence, t.Rollback
	isShard := func(group uint32) bool { return kv.ShardID(group) != kv.ControlGroup }
	if index := slices.IndexFunc(fence.GetSplitShards(), isShard); index >= 0 && len(t.state.Shards) > 1 {
		return 0, fmt.Errorf("shard %d has had two majorities, and the other shards may have committed with either", fence.SplitShards[index])
	}
	restoredCut, err := t.findRestoredCut()
	if err != nil || !fence.MayNeedRollback() {
		return restoredCut, err
	}
	cut := min(t.Shards.GetCompleteTimestamp(), restoredCut)
	if fence.DiffersFromStandby {
		if rollback.UncomparedCount > 0 {
			return 0, TransientError{fmt.Errorf("%d shards have not compared their history with the standby's", rollback.UncomparedCount)}
		}
		if !fence.HasRecoveredShards && rollback.LastKeptVote <= rollback.CommonEnd && !t.Shards.Restore.HasMismatch {
			// All later commits were made after the loss.
			return kv.MaxTimestamp, nil
		}
		cut = min(cut, rollback.CommonEnd)
	}
	switch {
	case t.Shards.HasStaleBase:
		return 0, errors.New("the leader of a shard has no valid tables")
	case rollback.Floor > cut:
		return 0, fmt.Errorf("only the commits up to timestamp %v are known to be whole, and shard %d has merged later ones into its tables", cut, rollback.FloorShard)
	case rollback.IsFloorUnknown:
		return 0, TransientError{errors.New("some replicas have not stopped their checkpoints")}
	}
	return cut, nil
}

func (t *transition) newSplitError(cause error) error {
	return errors.New(DescribeSplitRefusal(cause.Error(), t.state.LimitState != wire.LimitState_LIMIT_NO_STANDBY))
}

// planRollback checks the promotion of a fenced primary, and returns what it adds to the plan.
func (t *transition) planRollback(request *pb.ProcedureRequest) (plan string, err error) {
	if t.state.Fence == nil {
		return "", nil
	}
	if len(t.Shards.Histories.SplitShards) > 0 {
		// The new timeline would be fenced at once. The verdict outlasts the second majority by a moment.
		return "", TransientError{errors.New(DescribeFence(t.state))}
	}
	cut, err := t.findWholeCut()
	_, isTransient := errors.AsType[TransientError](err)
	switch {
	case isTransient && t.MayWait:
		return "", err
	case err != nil && !request.AllowPartialTransactions:
		return "", t.newSplitError(err)
	case err != nil:
		plan = partialTransactionsNotice
	case cut != kv.MaxTimestamp:
		plan = fmt.Sprintf("; all shards go back to timestamp %v, and move their later commits to the reconciliation log", cut)
	}
	fence := t.edit().Fence
	fence.AllowsPartialTransactions = request.AllowPartialTransactions
	fence.KeepsPartialTransactions = fence.KeepsPartialTransactions || err != nil && !isTransient
	return plan, nil
}

const (
	partialTransactionsNotice = "; a cross-shard transaction of which one shard has lost its part stays on its other shards"
	rollbackNotice            = "all shards have gone back to that cut, and the later commits that survive in either site go to the reconciliation log"
	wallTimeLayout            = "2006-01-02T15:04:05.000Z"
)

// advanceRollback takes the next step of a fenced primary's promotion. It returns false if the site keeps all of its commits.
func (t *transition) advanceRollback() bool {
	fence := t.state.Fence
	if !fence.MayNeedRollback() || t.state.SiteProcedure.Timeline != 0 {
		return false
	}
	if t.Shards.PendingCount > 0 || len(t.Shards.Leaderless) > 0 {
		if t.ProcedureTime >= timing.RoleChangeTimeout {
			t.failStalledPromotion()
		}
		return true
	}
	if fence.KeepsPartialTransactions && fence.AllowsPartialTransactions {
		return false
	}
	cut, err := t.findWholeCut()
	_, isTransient := errors.AsType[TransientError](err)
	// Resolution raises the cut, and saves the export of transactions that abort.
	isResolving := t.Shards.InDoubtCount > 0 && t.ProcedureTime < timing.RollbackResolutionTimeout
	switch {
	case cut == kv.MaxTimestamp:
		return false
	case isResolving, isTransient && t.ProcedureTime < timing.RoleChangeTimeout && !fence.AllowsPartialTransactions:
	case isTransient && t.ProcedureTime < timing.ProcedureReadinessTimeout:
	case err == nil:
		t.completeRollback(cut)
	case fence.AllowsPartialTransactions:
		t.edit().Fence.KeepsPartialTransactions = true
	default:
		t.finishProcedure(pb.Procedure_FAILED, "%v", t.newSplitError(err))
	}
	return true
}

// completeRollback starts a timeline at cut. The undecided prepares are above it, so the shards export them.
func (t *transition) completeRollback(cut kv.Timestamp) {
	wallTime := min(t.Shards.EarliestWallTime, t.Shards.Recovered.WallTime)
	hasStartTime := isRecoveryFence(t.state) && !t.state.Fence.DiffersFromStandby && wallTime != 0
	t.EpochCeiling, t.Shards.ResolvedTimestamp = max(t.EpochCeiling, t.Shards.ResolvedTimestamp.Epoch()), cut
	if t.completePromotion(); t.state.Fence != nil {
		return
	}
	state := t.edit()
	state.Mode.ExportsPrepares, state.Mode.KeepsPartialTransactions = true, false
	state.Timelines[len(state.Timelines)-1].IsRollback = true
	if hasStartTime {
		state.SiteProcedure.LossWindow.StartUnixMs = time.Unix(0, wallTime).Add(-wallTimeMargin).UnixMilli()
	}
}

// describePromotionLoss is describeLoss for the promotion that has started the current timeline.
func (t *transition) describePromotionLoss() string {
	switch window := t.state.SiteProcedure.LossWindow; {
	case t.state.Mode.KeepsPartialTransactions:
		return describeLoss(window) + partialTransactionsNotice
	case !t.state.Timelines[len(t.state.Timelines)-1].IsRollback:
		return describeLoss(window)
	case window.GetStartUnixMs() == 0:
		return rollbackNotice
	default:
		return fmt.Sprintf("commits from %s on may be lost; %s", time.UnixMilli(window.StartUnixMs).UTC().Format(wallTimeLayout), rollbackNotice)
	}
}

// mayRejoinUndrained reports whether a former primary has waited long enough for the transactions that only its recovered shards could decide.
func (t *transition) mayRejoinUndrained() bool {
	return t.state.Fence.GetHasRecoveredShards() && t.Shards.PendingCount == 0 && t.ProcedureTime >= timing.RollbackResolutionTimeout
}
