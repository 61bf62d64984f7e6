package plimsollv1

// IsFull reports whether the archive stops clients' writes. It accepts a nil status.
func (status *CommitArchiveStatus) IsFull() bool {
	return status.GetUsedBytes() > 0 && status.UsedBytes >= status.LimitBytes
}
