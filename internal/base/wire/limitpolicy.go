package wire

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// LimitPolicy is what a site's LimitState means for its commits. Only package failover, which changes that
// state, tells the states of one policy apart. SiteState.LimitLiftedReason is for operators, and decides nothing.
type LimitPolicy uint8

const (
	// LimitEnforced means that a failover loses at most the commits of the last lag limit.
	LimitEnforced LimitPolicy = iota
	// LimitLifted means that the site does not wait for its standby, so a failover can lose any number of commits.
	LimitLifted
	// LimitWithoutStandby means that the deployment has one site, and so no failover.
	LimitWithoutStandby
)

// GetPolicy returns the policy of limit. A state that this binary does not know lifts nothing.
func (limit LimitState) GetPolicy() LimitPolicy {
	switch limit {
	case LimitState_LIMIT_NO_STANDBY:
		return LimitWithoutStandby
	case LimitState_LIMIT_SUSPENDED, LimitState_LIMIT_CATCHING_UP, LimitState_LIMIT_FIRST_COPY:
		return LimitLifted
	default:
		return LimitEnforced
	}
}

// GetLimitPolicy returns the site's policy. state may be nil.
func (state *SiteState) GetLimitPolicy() LimitPolicy {
	policy := state.GetLimitState().GetPolicy()
	if policy == LimitWithoutStandby && state.HasOtherSite() {
		// Disks from before `standby attach` have learned of the other site, which may take over.
		return LimitLifted
	}
	return policy
}

// IsLimitEnforced reports whether the site, as a primary, waits for its standby at the lag limit. state may be nil.
func (state *SiteState) IsLimitEnforced() bool {
	return state.GetLimitState().GetPolicy() == LimitEnforced
}

// WaivesStandbyWait reports whether durable commits are acknowledged without the standby (D1). state may be nil.
func (state *SiteState) WaivesStandbyWait() bool {
	return !state.IsLimitEnforced() && state.GetLimitReturn() == nil
}

// HasOtherSite reports whether a second site is attached, in either role. state may be nil.
func (state *SiteState) HasOtherSite() bool {
	return slices.ContainsFunc(state.GetMembers(), func(member *Member) bool { return member.Site != state.Site })
}

// GetOtherSiteName returns the name of the attached site, or "".
func (state *SiteState) GetOtherSiteName() string {
	if members := state.ListMembers(false); len(members) > 0 {
		return members[0].Site
	}
	return ""
}

// GetIrrevocableTimestamp returns the highest timestamp that no failover can lose, or zero if that is unknown.
// progress is nil, or a primary's progress on its current timeline.
//
// Lifting the limit does not raise it: a promotion still forks at the standby's cut.
func (policy LimitPolicy) GetIrrevocableTimestamp(progress *SiteProgress) kv.Timestamp {
	if policy == LimitWithoutStandby {
		return kv.Timestamp(progress.GetWatermark())
	}
	return kv.Timestamp(progress.GetCut())
}

// GetFrontier returns the timestamp up to which a primary acts as if commits were final: feeds deliver them, and
// checkpoints may overwrite the rows that they replaced. progress is as in GetIrrevocableTimestamp.
//
// It exceeds the irrevocable timestamp only while the limit is lifted. The cut of a standby that is down does not
// move, so waiting for it would stop the feeds and fill the memory. The commit archive covers the difference (S5).
func (policy LimitPolicy) GetFrontier(progress *SiteProgress) kv.Timestamp {
	if policy == LimitLifted {
		return kv.Timestamp(progress.GetWatermark())
	}
	return policy.GetIrrevocableTimestamp(progress)
}
