package failover

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// propagateMissingRangeTombstones returns history with HasRangeTombstones cleared on each ancestor of a timeline that lacks it.
// A site below deployment version 5 can inherit the flag. As the primary it records no ranges, and marks no end of a recording.
func propagateMissingRangeTombstones(history []*wire.Timeline) []*wire.Timeline {
	corrected, isComplete := slices.Clone(history), true
	for index, timeline := range slices.Backward(history) {
		if isComplete = isComplete && timeline.HasRangeTombstones; !isComplete && timeline.HasRangeTombstones {
			corrected[index] = timeline.CloneVT()
			corrected[index].HasRangeTombstones = false
		}
	}
	return corrected
}

// ListRecordingTimelines returns the timelines above whose fork every deletion has left a tombstone. recordingEnd is the
// version of kv.RecordingEndKey, or zero. It corrects the states that a standby has copied before its primary ended them.
func ListRecordingTimelines(timelines []*wire.Timeline, recordingEnd kv.Timestamp) []*wire.Timeline {
	return slices.DeleteFunc(propagateMissingRangeTombstones(timelines), func(timeline *wire.Timeline) bool {
		return timeline.Tombstones != wire.Timeline_RECORDING || kv.Timestamp(timeline.ForkTimestamp) < recordingEnd
	})
}

// endUnconfirmedRecordings precedes a standby's promotion. Its primary may have ended the recording of a timeline
// from before deployment version 5 without a mark in the data. Only in a switchover is the primary's summary current.
func (t *transition) endUnconfirmedRecordings(isLossless bool) {
	remote := t.state.Remote.GetTimelines()
	t.edit().Timelines = propagateMissingRangeTombstones(t.edit().Timelines)
	for index, timeline := range t.edit().Timelines {
		isConfirmed := isLossless && index < len(remote) && remote[index].Id == timeline.Id && remote[index].Tombstones == wire.Timeline_RECORDING
		if !timeline.HasRangeTombstones && !isConfirmed {
			timeline.Tombstones = min(timeline.Tombstones, wire.Timeline_OBSOLETE)
		}
	}
}

// advanceTombstones stops the recording of deletions once no lost commit can be
// applied any more, and forgets the tombstones once they have been swept.
func (t *transition) advanceTombstones() {
	finished := t.FinishedTombstones
	if t.getRole() != wire.Role_ROLE_PRIMARY || t.isChanged || finished == wire.Timeline_NONE || finished != t.state.GetTombstoneState() {
		return
	}
	next := wire.Timeline_NONE
	if finished == wire.Timeline_RECORDING {
		next = wire.Timeline_OBSOLETE
	}
	for _, timeline := range t.edit().Timelines {
		timeline.Tombstones = min(timeline.Tombstones, next)
	}
}
