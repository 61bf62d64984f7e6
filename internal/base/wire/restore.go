package wire

import "github.com/jinhai-freight/plimsoll/internal/base/version"

// NeedsOverrideAfterRestore reports whether a group on restored disks serves only after the override,
// because the deployment has no other site that could depose the machines that those disks were copied from (A10).
func (state *SiteState) NeedsOverrideAfterRestore() bool {
	return state.Allows(version.V5) && state.LimitState == LimitState_LIMIT_NO_STANDBY
}

// DescribeRestoreOverride returns the cause and the remedy for a site for which NeedsOverrideAfterRestore holds.
func DescribeRestoreOverride() string {
	return "without a standby, a restored majority cannot tell whether the machines that it was copied from still serve; " + FormatOverrideCommand("standby suspend")
}

// DescribeUncheckedRestore explains Liveness.HasUncheckedRestore.
func (state *SiteState) DescribeUncheckedRestore() string {
	const cause = "its data directory, or that of a shard's majority, is a copy or was restored"
	if state.NeedsOverrideAfterRestore() {
		return cause + ", so start all nodes; " + DescribeRestoreOverride()
	}
	return cause + ", and the standby has not confirmed that it holds no later commits; start all nodes, also the standby's, or run `plimsoll standby suspend`"
}
