package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxUnusedCloseCount bounds the close records that nothing has used, which no checkpoint
// can release. They take at least 2.5 s, and cover the round trip to the standby.
const maxUnusedCloseCount = 128

func (w *Worker) receiveFreshEpoch(fresh *wire.FreshEpoch) {
	if fresh.Worker != uint32(w.config.Actor) {
		return
	}
	for _, r := range w.replicas.listLeaders() {
		if l := r.primary; l != nil && l.isCurrent() && l.isPrimaryOf(fresh.Timeline) && fresh.Sequence >= l.firstEpochSequence {
			l.epochSequence = max(l.epochSequence, fresh.Sequence)
			l.closing.fetchWallTime, l.closing.minClockOrigin, l.closing.maxClockOrigin = fresh.FetchWallTime, fresh.MinClockOrigin, fresh.MaxClockOrigin
			l.raiseToEpoch(kv.Epoch(fresh.Epoch).Timestamp())
		}
	}
}

// closingState remembers the records that a leader has appended last.
type closingState struct {
	closed kv.Timestamp
	// wallTime is in the record of closed, and corresponds to the monotonic closeTime.
	wallTime  int64
	closeTime time.Duration
	// fetchWallTime and the clock origins are those of the last wire.FreshEpoch.
	fetchWallTime, minClockOrigin, maxClockOrigin int64
	votes                                         unclosedVotes
	// unusedCount counts the close records since the last vote, change of the
	// site's state, or change of frontier.
	unusedCount int
	// frontier is the cut or watermark that the site has derived from close records.
	frontier kv.Timestamp
	// requested is the highest timestamp that a snapshot, a refill or a feed has had to wait for.
	requested kv.Timestamp
}

// requestClose makes a leader close timestamp, even if it is paused.
func (l *leadership) requestClose(timestamp kv.Timestamp) {
	if l.primary != nil {
		l.primary.closing.requested = max(l.primary.closing.requested, timestamp)
	}
}

// awaitClose is requestClose, and ends the quiescence of any replica's worker.
func (r *replica) awaitClose(timestamp kv.Timestamp) {
	r.shared.quiescence.lastActivity = r.env.Now()
	r.requestClose(timestamp)
}

// isPaused reports whether the leader closes timestamps only for the requests that wait for one.
func (c *closingState) isPaused() bool { return c.unusedCount >= maxUnusedCloseCount }

// isCloseNeeded is false while the standby or another shard has long held the frontier back.
// This shard's closed timestamp is then above the frontier, so their return moves it without a further record.
func (l *primaryLeader) isCloseNeeded() bool {
	progress := l.getProgress()
	frontier := l.site.GetLimitPolicy().GetFrontier(progress)
	if uint64(frontier) < progress.GetWatermark() {
		// Only the standby is behind, so an unconfirmed feed can deliver the other shards' commits. The lag limit ends those.
		l.closing.requested = max(l.closing.requested, kv.Timestamp(progress.LastCommit))
	}
	if frontier != l.closing.frontier || len(l.awaitingEpoch) > 0 {
		l.closing.frontier, l.closing.unusedCount = frontier, 0
	}
	return !l.closing.isPaused() || l.closing.requested > l.closing.closed || l.site.GetSiteProcedure().GetState() == plimsollv1.Procedure_RUNNING
}

// raiseToEpoch raises maxTimestamp to a fresh epoch and closes that timestamp.
func (l *primaryLeader) raiseToEpoch(timestamp kv.Timestamp) {
	// A vote before the first close record would count as inherited (wire.Incarnation.FirstClose).
	isFirstEpoch := !l.hasFreshEpoch
	l.maxTimestamp, l.hasFreshEpoch = max(l.maxTimestamp, timestamp), true
	// One close record at a time keeps a stalled log from growing.
	if closed := l.state.Closed(); l.isCloseNeeded() && l.closing.closed <= closed && timestamp > closed || isFirstEpoch {
		l.closeEpoch(timestamp)
	}
	waiting := l.awaitingEpoch
	l.awaitingEpoch = nil
	for _, t := range waiting {
		l.tryVote(t, nil)
	}
}

// appendClose dates timestamp at closeTime, which is monotonic and must follow its issue. earliestWallTime must precede that.
func (l *primaryLeader) appendClose(timestamp kv.Timestamp, earliestWallTime int64, closeTime time.Duration) (wallTime int64) {
	c, now := &l.closing, l.env.Now()
	wallTime = wire.ClampWallTime(l.env.WallTime(), now, c.minClockOrigin, c.maxClockOrigin) - int64(now-closeTime)
	if c.wallTime != 0 {
		wallTime = wire.AdvanceCloseTime(wallTime, c.wallTime, max(closeTime-c.closeTime, 0))
	} else {
		wallTime = wire.AdvanceCloseTime(wallTime, l.state.GetPreviousWallTime(l.state.Closed()), 0)
	}
	c.closed, c.closeTime, c.wallTime = timestamp, closeTime, wallTime
	c.unusedCount++
	start := l.entry.Len()
	l.appendRecords().AddClose(timestamp, earliestWallTime, wallTime)
	l.deferral.unawaitedBytes += l.entry.Len() - start
	return wallTime
}

func (l *primaryLeader) waitForEpoch(t *transaction) {
	if len(l.awaitingEpoch) == 0 && l.hasFreshEpoch {
		l.epochs.requestFreshEpoch()
	}
	l.awaitingEpoch = append(l.awaitingEpoch, t)
}
