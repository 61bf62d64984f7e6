package wire

// DescribeReadOnlyCause returns why the deployment refuses writes and which step remains, or "". state may be nil.
func (state *SiteState) DescribeReadOnlyCause() string {
	switch state.GetReadOnlyCause() {
	case ReadOnlyCause_READ_ONLY_NONE:
		return ""
	case ReadOnlyCause_READ_ONLY_NOT_AUTHORIZED:
		return "the deployment is read-only, because the one that `site detach` has taken it from may still accept writes; " +
			"export its data, or detach this one again: " + OverrideAdvice
	default:
		return "the deployment is read-only, because `site detach` has found no common cut, so it may have partial transactions; " +
			"copy its data with `plimsoll export` or `plimsoll backup`"
	}
}
