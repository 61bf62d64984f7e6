package wire

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ListDescendants returns the timelines of history after the one with the given
// ID, and false if history does not contain it. A Continuation stands for its base timeline.
func ListDescendants(history []*Timeline, id uint64) ([]*Timeline, bool) {
	index := slices.IndexFunc(history, func(timeline *Timeline) bool { return timeline.hasID(id) })
	return history[index+1:], index >= 0
}

// IncludeInheritedTimelines returns history with the timelines that a detached site has left in place of its first one.
// The result says where a lost commit belongs. It does not say that a commit is live, because the shards may have had no common cut.
func IncludeInheritedTimelines(history []*Timeline) []*Timeline {
	if len(history) == 0 || len(history[0].InheritedTimelines) == 0 {
		return history
	}
	return slices.Concat(history[0].InheritedTimelines, history[1:])
}

// FindLowestFork returns the timestamp up to which the last of descendants has
// its ancestor's commits. It considers all of them, because a standby that is
// promoted while it catches up forks below the start of its own timeline.
func FindLowestFork(descendants []*Timeline) kv.Timestamp {
	lowest := kv.MaxTimestamp
	for _, timeline := range descendants {
		lowest = min(lowest, kv.Timestamp(timeline.ForkTimestamp))
	}
	return lowest
}

// GetModeAfter returns the site's Mode for a shard that is on timeline. A standby shard
// from an old disk may have missed several forks, and must fork at the lowest of them.
func (state *SiteState) GetModeAfter(timeline uint64) *Mode {
	mode := state.Mode.CloneVT()
	if descendants, isAncestor := ListDescendants(state.Timelines, timeline); isAncestor && mode.Role.IsStandby() {
		mode.ForkTimestamp = min(mode.ForkTimestamp, uint64(FindLowestFork(descendants)))
	}
	return mode
}

// FindTimelineAt returns the ID of the timeline of history on which timestamp was issued.
func FindTimelineAt(history []*Timeline, timestamp kv.Timestamp) (id uint64) {
	for _, timeline := range history {
		if kv.Timestamp(timeline.ForkTimestamp) < timestamp {
			id = timeline.Id
		}
	}
	return id
}

// GetTombstoneState returns the most demanding state among the site's timelines.
func (state *SiteState) GetTombstoneState() (highest Timeline_TombstoneState) {
	for _, timeline := range state.GetTimelines() {
		highest = max(highest, timeline.Tombstones)
	}
	return highest
}
