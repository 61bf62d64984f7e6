package shard

import "github.com/jinhai-freight/plimsoll/internal/base/timing"

// Close records, ticks, heartbeats and stream acknowledgments cost the same for an idle shard as for a busy one.
// A worker that leads many shards multiplies their intervals by its interval scale, which is a power of two. That
// bounds their part of its time, and adds to the standby's lag. See journal/per-shard-costs.md.

// maxUnscaledLeaderCount is the number of leaders up to which a worker's interval scale is 1.
const maxUnscaledLeaderCount = 40

func computeIntervalScale(leaderCount int) int {
	scale := 1
	for scale < timing.MaxIntervalScale && leaderCount > scale*maxUnscaledLeaderCount {
		scale *= 2
	}
	return scale
}

func (w *Worker) updateIntervalScale() {
	w.site.intervalScale = max(computeIntervalScale(len(w.replicas.listLeaders())), w.config.MinIntervalScale)
	if w.site.isQuiescent {
		w.site.intervalScale = timing.MaxIntervalScale
	}
	w.host.SetIntervalScale(w.site.intervalScale)
}
