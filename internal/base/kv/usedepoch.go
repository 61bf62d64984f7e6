package kv

// UsedEpoch is the highest epoch that a node has used on a timeline. A sequencer whose control group was rolled back must skip it (T7).
type UsedEpoch struct {
	Timeline uint64
	Epoch    Epoch
}

// RecordEpoch includes epoch, and forgets those of any other timeline.
func (u *UsedEpoch) RecordEpoch(timeline uint64, epoch Epoch) {
	if epoch != 0 && (timeline != u.Timeline || epoch > u.Epoch) {
		*u = UsedEpoch{timeline, epoch}
	}
}
