package wire

import "github.com/jinhai-freight/plimsoll/internal/base/version"

// ReplacedStandbyReason follows the name of a site for which IsReplacedStandby holds.
const ReplacedStandbyReason = "serves no reads, because it is not the primary's standby: see `plimsoll standby attach`"

// IsReplacedStandby reports whether the site is a standby whose primary has answered that it is not attached, or that the witness's record has dropped.
// No lag limit bounds the age of its rows.
func (state *SiteState) IsReplacedStandby() bool {
	return state.GetMode().GetRole().IsStandby() && (state.Remote.GetDetachment() != nil || state.hasLeftRecord())
}

// hasLeftRecord reports whether the record has named another standby since the primary's last summary.
func (state *SiteState) hasLeftRecord() bool {
	return state.Remote != nil && !state.IsUnadmittedStandby() && state.isOtherStandbyNamed(state.GetArbiterRecord())
}

func (state *SiteState) isOtherStandbyNamed(record *ArbiterRecord) bool {
	return record.GetStandbyInstanceId() != 0 && record.StandbyInstanceId != state.InstanceId && record.PrimaryInstanceId != state.InstanceId
}

// IsUnadmittedStandby reports whether the record of the site's primary names another instance as its standby.
// That one may have been promoted, so the site's cut confirms nothing, and only the override can use it.
func (state *SiteState) IsUnadmittedStandby() bool {
	return state.isOtherStandbyNamed(state.GetRemote().GetVote().GetRecord())
}

// GetStandbyAttachmentCount returns the count by which clients tell a standby from a replaced one. It does not fall within a timeline.
// It is zero on a primary, and below version 5, where an attached standby whose binary sends no count would lose to a replaced one.
func (state *SiteState) GetStandbyAttachmentCount() uint64 {
	attachment := state.GetAttachment()
	switch {
	case !state.GetMode().GetRole().IsStandby() || !state.Allows(version.V5):
		return 0
	case attachment.GetFormerCountTimeline() == state.Mode.Timeline:
		return max(attachment.GetRemoteCount(), attachment.GetFormerRemoteCount())
	default:
		return attachment.GetRemoteCount()
	}
}
