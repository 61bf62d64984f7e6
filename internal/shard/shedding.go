package shard

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// sheddingPercent is the load from which a node hands leaderships to less loaded
// followers. Clients follow the leaders, so the gateway's work moves too. See journal/hot-shard.md.
const sheddingPercent = 80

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
	for rank, r := range leading {
		// The hottest shard stays, because it would saturate any other node as well.
		if isHottest := rank == 0 && load.IsBusiestWorker; !isHottest && r.raft.ShedLeadership() {
			return
		}
	}
}
