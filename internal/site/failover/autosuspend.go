package failover

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// advanceAutoSuspension follows auto_suspend_delay. As with a higher lag limit, the other site
// must have replicated the announcement first, because it takes the end from its loss window.
func (t *transition) advanceAutoSuspension() {
	current, isConfigured := t.state.LagLimit, t.Nodes.AutoSuspendDelay != 0
	switch {
	case current == nil:
	case !isConfigured && current.AutoSuspensionEnabled:
		t.edit().LagLimit.AutoSuspensionEnabled = false
	case len(t.Nodes.Silent) > 0:
		// A silent node may have the setting off.
	case isConfigured && !current.AutoSuspensionAnnounced:
		t.announceAutoSuspension(true)
	case isConfigured && !current.AutoSuspensionEnabled && t.isAnnouncementKnown():
		t.edit().LagLimit.AutoSuspensionEnabled = true
	case !isConfigured && current.AutoSuspensionAnnounced && !t.isChanged && t.Nodes.HaveCurrentState &&
		(t.getRole().IsStandby() || t.state.IsLimitEnforced() && t.hasStandbyCaughtUp()):
		t.announceAutoSuspension(false)
	}
}

func (t *transition) announceAutoSuspension(isPossible bool) {
	state := t.edit()
	state.LagLimit.AutoSuspensionAnnounced, state.LagLimit.Announcement = isPossible, state.Version
}

// maybeSuspendAutomatically needs a confirmed cut. Without one, the site
// may have started from old disks, which only the standby could detect.
func (t *transition) maybeSuspendAutomatically() {
	delay := t.Nodes.AutoSuspendDelay
	if t.state.LagLimit.GetAutoSuspensionEnabled() && delay != 0 && t.StandbyStallTime >= delay && t.Cut != 0 && !t.hasStandbyCaughtUp() {
		t.setLimit(wire.LimitState_LIMIT_CATCHING_UP, fmt.Sprintf("suspended automatically, because the standby made no progress for %v", delay))
	}
}

// mayRemoteSuspendAutomatically also trusts the nodes' own settings, which cover a state from an old disk.
func (t *transition) mayRemoteSuspendAutomatically() bool {
	return t.state.Remote.GetLagLimit().GetAutoSuspensionAnnounced() || t.Nodes.AutoSuspendDelay != 0
}
