package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// reporter tells other actors about the shards that a worker leads.
type reporter struct {
	env  actor.Env
	site *siteView
	// isDue makes the next Flush look for changes.
	isDue              bool
	nextAnnouncement   time.Duration
	nextPositionRepeat time.Duration
	capacity           capacity
}

// setCapacity announces at once that the worker has run out of capacity, or regained it.
func (p *reporter) setCapacity(current capacity) {
	if current != p.capacity {
		p.isDue, p.nextAnnouncement, p.capacity = true, 0, current
	}
}

// sendReports tells the control agent about the led shards that have changed,
// and the site's gateways which shards this worker leads.
func (p *reporter) sendReports(replicas []*replica) {
	if !p.isDue {
		return
	}
	p.isDue = false
	var reports []*wire.ShardReport
	for _, r := range replicas {
		if r.leader != nil && r.isReportDue() && !r.isSuperseded() {
			reports = append(reports, r.buildReport())
		}
	}
	if len(reports) > 0 {
		p.env.Send(p.site.self, &wire.ShardReports{Reports: reports})
	}
	p.sendStreamPositions(replicas)
	if now := p.env.Now(); now >= p.nextAnnouncement {
		nodes := p.site.ListLocalNodes()
		interval := min(max(time.Duration(len(nodes))*timing.AnnouncementIntervalPerNode, timing.MinAnnouncementInterval), timing.MaxAnnouncementInterval)
		p.nextAnnouncement = now.Truncate(interval) + interval
		p.announceLeaders(replicas, nodes)
	}
}

func (p *reporter) announceLeaders(replicas []*replica, nodes []kv.NodeID) {
	c := p.capacity
	leaders := &wire.Leaders{
		WriteFailure: c.writeFailure, ValidationFailure: c.validationFailure, AcceptsDeletes: c.acceptsDeletes, MaxWriteBytes: c.maxWriteBytes,
		IsOutcomeMemoryLow: c.isOutcomeMemoryLow,
	}
	for _, r := range replicas {
		if r.leader != nil && !r.isSuperseded() {
			leaders.Shards, leaders.Terms = append(leaders.Shards, uint32(r.shard)), append(leaders.Terms, r.raft.Term())
			if r.shard == 0 && r.primary != nil {
				leaders.Catalog = r.catalog.GetValue()
			}
		}
	}
	if len(leaders.Shards) == 0 {
		return
	}
	for _, node := range nodes {
		p.env.Send(node, leaders)
	}
}

// roleProgress has the fields of a wire.ShardReport that depend on the leader's role.
type roleProgress struct {
	inDoubtCount     uint32
	historyCheck     wire.HistoryCheck
	historyChallenge uint64
	refill           wire.Refill
}

func (r *replica) getRoleProgress() roleProgress {
	if l := r.primary; l != nil {
		return roleProgress{inDoubtCount: uint32(l.transactions.countResolvable()), historyCheck: l.shipper.getHistoryVerdict(), historyChallenge: l.shipper.fencingTokens.GetAnsweredChallenge()}
	}
	return roleProgress{refill: r.standby.getRefillProgress(r.imports.catchUp)}
}

func (r *replica) isReportDue() bool {
	l, last, state, role := r.leader, r.leader.lastReport, r.state, r.getRoleProgress()
	return last == nil || l.env.Now() >= l.nextReport ||
		last.ResolvedTimestamp != uint64(state.ResolvedTimestamp()) || last.AppliedTimestamp != uint64(state.Applied()) ||
		last.BaseStale != state.IsStale() || last.Refill != role.refill || last.HistoryCheck != role.historyCheck ||
		last.ModeVersion != state.Mode().Version || last.InDoubtCount != role.inDoubtCount || last.HistoryChallenge != role.historyChallenge ||
		r.primary != nil && (last.ChallengeRequest != r.votes.challengeRequest || last.GetIsStandbyDiskSpaceLow() != r.primary.shipper.isStandbyDiskSpaceLow)
}

func (r *replica) buildReport() *wire.ShardReport {
	l, state, role := r.leader, r.state, r.getRoleProgress()
	report := &wire.ShardReport{
		Shard: uint32(r.shard), Term: r.raft.Term(), ModeVersion: state.Mode().Version, Timeline: state.Mode().Timeline,
		ResolvedTimestamp: uint64(state.ResolvedTimestamp()), AppliedTimestamp: uint64(state.Applied()),
		EarliestWallTime: state.GetEarliestWallTime(state.ResolvedTimestamp()), ResolvedWallTime: state.GetLatestWallTime(),
		AppliedWallTime: state.GetWallTime(state.Applied()), LastCommitTimestamp: uint64(state.LastCommit()),
		InDoubtCount: role.inDoubtCount, BacklogBytes: uint64(state.BacklogBytes()),
		LostBatchCount: uint32(l.countLostBatches()), ClosingPaused: r.primary != nil && r.primary.closing.isPaused(), HistoryCheck: role.historyCheck,
		Refill: role.refill, BaseStale: state.IsStale(), FloorTimestamp: uint64(r.store.CheckpointTimestamp()), HistoryChallenge: role.historyChallenge,
		AwaitsLostBatches: l.env.Now() < l.nextPageDeadline, FormationTerm: r.getFormationTerm(),
	}
	if r.standby != nil {
		r.standby.describeRefill(report, r.imports.catchUp)
	}
	if recovered, isRecovered := state.GetRecoveredTimestamp(); isRecovered {
		report.RecoveredUpTo, report.RecoveredWallTime = new(uint64(recovered)), state.GetEarliestWallTime(recovered)
		if report.HasFetchFailed = r.primary != nil && r.primary.fetcher.hasFailed(); state.GetFetchedBytes() > 0 {
			// The fork decides the prepares that hold the resolved timestamp below the fetched commits.
			report.ResolvedTimestamp = max(report.ResolvedTimestamp, uint64(recovered))
		}
	}
	if r.primary != nil {
		report.ChallengeRequest = r.votes.challengeRequest
		report.Restore = r.primary.buildRestoreReport()
		if r.primary.shipper.hasAcceptedAck {
			report.IsStandbyDiskSpaceLow = new(r.primary.shipper.isStandbyDiskSpaceLow)
		}
	}
	r.describeLoad(report)
	members := r.raft.ListMembers()
	report.Voters, report.Learners, report.Synchronized = members.Voters, members.Learners, members.CurrentVoters
	l.lastReport, l.nextReport = report, l.env.Now()+timing.ReportRepeatInterval
	return report
}
