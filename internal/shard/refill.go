package shard

import (
	"errors"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// refill is a standby leader's row diff from the primary, for a shard that the
// change stream cannot bring up to date. The diff is staged beside the base
// until every shard can reach its timestamp, so the old cut stays promotable. The
// leader then appends a refill record and installs the diff at that position;
// its followers copy the result from it, so the rows cross the link once.
type refill struct {
	// leader has fetched the diff, or has proposed its record. It is nil after a restart.
	leader *standbyLeader
	// replacement has fetched the diff in place of a leader, or is nil.
	replacement *changestream.Receiver
	timeline    uint64
	// timestamp is the lowest that the rows may have. In a round of refills, it is that of the round.
	timestamp kv.Timestamp
	// rowsTimestamp is that of the fetched rows, or zero until it is known. It is later if the primary has no pin at timestamp.
	rowsTimestamp kv.Timestamp
	phase         refillPhase
	// outcomes is set once the fetch is complete.
	outcomes shardstate.RefillOutcomes
	// isRetained means that the staged diff is durable, and outlasts its leader.
	isRetained bool
	// takeoverTime is when a follower campaigns to install a retained diff, or zero.
	takeoverTime time.Duration
	// lostRows, if not nil, must be exported before the fetch begins.
	lostRows *lostRows
}

type refillPhase uint8

const (
	refillFetching refillPhase = iota
	refillStaged
	refillProposed
)

var (
	errRefillAbandoned  = errors.New("the replica no longer leads the standby shard, or needs no refill")
	errRefillSuperseded = errors.New("a round of refills with a later timestamp has begun")
)

// getRefillTimestamp returns the timestamp of the site's round of refills, or zero if the shard has passed it.
func (l *standbyLeader) getRefillTimestamp() kv.Timestamp {
	if timestamp := kv.Timestamp(l.getProgress().GetRefillTimestamp()); timestamp > l.receiver.GetAccepted() {
		return timestamp
	}
	return 0
}

func (l *standbyLeader) isReceiving() bool {
	return l.receiver != nil && l.receiver.GetSource() != 0 && l.isInRole(wire.Role_ROLE_STANDBY)
}

// findSource returns the node that sends the change stream, or zero.
func (l *standbyLeader) findSource() kv.NodeID {
	if !l.isReceiving() {
		return 0
	}
	return l.receiver.GetSource()
}

// needsRefill is also true for a shard whose backlog cannot hold the stream up to the round's timestamp.
func (l *standbyLeader) needsRefill() bool {
	if l.hasOutageLogs() {
		return l.isReceiving() && l.outage.hasGap
	}
	return l.isReceiving() && (l.receiver.IsTruncated() || l.state.IsStale() || l.getRefillTimestamp() != 0 && l.getFreeBacklogBytes() <= 0)
}

// lacksRows reports whether the shard has no part in any cut.
func (l *standbyLeader) lacksRows() bool {
	return l.state.IsStale() || l.state.ResolvedTimestamp() == 0
}

// mayStartRefill waits for a round, unless the site or the shard has no cut to preserve.
func (l *standbyLeader) mayStartRefill() bool {
	progress := l.getProgress()
	_, isDigestFinal := l.findHistoryEndDigest()
	return l.needsRefill() && isDigestFinal &&
		(l.lacksRows() || l.hasOutageLogs() || l.getRefillTimestamp() != 0 || progress.GetRefillsStaged() && progress.RefillTimestamp == 0)
}

// isStagedDiffUseful is false once the stream has overtaken the diff, or a later round has begun.
func (l *standbyLeader) isStagedDiffUseful(staged kv.Timestamp) bool {
	if !l.isReceiving() || l.state.IsStale() {
		return l.isReceiving()
	}
	return staged > l.receiver.GetAccepted() && staged >= l.getRefillTimestamp() && (l.receiver.IsTruncated() || l.getRefillTimestamp() != 0)
}

// mayInstallRefill is false for a shard that has passed the round's timestamp. Its diff would put it above the round's cut.
// Beside outage logs, rows above the cut wait for it while the logs may still lead there (O5).
func (l *standbyLeader) mayInstallRefill(rowsTimestamp kv.Timestamp) bool {
	progress := l.getProgress()
	cut := kv.Timestamp(progress.GetCut())
	if l.hasOutageLogs() && (l.outage.hasGap || l.receiver.GetAccepted() < cut) && (rowsTimestamp <= cut || l.hasLostCut()) {
		return true
	}
	return l.lacksRows() || progress.GetRefillsStaged() && (progress.RefillTimestamp == 0 || l.getRefillTimestamp() != 0)
}

func (l *standbyLeader) getRefillProgress(c *catchUp) wire.Refill {
	switch {
	case c != nil && c.refill != nil && c.refill.phase >= refillStaged:
		return wire.Refill_REFILL_STAGED
	case l.needsRefill() || c != nil && c.refill != nil:
		return wire.Refill_REFILL_FETCHING
	}
	return wire.Refill_REFILL_NONE
}

// isInstallingRefill accepts a nil catchUp.
func (c *catchUp) isInstallingRefill() bool {
	return c != nil && c.refill != nil && c.refill.phase == refillProposed
}

// getRefillHistory accepts a nil catchUp.
func (c *catchUp) getRefillHistory() *wire.History {
	if c == nil || c.refill == nil {
		return nil
	}
	return c.sourceHistory
}

func (i *importer) startRefill(l *standbyLeader) {
	c := &catchUp{refill: &refill{leader: l, timeline: l.mode.Timeline, timestamp: l.getRefillTimestamp()}}
	i.catchUp = c
	if l.hasLostRows() {
		c.refill.lostRows = l.openLostRows(i.pacers, i.stats)
		return
	}
	c.refill.timestamp = max(c.refill.timestamp, l.lostRowsBarrier)
	if l.hasOutageLogs() {
		c.refill.timestamp = max(c.refill.timestamp, kv.Timestamp(l.getProgress().GetCut()))
	}
	// The rows must pass the log. The primary would otherwise serve its checkpoint, which waits for this shard's
	// cut if only a digest is missing. They also replace any batches that a lost outage log has left uncompared.
	if l.hasOutageLogs() || !l.state.IsStale() {
		c.refill.timestamp = max(c.refill.timestamp, l.receiver.GetAccepted()+1)
	}
	i.fetchRefill(c, l.receiver.GetSource())
}

func (i *importer) fetchRefill(c *catchUp, source kv.NodeID) {
	i.startCatchUp(c, source, func(err error) {
		if err != nil {
			i.cancelCatchUp(err)
			return
		}
		i.stageRefill(c)
	})
}

// isSource reports whether the refill is still needed, and the change stream still comes from node.
func (refill *refill) isSource(node kv.NodeID) bool {
	if refill.replacement != nil {
		return refill.replacement.GetSource() == node
	}
	l := refill.leader
	return l.isCurrent() && l.needsRefill() && l.mode.Timeline == refill.timeline && l.receiver.GetSource() == node
}

// describeFetch accepts a nil catchUp.
func (c *catchUp) describeFetch(report *wire.ShardReport) {
	if c != nil && c.refill != nil && report.Refill == wire.Refill_REFILL_FETCHING {
		report.RefillReceivedBytes, report.RefillExpectedBytes = c.receivedBytes, c.expectedBytes
	}
}

// describeRefill adds what the control leader needs to measure and pace the site's refills.
func (l *standbyLeader) describeRefill(report *wire.ShardReport, c *catchUp) {
	c.describeFetch(report)
	if c != nil && c.refill != nil {
		report.RefillTimestamp = uint64(c.refill.rowsTimestamp)
	}
	if report.Refill == wire.Refill_REFILL_STAGED {
		report.RefillDigest = c.sourceHistory.GetEndDigest()
	}
	// The cut waits for a reading replica, and one without disk space would hold it until an operator acts.
	isReading := l.hasOutageLogs() && !l.outage.hasGap && c == nil && l.budgets.hasSpaceForStream(l.site.SiteState)
	report.CheckedTimestamp, report.IsReadingOutageLog = uint64(l.getCheckedTimestamp()), isReading
	report.HasDamagedOutageLog, report.LastIncarnationId = l.hasDamagedOutageLog(), l.state.GetLastIncarnationID()
	report.AppliedEarliestWallTime = l.state.GetEarliestWallTime(l.state.Applied())
	report.IsStreaming = report.Refill == wire.Refill_REFILL_NONE && l.isReceiving() && l.getFreeBacklogBytes() > 0 && l.budgets.hasSpaceForStream(l.site.SiteState)
}

// tickRefill takes the replica's current leader, or nil.
func (i *importer) tickRefill(c *catchUp, current *standbyLeader) {
	switch l, rows := c.refill.leader, c.refill.lostRows; {
	case c.refill.replacement != nil && !c.refill.isRetained:
		if c.refill.replacement != i.replacement {
			c.fetcher.MaybeCancel(errRefillObsolete)
		}
	case c.refill.isRetained && (i.replacement != nil || i.raft.IsPendingFounder()):
		// No record commits before the group is re-formed.
	case c.refill.isRetained:
		i.tickRetainedRefill(c, current)
	case rows != nil:
		if !rows.isReading() && (!l.isCurrent() || !l.hasLostRows()) {
			// The next tick starts the fetch.
			c.stopFetcher()
			c.refill, l.lostRows = nil, nil
			i.jobs.runInfallible(rows.close, func() { i.catchUp = nil })
		} else {
			rows.handleDamage()
		}
	case c.refill.phase == refillFetching:
		if rows := c.refill.rowsTimestamp; rows != 0 && l.isCurrent() && !i.state.IsStale() && rows < l.getRefillTimestamp() {
			c.fetcher.MaybeCancel(errRefillSuperseded)
		} else if i.raft.IsRemoved() || i.isFetchObsolete(c.refill, current) {
			c.fetcher.MaybeCancel(errRefillAbandoned)
		}
	case !l.isCurrent() || i.raft.IsRemoved() || c.refill.phase == refillStaged && !l.isStagedDiffUseful(c.target.Timestamp()):
		i.cancelCatchUp(errRefillAbandoned)
	case c.refill.phase == refillStaged && l.mayInstallRefill(c.refill.rowsTimestamp):
		c.refill.propose(l)
	}
}

// isFetchObsolete reports whether the stream or an outage log has taken the place of refill, which would keep the replica from its checkpoints.
// l is the current leader, or nil. A round keeps its fetches, and so does a leader that has yet to hear from the primary.
func (i *importer) isFetchObsolete(refill *refill, l *standbyLeader) bool {
	hasPassedRows := refill.rowsTimestamp != 0 && !i.state.IsStale() && i.state.Applied() >= refill.rowsTimestamp
	isFollowing := l == refill.leader && l.isReceiving() && !l.needsRefill() && l.getRefillTimestamp() == 0
	return hasPassedRows || isFollowing
}

func (refill *refill) propose(l *standbyLeader) {
	refill.phase, refill.leader = refillProposed, l
	l.appendRecords().AddRefill(refill.rowsTimestamp)
}

// installRefill is called while the entry that made the base stale is applied.
func (i *importer) installRefill(c *catchUp, l *standbyLeader) {
	isOwnRecord := c.refill.phase == refillProposed && c.refill.leader == l &&
		i.state.Mode().Timeline == c.refill.timeline && i.state.ResolvedTimestamp() == c.target.Timestamp()
	if !isOwnRecord {
		return
	}
	metadata := i.state.BuildRefillMetadata(i.raft.AppliedPosition(), c.wallTimes, c.sourceHistory, c.refill.outcomes)
	c.refill = nil
	// A replica cannot close itself from within Apply.
	i.env.Post(func() { i.installDiff(metadata) })
}
