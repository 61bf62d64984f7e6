package storage

// EstimateBaseBytes returns the stored size of the rows up to the checkpoint.
func (s *Store) EstimateBaseBytes() int64 { return s.view.estimatedBytes }
