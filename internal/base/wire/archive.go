package wire

// IsArchiveDiscarded reports whether an operator has given up the export of the commits that the standby lacks.
func (state *SiteState) IsArchiveDiscarded() bool {
	return state.GetDiscardedArchiveTimeline() != 0 && state.DiscardedArchiveTimeline == state.Mode.GetTimeline()
}
