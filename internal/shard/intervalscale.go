package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// Close records, ticks, heartbeats and stream acknowledgments cost the same for an idle shard as for a busy one.
// A worker that leads many shards multiplies their intervals by its interval scale, which is a power of two. That
// bounds their part of its time, and adds to the standby's lag. See journal/per-shard-costs.md.

// maxUnscaledLeaderCount is the number of leaders up to which a worker's interval scale is 1.
const maxUnscaledLeaderCount = 40

// computeIntervalScale doubles a scale above 1 if the node isBusy, because its CPU time is then worth more than the lag.
func computeIntervalScale(leaderCount int, isBusy bool) int {
	if isBusy && leaderCount > maxUnscaledLeaderCount {
		leaderCount *= 2
	}
	scale := 1
	for scale < timing.MaxIntervalScale && leaderCount > scale*maxUnscaledLeaderCount {
		scale *= 2
	}
	return scale
}

// getProposalInterval returns for how long votes wait for the entries in flight. Hundreds of
// shards on a busy node would otherwise each have an entry for every one or two votes.
func (s *localShard) getProposalInterval() time.Duration {
	intervals := s.env.GetFlushIntervals()
	if intervals.GetPass() == 0 {
		return intervals.GetProposal()
	}
	return intervals.GetProposal() * time.Duration(s.site.intervalScale)
}

func (w *Worker) updateIntervalScale() {
	w.site.intervalScale = max(computeIntervalScale(len(w.replicas.listLeaders()), w.env.GetFlushIntervals().GetPass() > 0), w.config.MinIntervalScale)
	if w.site.isQuiescent {
		w.site.intervalScale = timing.MaxIntervalScale
	}
	w.host.SetIntervalScale(w.site.intervalScale)
}
