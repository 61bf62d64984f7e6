package wire

// FollowsRecovery reports whether `node recover` has re-formed a group of the fenced site. fence may be nil.
func (fence *Fence) FollowsRecovery() bool {
	return fence.GetHasRecoveredShards() || fence.GetIsRecovery()
}

// GetRemoteHold returns the hold of the other site if that is the standby of this site's timeline, and otherwise nil. state may be nil.
func (state *SiteState) GetRemoteHold() *RecoveryHold {
	remote := state.GetRemote()
	if remote.GetRecoveryHold() == nil || remote.Timelines[len(remote.Timelines)-1].Id != state.Mode.Timeline {
		return nil
	}
	return remote.RecoveryHold
}

// GetFetchTarget returns the other site's timeline, and the timestamp up to which a recovered shard of this site needs its
// commits: the held cut of a standby, or the fork of a promoted one. Both are zero if there is no such site. state may be nil.
func (state *SiteState) GetFetchTarget() (timeline, upTo uint64) {
	if hold := state.GetRemoteHold(); hold != nil {
		return state.Mode.Timeline, hold.Cut
	}
	if descendants, isAncestor := ListDescendants(state.GetRemote().GetTimelines(), state.GetMode().GetTimeline()); isAncestor && len(descendants) > 0 {
		return descendants[len(descendants)-1].Id, uint64(FindLowestFork(descendants))
	}
	return 0, 0
}
