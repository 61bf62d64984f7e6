package failover

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// GetParentTimestampLimit returns a timestamp above the commits that a promotion
// at fork has abandoned, and below those of every timeline that began after it.
func GetParentTimestampLimit(fork kv.Timestamp) kv.Timestamp {
	return (fork.Epoch() + epochGap).Timestamp() - 1
}

// FindOriginTimeline returns the timeline that acknowledged a lost commit at timestamp, which
// left timelines at fork. holder is the timeline of the site that held the commit, and may have begun later.
func FindOriginTimeline(timelines []*wire.Timeline, holder uint64, fork, timestamp kv.Timestamp) uint64 {
	if timestamp <= GetParentTimestampLimit(fork) {
		for _, timeline := range timelines {
			if IsInHistory(timelines, timeline.Id, fork) {
				return timeline.Id
			}
		}
	}
	return holder
}
