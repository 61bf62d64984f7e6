package wire

// ReplacedStandbyReason follows the name of a site for which IsReplacedStandby holds.
const ReplacedStandbyReason = "serves no reads, because it is not the primary's standby: see `plimsoll standby attach`"

// IsReplacedStandby reports whether the site is a standby whose primary has answered that it is not attached.
// No lag limit bounds the age of its rows.
func (state *SiteState) IsReplacedStandby() bool {
	return state.GetMode().GetRole().IsStandby() && state.Remote.GetDetachment() != nil
}
