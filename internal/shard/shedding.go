package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/loadmeter"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
)

const (
	// requestCountDecayDivisor makes a leader's requestCount cover about that many loads.
	requestCountDecayDivisor = 8
	// A worker counts as saturated from the time that its deltas have been almost full for
	// minFullDuration until they have not been for fullHoldDuration.
	minFullDuration  = 500 * time.Millisecond
	fullHoldDuration = 10 * time.Second
)

// receiveLoad sheds at most one leadership.
func (w *Worker) receiveLoad(load *wire.Load) {
	w.loadHistory.Record(load.Percent)
	percent, peakPercent, mayShed, isBusiest := w.loadHistory.GetSustained(), w.loadHistory.GetPeak(), load.MayShed, load.IsBusiestWorker
	switch {
	case w.fullness.update(w.budgets.isDeltaAlmostFull(), w.env.Now()):
		// Its leaders would refuse writes that a follower with a faster disk or more memory could accept.
		percent, peakPercent, mayShed, isBusiest = 100, 100, w.budgets.isDeltaAlmostFull(), false
	case w.budgets.isNearlyFull():
		// A worker that is about to be full too must not get the leaderships.
		peakPercent = max(peakPercent, loadmeter.SaturationPercent)
	}
	w.host.SetLoad(multiraft.NodeLoad{SustainedPercent: percent, PeakPercent: peakPercent, QueueDelayUs: load.QueueDelayUs})
	switch {
	case mayShed && percent >= loadmeter.SheddingPercent:
		w.shedLeadership(multiraft.ShedForOverload, percent, isBusiest)
	case load.MayBalance:
		w.shedLeadership(multiraft.ShedForBalance, percent, isBusiest)
	}
	for _, r := range w.replicas.running {
		if r.leader != nil {
			r.leader.requestCount -= r.leader.requestCount / requestCountDecayDivisor
		}
	}
}

func (w *Worker) shedLeadership(reason multiraft.ShedReason, percent uint32, isBusiest bool) {
	leading := slices.DeleteFunc(slices.Clone(w.replicas.running), func(r *replica) bool { return r.leader == nil })
	slices.SortStableFunc(leading, func(left, right *replica) int {
		return cmp.Compare(right.leader.requestCount, left.leader.requestCount)
	})
	// The hottest shard may saturate any other node as well. It moves only
	// if it alone saturates its worker, in case a follower's machine is faster.
	if isBusiest && (len(leading) > 1 || len(leading) == 1 && percent < loadmeter.SaturationPercent) {
		leading = leading[1:]
	}
	for _, r := range leading {
		if r.raft.Supervisor.ShedLeadership(reason) {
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
