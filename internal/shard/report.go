package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

type reportingState struct {
	// isDue makes the next Flush look for changes.
	isDue            bool
	nextAnnouncement time.Duration
	capacity         capacity
}

// reportCapacity announces at once that the worker has run out of capacity, or regained it.
func (w *Worker) reportCapacity() {
	if current := w.budgets.getCapacity(); current != w.reporting.capacity {
		w.reporting = reportingState{isDue: true, capacity: current}
	}
}

// sendReports tells the control agent about the led shards that have changed,
// and the site's gateways which shards this worker leads.
func (w *Worker) sendReports() {
	if !w.reporting.isDue {
		return
	}
	w.reporting.isDue = false
	var reports []*wire.ShardReport
	for _, r := range w.replicas {
		if r.leader != nil && r.isReportDue() {
			reports = append(reports, r.buildReport())
		}
	}
	if len(reports) > 0 {
		w.env.Send(w.config.Node, &wire.ShardReports{Reports: reports})
	}
	if now := w.env.Now(); now >= w.reporting.nextAnnouncement {
		nodes := w.site.ListLocalNodes()
		interval := min(max(time.Duration(len(nodes))*timing.AnnouncementIntervalPerNode, timing.MinAnnouncementInterval), timing.MaxAnnouncementInterval)
		w.reporting.nextAnnouncement = now.Truncate(interval) + interval
		w.announceLeaders(nodes)
	}
}

func (w *Worker) announceLeaders(nodes []kv.NodeID) {
	c := w.reporting.capacity
	leaders := &wire.Leaders{WriteFailure: c.writeFailure, ValidationFailure: c.validationFailure, AcceptsDeletes: c.acceptsDeletes, MaxWriteBytes: c.maxWriteBytes}
	for _, r := range w.replicas {
		if r.leader != nil {
			leaders.Shards, leaders.Terms = append(leaders.Shards, uint32(r.shard)), append(leaders.Terms, r.raft.Term())
		}
	}
	if len(leaders.Shards) == 0 {
		return
	}
	for _, node := range nodes {
		w.env.Send(node, leaders)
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
		return roleProgress{inDoubtCount: uint32(l.countResolvable()), historyCheck: l.getHistoryVerdict(), historyChallenge: l.fencingTokens.GetAnsweredChallenge()}
	}
	return roleProgress{historyCheck: wire.HistoryCheck_HISTORY_ASSUMED, refill: r.standby.getRefillProgress()}
}

func (r *replica) isReportDue() bool {
	l, last, state, role := r.leader, r.leader.lastReport, r.state, r.getRoleProgress()
	return last == nil || l.env.Now() >= l.nextReport ||
		last.ResolvedTimestamp != uint64(state.ResolvedTimestamp()) || last.AppliedTimestamp != uint64(state.Applied()) ||
		last.BaseStale != state.IsStale() || last.Refill != role.refill || last.HistoryCheck != role.historyCheck ||
		last.ModeVersion != state.Mode().Version || last.InDoubtCount != role.inDoubtCount || last.HistoryChallenge != role.historyChallenge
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
	}
	if r.standby != nil {
		r.standby.describeRefill(report)
	}
	members := r.raft.ListMembers()
	report.Voters, report.Learners, report.Synchronized = members.Voters, members.Learners, members.CurrentVoters
	l.lastReport, l.nextReport = report, l.env.Now()+timing.ReportRepeatInterval
	return report
}
