package failover

import (
	"errors"
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

var errStaleShard = errors.New("a shard has no valid rows, and serves nothing: `plimsoll status --shards` shows it; start the nodes with its other replicas")

// requirePromotable refuses a site whose data may lack a part of the confirmed cut.
func (t *transition) requirePromotable() error {
	if shards := t.Shards.DamagedLogShards; len(shards) > 0 {
		return fmt.Errorf("the outage logs of shards %v of site %q are damaged, so those shards need a refill from the primary. If that is lost, %s",
			shards, t.state.Site, DetachAdvice)
	}
	if err := t.requireRowsOfLoggedShards(); err != nil {
		return TransientError{err}
	}
	// A split site may never know all of its shard leaders, and requireCompleteCut refuses it in any case.
	if err := t.requireShardLeaders(); err != nil && !t.state.IsSplit() {
		return TransientError{err}
	}
	if len(t.state.DestroyedShards) > 0 {
		return fmt.Errorf("site %q is rejoining without %d destroyed shards", t.state.Site, len(t.state.DestroyedShards))
	}
	if t.getRole().IsPrimary() {
		if t.requireLink() == nil && t.state.Remote.Role == wire.Role_ROLE_PRIMARY {
			return errors.New("the other site is a working primary: run `plimsoll rejoin`, then `plimsoll switchover`")
		}
		return t.requireCompleteCut()
	}
	if t.Cut == 0 || !t.Shards.HasCut(t.Cut) && !t.IsInstallingRefills && t.state.Remote.GetLimitState() == wire.LimitState_LIMIT_FIRST_COPY {
		return fmt.Errorf("site %q has no complete cut: it is still taking its first copy; %d of %d shards are fetching rows, and shard %d is at timestamp %v",
			t.state.Site, t.Shards.FetchingCount, len(t.state.Shards), t.Shards.SlowestShard, t.Shards.ResolvedTimestamp)
	}
	if t.IsInstallingRefills {
		return TransientError{fmt.Errorf("site %q is installing row diffs that give it a later cut, which does not need the primary: repeat the command", t.state.Site)}
	}
	return t.requireCompleteCut()
}

// requireRowsOfLoggedShards need not be repeated during a promotion, in which no outage log is opened.
func (t *transition) requireRowsOfLoggedShards() error {
	switch count := t.state.CountOutageLogShards(); {
	case count == 0:
		return nil
	case len(t.Shards.Leaderless) > 0 || t.Shards.FetchingCount > 0 || t.Shards.HasStaleBase || t.Shards.HasUnreadOutageLog:
		return fmt.Errorf("site %q logs %d shards without their rows, until their disks return or a refill from the primary ends. If both are lost, %s",
			t.state.Site, count, DetachAdvice)
	default:
		return fmt.Errorf("%d shards of site %q are catching up from their outage logs", count, t.state.Site)
	}
}

func (t *transition) requireCompleteCut() error {
	var cause string
	switch required := t.getRequiredCut(); {
	case hasLostHistoryFence(t.state):
		return fmt.Errorf("site %q cannot be promoted: %s", t.state.Site, DescribeFence(t.state))
	case t.state.Fence.GetHasRecoveredShards():
		// findRecoveryFork decides.
		return nil
	case t.Shards.Restored.ShardCount > 0 && !t.hasLatestSurvivingCommits():
		cause = fmt.Sprintf("%d of its %d shards are on copied or restored disks and may lack confirmed commits", t.Shards.Restored.ShardCount, len(t.state.Shards))
	case t.getRole().IsPrimary():
		return nil
	case !t.Shards.HasCut(required):
		cause = fmt.Sprintf("shard %d is at timestamp %v and must reach %v", t.Shards.SlowestShard, t.Shards.ResolvedTimestamp, max(required, t.Shards.Floor))
	case t.state.HasRecoveredControlGroup:
		cause = "it has lost most of its control group, and may have confirmed commits that the survivors lack"
	default:
		return nil
	}
	return fmt.Errorf("site %q has no complete cut: %s, which needs the other site. If that is lost, %s", t.state.Site, cause, DetachAdvice)
}

// hasLatestSurvivingCommits reports whether this standby's primary has lost commits that the standby has, and has none above its cut.
// That primary never checks restored disks, and only their originals can have later confirmed commits.
func (t *transition) hasLatestSurvivingCommits() bool {
	fence := t.state.Remote.GetFence()
	return t.getRole().IsStandby() && t.requireLink() == nil && HasPrimaryLostHistory(t.state) &&
		fence.Drained && kv.Timestamp(fence.LastCommitTimestamp) <= t.Shards.ResolvedTimestamp
}

// requireStoppedOriginals needs the override for the promotion of a standby on unchecked disks.
func (t *transition) requireStoppedOriginals(allowsUnreportedLoss bool) error {
	if !t.getRole().IsStandby() || t.Shards.Restored.IsEmpty() || allowsUnreportedLoss {
		return nil
	}
	return OverrideError{error: fmt.Errorf("site %q is on restored disks, and the machines that they were copied from may have later confirmed commits; %s",
		t.state.Site, wire.OverrideAdvice)}
}
