package plimsollv1

import (
	"cmp"
	"slices"
)

// HasForksOf reports whether status has followed every fork in the history of other. It may lack a
// later timeline that began without a fork, because a standby enters that only after a comparison of the sites.
func (status *SiteStatus) HasForksOf(other *SiteStatus) bool {
	return slices.Contains(status.GetTimelines(), cmp.Or(other.GetBaseTimeline(), other.GetTimeline()))
}

// HasForkedFrom reports whether status has all forks of other, and a later one.
func (status *SiteStatus) HasForkedFrom(other *SiteStatus) bool {
	return status.HasForksOf(other) && cmp.Or(status.BaseTimeline, status.Timeline) != cmp.Or(other.GetBaseTimeline(), other.GetTimeline())
}
