package storage

// CheckpointRequester is a Base whose background work can wait for the next checkpoint.
type CheckpointRequester interface {
	// NeedsCheckpoint reports whether it does. It does not block.
	NeedsCheckpoint() bool
}

// NeedsCheckpoint is that of CheckpointRequester.
func (s *Store) NeedsCheckpoint() bool {
	base, isRequester := s.base.(CheckpointRequester)
	return isRequester && base.NeedsCheckpoint()
}
