package wire

// MayNeedRollback reports whether some shards of the fenced site may lack their parts of transactions that others have. fence may be nil.
func (fence *Fence) MayNeedRollback() bool {
	return fence.GetHasRecoveredShards() || fence.GetDiffersFromStandby()
}
