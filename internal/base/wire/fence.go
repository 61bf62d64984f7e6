package wire

// MayNeedRollback reports whether some shards of the fenced site may lack their parts of transactions that others have. fence may be nil.
func (fence *Fence) MayNeedRollback() bool {
	return fence.GetHasRecoveredShards() || fence.GetDiffersFromStandby()
}

// GetRemoteHold returns the hold of the other site if that is the standby of this site's timeline, and otherwise nil. state may be nil.
func (state *SiteState) GetRemoteHold() *RecoveryHold {
	remote := state.GetRemote()
	if remote.GetRecoveryHold() == nil || remote.Timelines[len(remote.Timelines)-1].Id != state.Mode.Timeline {
		return nil
	}
	return remote.RecoveryHold
}
