package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// sheddingPercent is the load from which a node hands leaderships to less loaded
	// followers. Clients follow the leaders, so the gateway's work moves too. See journal/hot-shard.md.
	sheddingPercent = 80
	// The hottest shard may saturate any other node as well. It moves only if it
	// alone takes its worker to saturationPercent, in case a follower's machine is faster.
	saturationPercent = 95
	// A worker counts as saturated from the time that its deltas have been almost full for
	// minFullDuration until they have not been for fullHoldDuration.
	minFullDuration  = 500 * time.Millisecond
	fullHoldDuration = 10 * time.Second
)

// receiveLoad sheds at most one leadership.
func (w *Worker) receiveLoad(load *wire.Load) {
	switch {
	case w.fullness.update(w.budgets.isDeltaAlmostFull(), w.env.Now()):
		// Its leaders would refuse writes that a follower with a faster disk or more memory could accept.
		load = &wire.Load{Percent: 100, MayShed: w.budgets.isDeltaAlmostFull()}
		w.host.SetLoad(load.Percent)
	case w.budgets.isNearlyFull():
		// A worker that is about to be full too must not get the leaderships.
		w.host.SetLoad(max(load.Percent, saturationPercent))
	default:
		w.host.SetLoad(load.Percent)
	}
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

// fullnessTimer tells a worker whose deltas stay full from one that had a burst.
type fullnessTimer struct{ lastRoom, saturatedUntil time.Duration }

// update reports whether the worker counts as saturated.
func (t *fullnessTimer) update(isFull bool, now time.Duration) bool {
	if !isFull {
		t.lastRoom = now
	} else if now-t.lastRoom >= minFullDuration {
		t.saturatedUntil = now + fullHoldDuration
	}
	return now < t.saturatedUntil
}
