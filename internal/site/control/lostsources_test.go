package control

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestStandbySaysWhichOfItsShardsMayHoldUnlistedLostBatches(t *testing.T) {
	s := newSite(t, config.Standby, 3)
	requireCount := func(expected int) {
		t.Helper()
		details := s.getLeader().agent.leader.takeCrossSiteDetails()
		if int(details.UnreportedShardCount) != expected || details.Timeline != s.initial.Mode.Timeline {
			t.Fatalf("the details are {%v}, expected %d unreported shards on timeline %d", details, expected, s.initial.Mode.Timeline)
		}
	}
	requireCount(len(s.initial.Shards))
	s.report(100, 100, nil)
	requireCount(0)
}

func TestLogIsIncompleteUntilEveryShardOfBothSitesHasReported(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	leader, timeline, shardCount := s.getLeader(), s.initial.Mode.Timeline, uint32(len(s.initial.Shards))
	if count := leader.agent.GetStatus().UnreportedShardCount; count != shardCount {
		t.Errorf("unreported_shard_count is %d before the first report, expected %d", count, shardCount)
	}
	s.report(100, 0, nil)
	for _, step := range []struct {
		details  *wire.CrossSiteDetails
		expected uint32
	}{
		{nil, shardCount},
		{&wire.CrossSiteDetails{Timeline: timeline + 1}, shardCount},
		{&wire.CrossSiteDetails{Timeline: timeline, UnreportedShardCount: 1}, 1},
		{&wire.CrossSiteDetails{Timeline: timeline}, 0},
		{&wire.CrossSiteDetails{}, shardCount},
	} {
		s.route(100, leader.id, &wire.CrossSiteHeartbeat{
			Site: "remote", Summary: &wire.SiteSummary{Version: 5, Role: wire.Role_ROLE_STANDBY, Timelines: s.initial.Timelines},
			Progress: &wire.SiteProgress{Timeline: timeline}, Details: step.details,
		})
		s.advance(timing.MaxUpdateInterval)
		if count := leader.agent.GetStatus().UnreportedShardCount; count != step.expected {
			t.Errorf("after the details {%v}, unreported_shard_count is %d, expected %d", step.details, count, step.expected)
		}
		monitor := leader.agent.leader.monitor
		monitor.state = monitor.state.CloneVT()
		monitor.state.LimitState = wire.LimitState_LIMIT_ENFORCED
		if isComplete := monitor.isReconciliationLogComplete(); isComplete != (step.expected == 0) {
			t.Errorf("after the details {%v}, the tombstones may be swept: %t", step.details, isComplete)
		}
	}
}

func TestFollowerCallsLogIncompleteUntilStatusMatchesItsState(t *testing.T) {
	s := newSite(t, config.Primary, 3, removeOtherSite, func(state *wire.SiteState) { state.Timelines[0].Tombstones = wire.Timeline_RECORDING })
	s.report(100, 0, nil)
	s.advance(2 * timing.MaxUpdateInterval)
	follower := s.nodes[(int(s.getLeader().id))%len(s.nodes)].agent
	if count := follower.GetStatus().UnreportedShardCount; count != 0 {
		t.Fatalf("unreported_shard_count is %d after all reports, expected 0", count)
	}
	// The control group applies a new state before the leader has sent its status.
	follower.state = follower.state.CloneVT()
	follower.state.Version++
	if follower.GetStatus().UnreportedShardCount == 0 {
		t.Error("unreported_shard_count is 0 in the status of an earlier state")
	}
}

func TestStandbysLostBatchesAreMergedOnlyAfterItsHistoryIsProven(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	leader, timeline := s.getLeader(), s.initial.Mode.Timeline
	for _, verdict := range []wire.HistoryCheck{wire.HistoryCheck_HISTORY_PENDING, wire.HistoryCheck_HISTORY_DIVERGED, wire.HistoryCheck_HISTORY_PROVEN} {
		s.report(100, 0, func(shards []*wire.ShardReport) { shards[1].HistoryCheck = verdict })
		s.route(100, leader.id, &wire.CrossSiteHeartbeat{
			Site: "remote", Summary: &wire.SiteSummary{Version: 5, Role: wire.Role_ROLE_STANDBY, Timelines: s.initial.Timelines},
			Progress: &wire.SiteProgress{Timeline: timeline},
			Details:  &wire.CrossSiteDetails{Timeline: timeline, LostSources: []*wire.LostSource{{Shard: 1, Leader: 100, BatchCount: 2}}},
		})
		s.advance(timing.LostSourcesInterval + timing.MaxUpdateInterval)
		if sources := getLast[*wire.LostSources](leader).GetSources(); (len(sources) > 0) != (verdict == wire.HistoryCheck_HISTORY_PROVEN) {
			t.Errorf("with the verdict %v, the collector has the sources %v", verdict, sources)
		}
		if count := leader.agent.GetStatus().UnmergedLostBatchCount; count != 2 {
			t.Errorf("with the verdict %v, unmerged_lost_batch_count is %d, expected 2", verdict, count)
		}
	}
}
