package control

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/membership"
)

// superviseMembership proposes at most one state. The earlier sources take precedence.
func (l *leader) superviseMembership() {
	if l.isUnvouched {
		return
	}
	l.proposeState(l.getMembershipView().PlanExportHolders())
	l.proposeState(l.getMembershipView().AdvanceChange())
	l.proposeState(l.getMembershipView().PlanSoleVoters())
	l.maybeUpdateMembers()
	if next := l.membership.PlanGrowthAfterPromotion(l.getMembershipView()); next != nil {
		l.env.Logger().Warn("growing to the old primary's replica count", "plan", next.MembershipProcedure.Message)
		l.proposeState(next)
	}
	l.proposeState(l.getMembershipView().PlanControlGroupGrowth())
	if next := l.membership.PlanRereplication(l.getMembershipView()); next != nil {
		l.env.Logger().Warn("moving replicas automatically", "dead", l.detector.GetLiveness().Dead, "plan", next.MembershipProcedure.Message)
		l.proposeState(next)
	}
}

func (l *leader) getMembershipView() membership.View {
	return membership.View{
		State: l.state, LocalNodes: l.localNodes, Self: l.config.Self, Detector: l.detector, Restore: l.restore,
		Reports: membershipReports{&l.monitor}, LeaderlessCount: len(l.monitor.shards.Leaderless),
		OwnDiskUsage: l.diskUsage, IsProposing: l.isProposingState, IsSummaryKnown: l.link.heartbeat.GetKnownSummaryVersion() >= l.state.SummaryVersion,
	}
}

// membershipReports implements membership.Reports.
type membershipReports struct{ *shardMonitor }

func (r membershipReports) GetShardReport(shard int) (report *wire.ShardReport, hasLeader bool) {
	entry := &r.table[shard]
	return entry.ShardReport, entry.getLeader(r.detector, r.env.Now()) != 0
}

func (r membershipReports) ListControlMembers() (voters, learners []uint32) {
	members := r.group.replica.ListMembers()
	return members.Voters, members.Learners
}

func (r membershipReports) ListOwnSnapshots() []*wire.HeldSnapshot { return r.listHeldSnapshots() }

func (r membershipReports) GetOwnExportReport() (pageCount uint64, isComplete bool) {
	if r.config.GetCounters == nil {
		return 0, true
	}
	counters := r.config.GetCounters()
	return counters.SpooledPageCount, !counters.HasUncomparedReplicas
}

func (r membershipReports) GetRereplicationDelay() time.Duration {
	return findSafestDelay(r.listLocalSettings(), (*wire.NodeSettings).GetRereplicationDelayMs)
}

// listHeldSnapshots returns this node's snapshots, or nil unless nodes are leaving or this one has no shard of a one-replica site.
func (n *nodeView) listHeldSnapshots() []*wire.HeldSnapshot {
	isEmpty := n.state.GetReplicaCount() == 1 && !slices.ContainsFunc(n.state.Shards, func(group *wire.Placement) bool {
		return slices.Contains(group.Nodes, uint32(n.config.Self))
	})
	if len(n.state.MembershipTarget.GetLeaving()) == 0 && !isEmpty || n.config.ListHeldSnapshots == nil {
		return nil
	}
	return n.config.ListHeldSnapshots()
}
