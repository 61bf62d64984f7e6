package failover

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// MaySuspendAutomatically reports whether every node has auto_suspend_delay, and a witness can cast the second vote.
func MaySuspendAutomatically(state *wire.SiteState) bool {
	return state.LagLimit.GetAutoSuspensionEnabled() && state.GetArbiterRecord().HasEnrolledWitness()
}

// advanceAutoSuspension replicates whether every node has auto_suspend_delay.
func (t *transition) advanceAutoSuspension() {
	current, isConfigured := t.state.LagLimit, t.Nodes.AutoSuspendDelay != 0
	switch {
	case current == nil:
	case !isConfigured && current.AutoSuspensionEnabled:
		t.edit().LagLimit.AutoSuspensionEnabled = false
	case len(t.Nodes.Silent) > 0:
		// A silent node may have the setting off.
	case isConfigured && !current.AutoSuspensionEnabled:
		t.edit().LagLimit.AutoSuspensionEnabled = true
	case current.AutoSuspensionAnnounced:
		t.edit().LagLimit.AutoSuspensionAnnounced = false
	}
}

// maybeSuspendAutomatically needs a confirmed cut, or a handover that has just ended. Without
// either, the site may have started from old disks, which only the standby could detect.
func (t *transition) maybeSuspendAutomatically() {
	delay := t.Nodes.AutoSuspendDelay
	isDue := MaySuspendAutomatically(t.state) && delay != 0 && t.StandbyStallTime >= delay && !t.hasStandbyCaughtUp()
	switch {
	case !isDue || t.Cut == 0 && !t.isTakingOver() || t.mayHaveRunningOriginals():
	case t.isAuthorized(recordLiftedLimit):
		cause := "made no progress"
		if t.Shards.IsStandbyDiskSpaceLow {
			cause = "was low on disk space"
		}
		t.setLimit(wire.LimitState_LIMIT_CATCHING_UP, fmt.Sprintf("suspended automatically, because the standby %s for %v", cause, delay))
	default:
		t.Arbiters.IsRequestPending = true
		if !t.getRecord().IsLimitLifted {
			t.requestChange(recordLiftedLimit)
		}
	}
}

// mayRemoteSuspendAutomatically reports whether the primary may run an earlier release, which needs no arbiter for that.
func (t *transition) mayRemoteSuspendAutomatically() bool {
	return t.state.Remote.GetLagLimit().GetAutoSuspensionAnnounced()
}
