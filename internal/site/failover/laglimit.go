package failover

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// advanceLagLimit moves wire.SiteState.LagLimit to the lowest lag_limit of all nodes.
//
// A standby derives its loss window from the last announcement that it has, so the
// announced limit is never below one under which a commit that it lacks was acknowledged.
// A lower limit is enforced first and announced once the standby has caught up. A higher
// one is announced first and enforced once the other site has replicated that.
func (t *transition) advanceLagLimit() {
	current, target := t.state.LagLimit, uint64(t.Nodes.LowestLagLimit.Milliseconds())
	switch {
	case target == 0:
	case current == nil:
		t.edit().LagLimit = &wire.LagLimit{EnforcedMs: target}
		t.announceLagLimit(uint64(t.Nodes.HighestLagLimit.Milliseconds()))
	case target < current.EnforcedMs:
		t.edit().LagLimit.EnforcedMs = target
	case len(t.Nodes.Silent) > 0:
		// A silent node may have a lower lag_limit, or may still enforce an earlier one.
	case target > current.AnnouncedMs:
		t.announceLagLimit(target)
	case target > current.EnforcedMs:
		if t.isAnnouncementKnown() {
			t.edit().LagLimit.EnforcedMs = target
		}
	case target < current.AnnouncedMs && t.Nodes.HaveCurrentState && (t.getRole().IsStandby() || t.hasStandbyCaughtUp()):
		t.announceLagLimit(target)
	}
}

func (t *transition) isAnnouncementKnown() bool {
	return t.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY || t.state.Remote.GetKnownLagLimitAnnouncement() == t.state.LagLimit.GetAnnouncement()
}

func (t *transition) announceLagLimit(milliseconds uint64) {
	state := t.edit()
	state.LagLimit.AnnouncedMs, state.LagLimit.Announcement = milliseconds, state.Version
}

// getRemoteLagLimit returns an upper bound on the limit that the other site enforces.
func (t *transition) getRemoteLagLimit() time.Duration {
	// The nodes' own values cover a primary that announces nothing, and a state from an old disk.
	return max(time.Duration(t.state.Remote.GetLagLimit().GetAnnouncedMs())*time.Millisecond, t.Nodes.HighestLagLimit, t.LagLimit)
}
