package wire

import "slices"

// HasMember reports whether replicaID is a voter or a learner at this position.
func (position *LogPosition) HasMember(replicaID uint64) bool {
	return slices.Contains(position.Voters, replicaID) || slices.Contains(position.Learners, replicaID)
}
