package plimsollv1

// Add adds other, which may be nil, to totals.
func (totals *LoadTotals) Add(other *LoadTotals) {
	totals.ReadCount += other.GetReadCount()
	totals.WriteCount += other.GetWriteCount()
	totals.ByteCount += other.GetByteCount()
	totals.ConflictCount += other.GetConflictCount()
	totals.LockWaitUs += other.GetLockWaitUs()
}

// GetRequestCount returns the reads and writes together.
func (totals *LoadTotals) GetRequestCount() uint64 {
	return totals.GetReadCount() + totals.GetWriteCount()
}
