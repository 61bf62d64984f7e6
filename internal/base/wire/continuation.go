package wire

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// hasID reports whether id is that of timeline or of one of its continuations.
func (timeline *Timeline) hasID(id uint64) bool {
	return timeline.Id == id || slices.ContainsFunc(timeline.Continuations, func(c *Continuation) bool { return c.Id == id })
}

// GetLastContinuation returns the newest continuation of the last timeline of history, or nil.
func GetLastContinuation(history []*Timeline) *Continuation {
	if len(history) == 0 {
		return nil
	}
	if continuations := history[len(history)-1].Continuations; len(continuations) > 0 {
		return continuations[len(continuations)-1]
	}
	return nil
}

// FindLastRestore returns the ID of the current timeline's newest continuation that records what a restore has kept, or zero.
func (state *SiteState) FindLastRestore() uint64 {
	for _, continuation := range slices.Backward(state.Timelines[len(state.Timelines)-1].Continuations) {
		if continuation.KeptTimestamp != nil {
			return continuation.Id
		}
	}
	return 0
}

// GetClientTimeline returns the ID of the current timeline as clients see it. state may be nil.
func (state *SiteState) GetClientTimeline() uint64 {
	return cmp.Or(GetLastContinuation(state.GetTimelines()).GetId(), state.GetMode().GetTimeline())
}

// ListClientTimelines returns the IDs of all timelines and continuations, oldest first. state may be nil.
func (state *SiteState) ListClientTimelines() (ids []uint64) {
	for _, timeline := range state.GetTimelines() {
		ids = append(ids, timeline.Id)
		for _, continuation := range timeline.Continuations {
			ids = append(ids, continuation.Id)
		}
	}
	return ids
}

// FindClientTimeline returns the ID of the continuation of the timeline baseID that has issued timestamp, or else baseID.
func FindClientTimeline(history []*Timeline, baseID uint64, timestamp kv.Timestamp) uint64 {
	index := slices.IndexFunc(history, func(timeline *Timeline) bool { return timeline.Id == baseID })
	if index < 0 {
		return baseID
	}
	for _, continuation := range slices.Backward(history[index].Continuations) {
		if kv.Timestamp(continuation.StartTimestamp) < timestamp {
			return continuation.Id
		}
	}
	return baseID
}

// ListLaterContinuations returns the continuations of history that follow the client timeline id, oldest first.
func ListLaterContinuations(history []*Timeline, id uint64) (later []*Continuation) {
	isLater := false
	for _, timeline := range history {
		isLater = isLater || timeline.Id == id
		for _, continuation := range timeline.Continuations {
			if isLater {
				later = append(later, continuation)
			}
			isLater = isLater || continuation.Id == id
		}
	}
	return later
}

// FindRestoreLimit returns the timestamp up to which the restores that have followed the client timeline id have kept every commit, or kv.MaxTimestamp.
func FindRestoreLimit(history []*Timeline, id uint64) kv.Timestamp {
	limit := kv.MaxTimestamp
	for _, continuation := range ListLaterContinuations(history, id) {
		if continuation.KeptTimestamp != nil {
			limit = min(limit, kv.Timestamp(*continuation.KeptTimestamp))
		}
	}
	return limit
}

// GetBoundary returns the timestamp above which a feed's positions belong to the continuation. Restored shards have closed those up to its start anew.
func (c *Continuation) GetBoundary() kv.Timestamp {
	if c.KeptTimestamp != nil {
		return kv.Timestamp(min(c.StartTimestamp, *c.KeptTimestamp))
	}
	return kv.Timestamp(c.StartTimestamp)
}

// IsFirstTimelineUnused reports whether a continuation has replaced the first timeline before its first timestamp. state may be nil.
func (state *SiteState) IsFirstTimelineUnused() bool {
	history := state.GetTimelines()
	return len(history) > 0 && len(history[0].Continuations) > 0 && history[0].Continuations[0].StartTimestamp == 0
}
