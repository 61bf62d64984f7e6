package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// leader is the volatile state of a replica that leads, within one term and timeline.
// primaryLeader and standbyLeader embed it, and add the state of their role.
type leader struct {
	*localShard
	budgets   *budgets
	responder *responder
	// hasEnded is set when the replica drops or replaces this leader.
	hasEnded bool

	// entry has the records that are not proposed yet. Their order is final.
	entry shardstate.EntryBuilder
	// isEntryUrgent means that the queue of a hot row waits for entry.
	isEntryUrgent bool
	// hasUnproposedVotes means that entry has a yes vote.
	hasUnproposedVotes bool
	// isLastEntryDeferrable means that no request waits for the latest entry.
	isLastEntryDeferrable bool
	// proposalTime is when the latest entry was proposed.
	proposalTime time.Duration
	// mode is the newest Mode in the log or in entry.
	mode *wire.Mode
	// readOutageLogsVersion is the version of the site's state in which a standby's replica needs nothing more from its outage logs, or zero.
	readOutageLogsVersion uint64

	// gcThreshold is the highest that this leader has appended, and nextGCThreshold when it considers a higher one.
	gcThreshold     kv.Timestamp
	nextGCThreshold time.Duration

	// requestCount decays with each wire.Load. It ranks the shards for shedding.
	requestCount int

	// lostRowsBarrier is zero until the primary has merged the lost rows of a stale base,
	// and then above those commits. A refill as of it keeps the rows in this site too.
	lostRowsBarrier kv.Timestamp
	mergedLost      mergedPosition
	// lostRows is set while those rows are exported.
	lostRows        *lostRows
	divergedPages   map[kv.NodeID]divergedPage
	divergedDigests map[uint64]bool
	// nextPageDeadline is when the leader stops expecting a further page of diverged commits.
	nextPageDeadline time.Duration

	lastReport *wire.ShardReport
	nextReport time.Duration
	// reportedPosition is the last one in a wire.StreamPositions.
	reportedPosition shardstate.DigestPoint
}

func newLeader(local *localShard, shared *resources) leader {
	return leader{localShard: local, budgets: &shared.budgets, responder: &shared.responder, mode: local.state.Mode(), divergedPages: map[kv.NodeID]divergedPage{}}
}

// isCurrent reports whether l still leads. Callbacks must check it first.
func (l *leader) isCurrent() bool { return !l.hasEnded && l.raft.IsLeading() }

// appendRecords returns the next entry, and schedules its proposal.
func (l *leader) appendRecords() *shardstate.EntryBuilder {
	l.flushTask.schedule()
	return &l.entry
}

// isLogApplied reports whether the state has every record that the leader has appended.
func (l *leader) isLogApplied() bool { return l.entry.Len() == 0 && l.raft.UnappliedCount() == 0 }

// maybeProposeMode appends the site's Mode if it is newer, one at a time.
func (l *leader) maybeProposeMode() {
	mode := l.site.Mode
	isPending := l.mode.Version > l.state.Mode().Version
	if mode.GetVersion() <= l.mode.Version || isPending {
		return
	}
	// After a promotion's Mode, it would lead a second group in the same term as the shard's own.
	if l.isSuperseded() {
		return
	}
	// A fenced or forked replica takes no batch of its outage logs, so it would stay below the cut.
	isFork := mode.Timeline != l.mode.Timeline
	if l.mode.Role == wire.Role_ROLE_STANDBY && (isFork || mode.Role != l.mode.Role) && l.hasOutageLogs() && l.readOutageLogsVersion != l.site.Version {
		return
	}
	if l.needsUnfenceForOutageLogs() {
		l.mode = l.mode.CloneVT()
		l.mode.Version, l.mode.Role = l.mode.Version+1, wire.Role_ROLE_STANDBY
		l.appendRecords().AddMode(l.mode)
		return
	}
	hasStalePrepares := isFork && !mode.ExportsPrepares && l.state.InDoubtCount() > 0 && !l.state.IsRecovered()
	if hasStalePrepares && !mode.Role.IsStandby() {
		return
	}
	// The version of a promotion's Mode is above every term that the standby has had, even on a disk
	// that returns later. A node that has left the site may lead a competing group, which must stay below.
	isPromotion := isFork && mode.Role.IsPrimary() && l.mode.Role == wire.Role_ROLE_FENCED_STANDBY
	if isPromotion && l.site.isMember() && l.raft.RaiseTerm(mode.Version) {
		return
	}
	if skipped := l.findSkippedMode(l.mode); skipped != nil {
		l.mode = skipped
	} else if isFork && mode.Version > l.mode.Version+1 {
		l.mode = l.getModeBeforeFence()
	} else {
		l.mode = l.site.GetModeAfter(l.mode.Timeline)
	}
	if hasStalePrepares {
		l.dropStalePrepares()
	} else if isFork {
		l.adjustForkToLoss(l.mode)
	}
	l.appendRecords().AddMode(l.mode)
}

// dropStalePrepares precedes the fork to l.mode, in the same entry, so that no query sees its abort records.
//
// A site leaves a timeline only without resolvable transactions, so this replica or another participant has an old disk, and no answer can come.
// A vote up to the fork is above the start of this leader's incarnation, so the shard rolls back below it and gets
// the true outcome from the primary (H4). A later vote is exported with an unknown outcome.
func (l *leader) dropStalePrepares() {
	for prepare := range l.state.ListPrepares() {
		if uint64(prepare.Timestamp) <= l.mode.ForkTimestamp {
			l.appendRecords().AddDecision(prepare.ID, 0)
		}
	}
	l.mode.ExportsPrepares = true
}

// isInRole reports whether both the applied and the newest Mode have role.
func (l *leader) isInRole(role wire.Role) bool {
	return l.mode.Role == role && l.state.Mode().Role == role && !l.isForking()
}

// isForking reports whether a fork record is in flight. Nothing may follow it
// in the log until it is applied, which replaces the leader.
func (l *leader) isForking() bool { return l.mode.Timeline != l.state.Mode().Timeline }
