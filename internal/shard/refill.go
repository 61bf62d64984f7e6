package shard

import (
	"errors"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
)

// refill is a standby leader's row diff from the primary, for a shard that the
// change stream cannot bring up to date. The diff is staged beside the base
// until every shard can reach its timestamp, so the old cut stays promotable. The
// leader then appends a refill record and installs the diff at that position;
// its followers copy the result from it, so the rows cross the link once.
type refill struct {
	leader   *standbyLeader
	timeline uint64
	// timestamp is that of the site's round of refills, or zero if there is no cut to preserve.
	timestamp kv.Timestamp
	phase     refillPhase
	// lostRows, if not nil, must be exported before the fetch begins.
	lostRows *lostRows
}

type refillPhase uint8

const (
	refillFetching refillPhase = iota
	refillStaged
	refillProposed
)

var errRefillAbandoned = errors.New("the replica no longer leads the standby shard, or needs no refill")

// getRefillTimestamp returns the timestamp of the site's round of refills, or zero if the shard has passed it.
func (l *standbyLeader) getRefillTimestamp() kv.Timestamp {
	if timestamp := kv.Timestamp(l.replica.getProgress().GetRefillTimestamp()); timestamp > l.receiver.GetAccepted() {
		return timestamp
	}
	return 0
}

func (l *standbyLeader) isReceiving() bool {
	return l.receiver != nil && l.receiver.GetSource() != 0 && l.isInRole(wire.Role_ROLE_STANDBY)
}

// needsRefill is also true for a shard whose backlog cannot hold the stream up to the round's timestamp.
func (l *standbyLeader) needsRefill() bool {
	r := l.replica
	return l.isReceiving() && (l.receiver.IsTruncated() || r.state.IsStale() || l.getRefillTimestamp() != 0 && r.getFreeBacklogBytes() <= 0)
}

// mayStartRefill waits for a round, unless the site has no cut to preserve.
func (l *standbyLeader) mayStartRefill() bool {
	progress := l.replica.getProgress()
	return l.needsRefill() &&
		(l.replica.state.IsStale() || l.getRefillTimestamp() != 0 || progress.GetRefillsStaged() && progress.RefillTimestamp == 0)
}

// isStagedDiffUseful is false once the stream has overtaken the diff, or a later round has begun.
func (l *standbyLeader) isStagedDiffUseful(staged kv.Timestamp) bool {
	if !l.isReceiving() || l.replica.state.IsStale() {
		return l.isReceiving()
	}
	return staged > l.receiver.GetAccepted() && staged >= l.getRefillTimestamp() && (l.receiver.IsTruncated() || l.getRefillTimestamp() != 0)
}

func (l *standbyLeader) getRefillProgress() wire.Refill {
	switch c := l.replica.catchUp; {
	case c != nil && c.refill != nil && c.refill.phase >= refillStaged:
		return wire.Refill_REFILL_STAGED
	case l.needsRefill() || c != nil && c.refill != nil:
		return wire.Refill_REFILL_FETCHING
	}
	return wire.Refill_REFILL_NONE
}

func (r *replica) isInstallingRefill() bool {
	return r.catchUp != nil && r.catchUp.refill != nil && r.catchUp.refill.phase == refillProposed
}

func (r *replica) startRefill() {
	l := r.standby
	c := &catchUp{refill: &refill{leader: l, timeline: l.mode.Timeline, timestamp: l.getRefillTimestamp()}}
	r.catchUp = c
	if l.hasLostRows() {
		c.refill.lostRows = l.openLostRows()
		return
	}
	c.refill.timestamp = max(c.refill.timestamp, l.lostRowsBarrier)
	r.startCatchUp(c, l.receiver.GetSource(), func(err error) {
		if err != nil {
			r.cancelCatchUp(err)
			return
		}
		c.refill.phase = refillStaged
	})
}

// isSource reports whether the refill is still needed, and the change stream still comes from node.
func (refill *refill) isSource(node kv.NodeID) bool {
	l := refill.leader
	return l.isCurrent() && l.needsRefill() && l.mode.Timeline == refill.timeline && l.receiver.GetSource() == node
}

// paceRefills gives the worker its shards' part of the site's refill_rate.
func (w *Worker) paceRefills() {
	pacing, shardCount := w.progress.RefillPacing, uint64(0)
	for _, r := range w.replicas {
		if r.standby != nil && r.standby.getRefillProgress() == wire.Refill_REFILL_FETCHING {
			shardCount++
		}
	}
	bytesPerSecond := pacing.GetBytesPerSecond() * max(shardCount, 1) / max(uint64(pacing.GetShardCount()), shardCount, 1)
	w.pacers.GetCrossSite().SetLimits(bytesPerSecond, pacing.GetStreamsDelayed())
}

// describeRefill adds what the control leader needs to measure and pace the site's refills.
func (l *standbyLeader) describeRefill(report *wire.ShardReport) {
	r := l.replica
	if c := r.catchUp; c != nil && c.refill != nil && report.Refill == wire.Refill_REFILL_FETCHING {
		report.RefillReceivedBytes, report.RefillExpectedBytes = c.receivedBytes, c.expectedBytes
	}
	report.IsStreaming = report.Refill == wire.Refill_REFILL_NONE && l.isReceiving() && r.getFreeBacklogBytes() > 0 && !r.worker.budgets.isDiskSpaceLow
}

func (r *replica) tickRefill(c *catchUp) {
	r.worker.paceRefills()
	switch l, rows := c.refill.leader, c.refill.lostRows; {
	case rows != nil:
		if rows.page != nil && (!l.isCurrent() || !l.hasLostRows()) {
			// The next tick starts the fetch.
			c.stopFetcher()
			c.refill = nil
			r.runInfallibleJob(rows.close, func() { r.catchUp = nil })
		}
	case c.refill.phase == refillFetching:
	case !l.isCurrent() || c.refill.phase == refillStaged && !l.isStagedDiffUseful(c.target.Timestamp()):
		r.cancelCatchUp(errRefillAbandoned)
	case c.refill.phase == refillStaged && (r.state.IsStale() || r.getProgress().GetRefillsStaged()):
		c.refill.phase = refillProposed
		l.appendRecords().AddRefill(c.target.Timestamp())
	}
}

// installRefill is called while the entry that made the base stale is applied.
func (r *replica) installRefill(c *catchUp) {
	isOwnRecord := c.refill.phase == refillProposed && c.refill.leader == r.standby &&
		r.state.Mode().Timeline == c.refill.timeline && r.state.ResolvedTimestamp() == c.target.Timestamp()
	if !isOwnRecord {
		return
	}
	metadata := r.state.BuildRefillMetadata(r.raft.AppliedPosition(), c.wallTimes, c.sourceHistory)
	c.refill = nil
	// A replica cannot close itself from within Apply.
	r.worker.env.Post(func() { r.installDiff(metadata) })
}

// offerRefill serves the rows at the requested timestamp or, if those are gone,
// at the checkpoint, where the retained commits start.
func (r *replica) offerRefill(request *wire.DiffRequest) (rowdiff.Offer, bool) {
	requested := kv.Timestamp(request.Timestamp)
	at, history := max(requested, r.store.CheckpointTimestamp()), r.state.GetHistory()
	if first := history.Incarnations; len(first) > 0 && first[0].Start > 0 {
		// The standby could not prove the history of earlier rows.
		at = max(at, kv.Timestamp(first[0].Start+1))
	}
	r.requestClose(at)
	if !r.state.Mode().Role.IsPrimary() || !r.isOnTimeline(request.Timeline) || r.state.Applied() < at ||
		r.isShippingHeld() || request.History.GetEnd() > history.End || !r.worker.isCommonHistory(request.History, history) {
		return rowdiff.Offer{}, false
	}
	if r.refillPin.isAt(requested) {
		return r.newRefillOffer(r.refillPin.snapshot.Share(), requested), true
	}
	return r.newRefillOffer(r.store.Pin(at, ""), at), true
}

func (r *replica) newRefillOffer(snapshot *storage.PinnedSnapshot, at kv.Timestamp) rowdiff.Offer {
	return rowdiff.Offer{Snapshot: snapshot, OutlastsOutage: true, OnProgress: func() {}, History: r.state.DescribeHistory(0, at), WallTimes: &wire.RefillWallTimes{
		EarliestWallTime: r.state.GetEarliestWallTime(at), WallTime: r.state.GetWallTime(at), StartWallTime: r.worker.env.WallTime().UnixNano(),
	}}
}
