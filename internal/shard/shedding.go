package shard

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// sheddingPercent is the load from which a node hands leaderships to less loaded
	// followers. Clients follow the leaders, so the gateway's work moves too. See journal/hot-shard.md.
	sheddingPercent = 80
	// The hottest shard may saturate any other node as well. It moves only if it
	// alone takes its worker to saturationPercent, in case a follower's machine is faster.
	saturationPercent = 95
)

// receiveLoad sheds at most one leadership.
func (w *Worker) receiveLoad(load *wire.Load) {
	w.host.SetLoad(load.Percent)
	if !load.MayShed {
		return
	}
	leading := slices.DeleteFunc(slices.Clone(w.replicas), func(r *replica) bool { return r.leader == nil })
	slices.SortStableFunc(leading, func(left, right *replica) int {
		return cmp.Compare(right.leader.requestCount, left.leader.requestCount)
	})
	for _, r := range leading {
		r.leader.requestCount = 0
	}
	if load.Percent < sheddingPercent {
		return
	}
	if load.IsBusiestWorker && (len(leading) > 1 || len(leading) == 1 && load.Percent < saturationPercent) {
		leading = leading[1:]
	}
	for _, r := range leading {
		if r.raft.ShedLeadership() {
			return
		}
	}
}
