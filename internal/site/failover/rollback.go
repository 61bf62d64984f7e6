package failover

import (
	"errors"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// The shards that `node recover` has continued may lack parts of transactions that the others have. They fetch the commits
// up to the standby's cut. All shards then fork at a timestamp up to which none lacks a commit, and export the rest (H7).

// Recovered aggregates the shards that `node recover` has continued since their last fork.
type Recovered struct {
	Count int
	// CompleteUpTo is how far all of them have every commit, if there are any. WallTime precedes the later commits.
	CompleteUpTo kv.Timestamp
	WallTime     int64
	// HasFetchFailed means that one of them does not get its missing commits from the standby.
	HasFetchFailed bool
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

// Rollback is what a control leader knows while its fence has wire.Fence.HasRecoveredShards.
type Rollback struct {
	// Floor is the lowest timestamp to which all replicas can go back, and that of a replica of FloorShard.
	Floor      kv.Timestamp
	FloorShard kv.ShardID
	// IsFloorUnknown means that a live replica may still checkpoint.
	IsFloorUnknown bool
}

// DescribeRecoveryRefusal returns the error of a `node recover` that cannot continue a primary for cause.
func DescribeRecoveryRefusal(cause string, hasStandby bool) string {
	alternative := "Restore a backup, or"
	if hasStandby {
		alternative = "Repeat the command once the standby works, or run `plimsoll promote --force` there and `plimsoll rejoin` here. Without a usable standby,"
	}
	return fmt.Sprintf("the shards cannot continue from one cut: %s. %s %s", cause, alternative, DetachAdvice)
}

var errFetchingCommits = TransientError{errors.New("the recovered shards are fetching the commits that they lack from the other site")}

// findRecoveryFork returns the highest timestamp up to which a site with recovered shards has only whole
// transactions, unless that is below the confirmed cut. A TransientError means that some report is missing.
func (t *transition) findRecoveryFork() (kv.Timestamp, error) {
	confirmed, err := t.findConfirmedCut()
	if err != nil {
		return 0, err
	}
	restoredCut, err := t.findRestoredCut()
	fork, recovered := min(t.Shards.GetCompleteTimestamp(), restoredCut), t.Shards.Recovered
	belowCut := fmt.Errorf("they have every commit only up to timestamp %v, and cannot get those up to the standby's cut %v", fork, confirmed)
	switch {
	case err != nil:
		return 0, err
	case t.Shards.HasStaleBase:
		return 0, errors.New("the leader of a shard has no valid tables")
	case fork < confirmed && (t.state.GetRemoteHold() == nil || recovered.HasFetchFailed || restoredCut < confirmed):
		return 0, belowCut
	case fork < confirmed && t.isFetchingCommits():
		return 0, errFetchingCommits
	case fork < confirmed:
		return 0, TransientError{belowCut}
	case t.Rollback.Floor > fork:
		return 0, fmt.Errorf("only the commits up to timestamp %v are known to be whole, and shard %d has merged later ones into its tables",
			fork, t.Rollback.FloorShard)
	case t.Rollback.IsFloorUnknown:
		return 0, TransientError{errors.New("some replicas have not stopped their checkpoints")}
	}
	return fork, nil
}

func (t *transition) newRecoveryError(cause error) error {
	return errors.New(DescribeRecoveryRefusal(cause.Error(), t.state.HasOtherSite()))
}

// planRollback checks the promotion of a primary with recovered groups, and returns what it adds to the plan.
func (t *transition) planRollback(request *pb.ProcedureRequest) (plan string, err error) {
	if t.state.Fence.GetHasRecoveredShards() {
		_, err := t.findRecoveryFork()
		switch _, isTransient := errors.AsType[TransientError](err); {
		case err == nil || errors.Is(err, errFetchingCommits):
			plan = "; all shards go back to one cut, and move their later commits to the reconciliation log"
		case isTransient:
			return "", TransientError{t.newRecoveryError(err)}
		default:
			return "", t.newRecoveryError(err)
		}
	}
	return plan, t.requireRevocableLeases(request.AllowUnreportedLoss)
}

const (
	rollbackNotice = "all shards have gone back to that cut, and the later commits that survive in either site go to the reconciliation log"
	wallTimeLayout = "2006-01-02T15:04:05.000Z"
)

// advanceRollback takes the next step of a fenced primary's promotion. It returns false if the site keeps all of its commits.
func (t *transition) advanceRollback() bool {
	if !t.state.Fence.GetHasRecoveredShards() || t.state.SiteProcedure.Timeline != 0 {
		return false
	}
	if err := t.requireCompleteCut(); err != nil {
		t.failPromotion(err)
		return true
	}
	if t.Shards.PendingCount > 0 || len(t.Shards.Leaderless) > 0 {
		if t.ProcedureTime >= timing.RoleChangeTimeout {
			t.failStalledPromotion()
		}
		return true
	}
	fork, err := t.findRecoveryFork()
	if t.hasResolvablePrepares() && !errors.Is(err, errFetchingCommits) {
		// Resolution also raises the fork, so no refusal is final yet.
		err = TransientError{fmt.Errorf("%d prepares in doubt lack the answer of a participant", t.Shards.InDoubtCount)}
	}
	switch _, isTransient := errors.AsType[TransientError](err); {
	case errors.Is(err, errFetchingCommits), isTransient && t.ProcedureTime < timing.RoleChangeTimeout:
	case err == nil:
		t.completeRollback(fork)
	default:
		t.failPromotion(t.newRecoveryError(err))
	}
	return true
}

// completeRollback starts a timeline at fork, once the arbiters agree. The shards export their undecided prepares.
func (t *transition) completeRollback(fork kv.Timestamp) {
	wallTime := min(t.Shards.EarliestWallTime, t.Shards.Recovered.WallTime)
	hasStartTime := isRecoveryFence(t.state) && wallTime != 0
	t.EpochCeiling, t.Shards.ResolvedTimestamp = max(t.EpochCeiling, t.Shards.ResolvedTimestamp.Epoch()), fork
	if t.completePromotion(); t.state.Fence != nil {
		return
	}
	state := t.edit()
	state.Mode.ExportsPrepares = true
	if hasStartTime {
		state.SiteProcedure.LossWindow.StartUnixMs = time.Unix(0, wallTime).Add(-wallTimeMargin).UnixMilli()
	}
}

// isOnRecoveryTimeline reports whether `node recover` has started the current timeline.
func (t *transition) isOnRecoveryTimeline() bool {
	return t.state.Timelines[len(t.state.Timelines)-1].IsRollback
}

// describePromotionLoss is describeLoss for the promotion that has started the current timeline.
func (t *transition) describePromotionLoss() string {
	switch window := t.state.SiteProcedure.LossWindow; {
	case !t.isOnRecoveryTimeline():
		return describeLoss(window)
	case !t.state.Mode.ExportsPrepares:
		return "every shard has kept a majority, so no commit is lost"
	case window.GetStartUnixMs() == 0:
		return rollbackNotice
	default:
		return fmt.Sprintf("commits from %s on may be lost; %s", time.UnixMilli(window.StartUnixMs).UTC().Format(wallTimeLayout), rollbackNotice)
	}
}

// hasResolvablePrepares reports whether a participant may still decide a prepare that a fork would export. No timeout may end
// that wait: if the queries to an intact shard that has never voted are lost, a transaction that never committed would get an entry.
func (t *transition) hasResolvablePrepares() bool {
	return t.Shards.InDoubtCount > 0
}

// mayRejoinUndrained reports whether a former primary has only prepares left that its recovered shards alone could have decided.
func (t *transition) mayRejoinUndrained() bool {
	hasWaited := t.ProcedureTime >= timing.RollbackResolutionTimeout && !t.hasResolvablePrepares()
	return t.state.Fence.GetHasRecoveredShards() && t.Shards.PendingCount == 0 && hasWaited
}

// isFetchingCommits reports whether the recovered shards lack commits that the other site can still supply.
func (t *transition) isFetchingCommits() bool {
	_, upTo := t.state.GetFetchTarget()
	recovered := t.Shards.Recovered
	return recovered.Count > 0 && uint64(recovered.CompleteUpTo) < upTo && !recovered.HasFetchFailed
}
