package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/shard/outagelog"
)

// While a shard has outage logs, the cut follows them in place of its replica. Let the replica log a batch and die, and let the
// primary lose that batch with its history. The cut then passes other commits in the outage log, and the replica's batch would
// split a transaction. So a replica applies nothing above the start of the first log before it has compared its digests (O2).

// outageReader is a standby leader's progress through the shard's outage logs.
type outageReader struct {
	// comparedUpTo is how far this leader has found its own batches equal to the logs'.
	comparedUpTo kv.Timestamp
	nextRequest  time.Duration
	// waitStart is when the reader began to wait for a usable page, or zero.
	waitStart time.Duration
	// hasGap means that the logs do not continue the replica at present.
	hasGap bool
	// damagedLogID is the log whose holder has answered that it lacks the next batch, or zero.
	damagedLogID uint64
}

// listOutageLogs returns the shard's logs of the timeline that the replica has applied.
func (s *localShard) listOutageLogs() []*wire.OutageLog {
	if len(s.site.OutageLogs) == 0 {
		return nil
	}
	if timeline := s.state.Mode().Timeline; timeline != s.site.Mode.Timeline {
		logs, _ := s.site.ListFormerOutageLogs(s.shard, timeline)
		return logs
	}
	_, current := s.site.SplitOutageLogs(s.shard)
	return current
}

// getFormerProgress returns nil unless the replica is on a timeline that the site has left with outage logs of the shard (O6).
// The result has the last cut of that timeline. No fork is below it, so checkpoints may reach it.
func (s *localShard) getFormerProgress() *wire.SiteProgress {
	timeline := s.state.Mode().Timeline
	if logs, end := s.site.ListFormerOutageLogs(s.shard, timeline); len(logs) > 0 {
		return &wire.SiteProgress{Timeline: timeline, Cut: end, Watermark: end}
	}
	return nil
}

func (s *localShard) hasOutageLogs() bool { return len(s.listOutageLogs()) > 0 }

// getModeBeforeFence returns the Mode for a replica that forks or re-forms. If the site is a fenced standby with outage logs
// of the shard, that is the preceding Mode, in which the replica reads them. The fenced Mode would let the site drop them (O7).
func (s *localShard) getModeBeforeFence() *wire.Mode {
	applied := s.state.Mode()
	mode := s.site.GetModeAfter(applied.Timeline)
	if mode.Role == wire.Role_ROLE_FENCED_STANDBY && mode.Version > applied.Version && s.site.FindOpenOutageLog(s.shard) != nil {
		mode.Version, mode.Role = mode.Version-1, wire.Role_ROLE_STANDBY
	}
	return mode
}

// findSkippedMode returns a Mode of the first timeline between that of current and the site's that has outage logs of the shard, or nil (O7).
func (s *localShard) findSkippedMode(current *wire.Mode) *wire.Mode {
	descendants, isAncestor := wire.ListDescendants(s.site.Timelines, current.Timeline)
	former, _ := s.site.SplitOutageLogs(s.shard)
	for _, log := range former {
		later, _ := wire.ListDescendants(s.site.Timelines, log.FormerTimeline)
		if skippedCount := len(descendants) - len(later); isAncestor && skippedCount > 0 {
			fork := wire.FindLowestFork(descendants[:skippedCount])
			return &wire.Mode{Version: current.Version + 1, Role: wire.Role_ROLE_STANDBY, Timeline: log.FormerTimeline, ForkTimestamp: uint64(fork)}
		}
	}
	return nil
}

// needsUnfenceForOutageLogs reports whether the replica has missed the end of its fence, after which the site has logged its shard (O7).
func (l *leader) needsUnfenceForOutageLogs() bool {
	mode := l.site.Mode
	isSiteUnfenced := mode.Role == wire.Role_ROLE_STANDBY && mode.Timeline == l.mode.Timeline
	return l.mode.Role == wire.Role_ROLE_FENCED_STANDBY && mode.Role.IsStandby() && !isSiteUnfenced && mode.Version > l.mode.Version+1 && l.hasOutageLogs()
}

// getApplyLimit returns how far a standby replica may apply the batches in its log.
func (s *localShard) getApplyLimit() kv.Timestamp {
	return min(kv.Timestamp(s.getProgress().GetCut()), s.getComparedEnd())
}

// getComparedEnd returns how far no outage log can contradict the replica's batches.
func (s *localShard) getComparedEnd() kv.Timestamp {
	return max(s.getUnloggedEnd(), s.state.GetCheckedTimestamp())
}

// getUnloggedEnd returns how far the replica's own batches, and no outage log, define the shard's history.
func (s *localShard) getUnloggedEnd() kv.Timestamp {
	if logs := s.listOutageLogs(); len(logs) > 0 {
		return kv.Timestamp(logs[0].Start)
	}
	return kv.MaxTimestamp
}

// getCheckedTimestamp returns wire.ShardReport.CheckedTimestamp.
func (l *standbyLeader) getCheckedTimestamp() kv.Timestamp {
	logs := l.listOutageLogs()
	if len(logs) == 0 || l.state.IsStale() {
		return 0
	}
	return min(l.state.ResolvedTimestamp(), max(kv.Timestamp(logs[0].Start), l.state.GetCheckedTimestamp(), l.outage.comparedUpTo))
}

// findOutageLog returns the log that defines the history right above position, and how far it does. It returns nil if none does.
func (l *standbyLeader) findOutageLog(position kv.Timestamp) (log *wire.OutageLog, end kv.Timestamp) {
	end = kv.Timestamp(l.getProgress().GetCut())
	for _, log := range slices.Backward(l.listOutageLogs()) {
		if kv.Timestamp(log.Start) <= position && position < end {
			return log, end
		}
		end = min(end, kv.Timestamp(log.Start))
	}
	return nil, 0
}

// hasDamagedOutageLog reports whether the next batch is known to be lost. A silent holder may still have it.
func (l *standbyLeader) hasDamagedOutageLog() bool {
	log, _ := l.findOutageLog(l.getCheckedTimestamp())
	return log != nil && l.outage.hasGap && (log.Id == l.outage.damagedLogID || l.site.FindMember(log.Holder) == nil)
}

// hasLostCut reports whether no outage log can take the replica to the cut.
func (l *standbyLeader) hasLostCut() bool {
	position := l.getCheckedTimestamp()
	log, _ := l.findOutageLog(position)
	return log == nil && position < kv.Timestamp(l.getProgress().GetCut()) || l.hasDamagedOutageLog()
}

// mayReadOutageLog is false while the last page is on its way to the store, or memory or disk space is short.
func (l *standbyLeader) mayReadOutageLog(c *catchUp) bool {
	isBacklogFull := l.state.Applied() < l.getApplyLimit() && (l.state.BacklogBytes() > 2*outagelog.PageBytes || l.getFreeBacklogBytes() <= 0)
	isDeltaFull := l.budgets.isNearlyFull() && l.store.DeltaBytes() > l.budgets.deltaBytes/l.budgets.replicaCount/4
	return l.isLogApplied() && !isBacklogFull && !isDeltaFull && l.budgets.hasSpaceForStream(l.site.SiteState) && !c.isInstallingRefill()
}

// tickOutageReader requests the next page, and decides whether the shard needs a refill.
func (l *standbyLeader) tickOutageReader(c *catchUp) {
	reader, now := &l.outage, l.env.Now()
	position, cut := l.getCheckedTimestamp(), kv.Timestamp(l.getProgress().GetCut())
	switch log, _ := l.findOutageLog(position); {
	case log == nil:
		reader.waitStart, reader.hasGap = 0, position < cut
	case !l.mayReadOutageLog(c):
		reader.waitStart = 0
	default:
		if reader.waitStart == 0 {
			reader.waitStart = now
		}
		reader.hasGap = reader.hasGap || now-reader.waitStart >= timing.OutageLogReadTimeout
		if now >= reader.nextRequest {
			reader.nextRequest = now + timing.OutageLogRequestInterval
			request := &wire.OutageLogRequest{Shard: log.Shard, LogId: log.Id, After: uint64(position)}
			// Another host may continue from older rows. A node learns of that host before it learns of any later cut.
			if l.site.Shards[l.shard].IsOnlyPossibleHost(l.site.self) {
				request.ReleasedUpTo = uint64(min(position, l.state.GetCheckedTimestamp()))
			}
			l.env.Send(kv.NodeID(log.Holder), request)
		}
	}
	// The node's cut can be older than its Mode. From deployment version 5, the control leader therefore drops the logs of a fenced site.
	isCutFinal := l.state.Mode().Timeline != l.site.Mode.Timeline || !l.site.Allows(version.V5)
	if l.readOutageLogsVersion = 0; l.hasLostCut() || isCutFinal && cut != 0 && position >= cut {
		l.readOutageLogsVersion = l.site.Version
	}
	l.maybeProposeMode()
}

func (l *standbyLeader) receiveOutageLogPage(page *wire.OutageLogPage, c *catchUp) {
	position := l.getCheckedTimestamp()
	log, end := l.findOutageLog(position)
	if l.receiver == nil || !l.isInRole(wire.Role_ROLE_STANDBY) || log.GetId() != page.LogId || kv.Timestamp(page.After) != position {
		return
	}
	if len(page.Batches) == 0 || kv.Timestamp(page.Batches[0].After) > position {
		if l.outage.damagedLogID != log.Id {
			l.env.Logger().Error("an outage log is damaged, so the shard needs a refill from the primary", "shard", l.shard, "holder", log.Holder, "timestamp", position)
		}
		l.outage.damagedLogID = log.Id
		return
	}
	if !l.isLogApplied() || c.isInstallingRefill() {
		l.outage.nextRequest = 0
		return
	}
	l.updateReceivedDigest()
	for _, batch := range page.Batches {
		if position >= end || kv.Timestamp(batch.After) > position || !l.compareOutageBatch(batch, position, end) {
			return
		}
		position = min(kv.Timestamp(batch.UpTo), end)
		if position > l.receiver.GetAccepted() && !l.appendOutageBatch(batch, position) {
			return
		}
		l.outage = outageReader{comparedUpTo: position}
	}
}

// compareOutageBatch reports whether the replica's log agrees with batch from position up to end. Otherwise it rolls the log back.
func (l *standbyLeader) compareOutageBatch(batch *wire.ChangeBatch, position, end kv.Timestamp) bool {
	received := l.state.ResolvedTimestamp()
	if position >= received {
		return true
	}
	compared := min(kv.Timestamp(batch.UpTo), end, received)
	ownDigest := l.state.ComputeBacklogDigest(compared)
	if wire.AreDigestsEqual(ownDigest, incarnation.ComputeBatchDigest(batch, compared)) && incarnation.IsPrefix(l.state.DescribeHistory(compared, compared), batch.History) {
		return true
	}
	l.env.Logger().Warn("rolling back batches that differ from the outage log", "shard", l.shard, "common_timestamp", position, "received_timestamp", received)
	l.appendRecords().AddRollback(&wire.Rollback{CommonTimestamp: uint64(position), UnknownUpTo: uint64(received), Timeline: l.mode.Timeline})
	l.receiver = nil
	return false
}

func (l *standbyLeader) appendOutageBatch(batch *wire.ChangeBatch, checkedUpTo kv.Timestamp) bool {
	if !l.receiver.AcceptFromOutageLog(batch) {
		return false
	}
	checked := batch.CloneVT()
	checked.CheckedUpTo = uint64(checkedUpTo)
	l.appendRecords().AddChangeBatch(checked)
	return true
}
