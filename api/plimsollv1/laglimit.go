package plimsollv1

// IsLimitLifted reports whether the primary commits without waiting for a standby, also because it has none.
// status may be nil.
func (status *StandbyStatus) IsLimitLifted() bool { return status.GetLimitLiftedReason() != "" }
