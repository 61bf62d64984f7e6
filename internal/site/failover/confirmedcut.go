package failover

import (
	"errors"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// No fork lies below a cut that a standby has confirmed (H7). Feeds have delivered the commits up to it, and
// both sites may have merged them into their tables, from which no transaction can be exported whole.
// This file keeps track of that cut in a site that has lost disks.

// DetachAdvice names the way to the data of a site that cannot keep the confirmed cut.
const DetachAdvice = "stop the nodes of this site and run `plimsoll site detach`"

// advanceConfirmedCut replicates what a later fork needs to know about that cut.
func (t *transition) advanceConfirmedCut() {
	if t.getRole().IsStandby() {
		t.recordRequiredCut()
		t.holdForRecovery()
	}
}

// getRequiredCut returns the highest cut that this standby is known to have confirmed.
func (t *transition) getRequiredCut() kv.Timestamp {
	return max(t.Cut, t.PrimaryCut, kv.Timestamp(t.state.RequiredCut))
}

// recordRequiredCut makes a standby that has lost confirmed commits remember that, in case it outlives the primary.
func (t *transition) recordRequiredCut() {
	required := t.getRequiredCut()
	if t.state.HasRecoveredControlGroup && t.PrimaryWatermark != 0 {
		// The primary forgets the confirmed cut when it restarts, but no cut is above its watermark.
		t.edit().HasRecoveredControlGroup, required = false, max(required, t.PrimaryWatermark)
	}
	if required > max(t.Cut, kv.Timestamp(t.state.RequiredCut)) {
		t.edit().RequiredCut = uint64(required)
	}
}

// isCutUnchecked reports whether this standby may have confirmed more than getRequiredCut.
func (t *transition) isCutUnchecked() bool {
	return !t.Shards.Restored.IsEmpty() || t.state.HasRecoveredControlGroup
}

// holdForRecovery makes the standby's cut final. Otherwise a delayed batch, or a given-up node that still runs, could raise it above the recovery's fork.
func (t *transition) holdForRecovery() {
	relation, _ := t.compareWithRemote()
	if relation != same || !t.state.Remote.GetFence().GetHasRecoveredShards() || t.state.RecoveryHold != nil {
		return
	}
	isChangingCut := t.getRole() != wire.Role_ROLE_STANDBY || t.isRunning(pb.ProcedureKind_PROMOTE) ||
		t.IsInstallingRefills || t.IsProposingCut
	if !isChangingCut && t.LeadershipTime >= timing.ControlWarmUpTime {
		cut := max(t.getRequiredCut(), t.Shards.ResolvedTimestamp)
		t.edit().RecoveryHold = &wire.RecoveryHold{Cut: uint64(cut), IsUnchecked: t.isCutUnchecked()}
	}
}

var errStandbySilent = errors.New("the other site has not reported its cut")

// findConfirmedCut returns a timestamp at or above every cut that the standby of this fenced primary has confirmed, or ever will.
// Only the other site can tell. Even a lifted lag limit proves nothing, because the survivors may have missed its return.
func (t *transition) findConfirmedCut() (kv.Timestamp, error) {
	relation, divergence := t.compareWithRemote()
	remote := t.state.Remote
	switch hold := t.state.GetRemoteHold(); {
	case !t.state.HasOtherSite():
		return 0, nil
	case remote.GetRecoveryHold().GetIsUnchecked():
		return 0, errors.New("the standby has lost disks too, so neither site knows the confirmed cut")
	case hold != nil:
		return kv.Timestamp(hold.Cut), nil
	case relation == ancestor && t.Remote != nil && (remote.Role.IsPrimary() || remote.RecoveryHold != nil):
		// The other site has not followed this timeline, whose fork has kept the earlier cuts.
		return divergence, nil
	default:
		return 0, TransientError{errStandbySilent}
	}
}
