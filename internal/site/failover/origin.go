package failover

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// GetParentTimestampLimit returns a timestamp above the commits that a promotion
// at fork has abandoned, and below those of every timeline that began after it.
func GetParentTimestampLimit(fork kv.Timestamp) kv.Timestamp {
	return (fork.Epoch() + epochGap).Timestamp() - 1
}

// GetOrderGroup returns the major sort key of a commit at timestamp that left the history at fork. It is the commit's
// epoch stripe. If its timeline was abandoned, it is below the stripes of every timeline that began at or after fork.
// A sibling's commits thus precede those that the kept timeline loses later, although their timestamps may be higher.
func GetOrderGroup(fork, timestamp kv.Timestamp, isTimelineAbandoned bool) int64 {
	epoch := timestamp.Epoch()
	if isTimelineAbandoned {
		epoch = min(epoch, fork.Epoch()+epochGap-epochStripeSize)
	}
	return int64(epoch / epochStripeSize)
}

// FindOriginTimeline returns the timeline that acknowledged a lost commit at timestamp, which
// left timelines at fork. holder is the timeline of the site that held the commit, and may have begun later.
// abandoned is that site's SiteState.AbandonedTimelines.
func FindOriginTimeline(timelines, abandoned []*wire.Timeline, holder uint64, fork, timestamp kv.Timestamp) uint64 {
	if len(timelines) > 0 && uint64(timestamp) <= timelines[0].InheritedUpTo {
		return holder
	}
	if timestamp <= GetParentTimestampLimit(fork) {
		for _, timeline := range timelines {
			if IsInHistory(timelines, timeline.Id, fork) {
				return timeline.Id
			}
		}
	}
	if descendants, isAbandoned := wire.ListDescendants(abandoned, holder); isAbandoned {
		return cmp.Or(wire.FindTimelineAt(abandoned[:len(abandoned)-len(descendants)], timestamp), holder)
	}
	return holder
}

// FindOriginContinuation returns the continuation of the timeline origin that has acknowledged a lost commit at timestamp,
// if abandoned has one, and otherwise origin. The other parameters are as in FindOriginTimeline.
func FindOriginContinuation(abandoned []*wire.Timeline, holder, origin uint64, timestamp kv.Timestamp) uint64 {
	if !slices.ContainsFunc(abandoned, func(timeline *wire.Timeline) bool { return timeline.Id == holder }) {
		return origin
	}
	return wire.FindClientTimeline(abandoned, origin, timestamp)
}

// lacksLastContinuation reports whether the last timeline of history has a continuation that kept does not.
func lacksLastContinuation(kept, history []*wire.Timeline) bool {
	last := wire.GetLastContinuation(history)
	_, isKept := wire.ListDescendants(kept, last.GetId())
	return last != nil && !isKept
}

// beginsAbove reports whether the last timeline of history has issued no timestamp up to fork.
func beginsAbove(history []*wire.Timeline, fork kv.Timestamp) bool {
	return len(history) > 0 && kv.Epoch(history[len(history)-1].FirstEpoch) > fork.Epoch()
}

// FindAbandonedParentEpoch returns the first epoch of the last of timelines that the abandoned ones descend from, or zero if that is unknown.
// Their commits follow those of that timeline, even if the fork precedes it. abandoned is as in FindOriginTimeline.
func FindAbandonedParentEpoch(timelines, abandoned []*wire.Timeline) kv.Epoch {
	if len(abandoned) == 0 {
		return 0
	}
	if _, isKept := wire.ListDescendants(timelines, abandoned[0].Id); !isKept {
		return 0
	}
	return kv.Epoch(abandoned[0].FirstEpoch)
}
