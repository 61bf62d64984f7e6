package control

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

func (s *testSite) sendPrimaryWatermark(watermark uint64) {
	summary := failover.Summarize(s.initial)
	summary.Role = wire.Role_ROLE_PRIMARY
	s.route(100, s.getLeader().id, &wire.CrossSiteHeartbeat{
		Site: "remote", Summary: summary, Progress: &wire.SiteProgress{Timeline: s.initial.Mode.Timeline, Watermark: watermark},
	})
}

// reportRefills keeps the cut at 10. The first shards have refills with rows as of timestamps, and the others have received 1000.
func (s *testSite) reportRefills(refill wire.Refill, timestamps ...uint64) {
	s.report(1000, 10, func(shards []*wire.ShardReport) {
		for index, timestamp := range timestamps {
			shards[index].Refill, shards[index].RefillTimestamp, shards[index].ResolvedTimestamp = refill, timestamp, 10
		}
	})
}

func (s *testSite) requireRound(expectedTimestamp uint64, isInstallable bool) {
	s.t.Helper()
	if progress := getLast[*wire.SiteProgress](s.nodes[2]); progress.RefillTimestamp != expectedTimestamp || progress.RefillsStaged != isInstallable {
		s.t.Fatalf("the progress is {%v}, expected refill timestamp %d and refills_staged %t", progress, expectedTimestamp, isInstallable)
	}
}

func TestRefillWithLaterRowsStartsNewRound(t *testing.T) {
	for _, refill := range []wire.Refill{wire.Refill_REFILL_FETCHING, wire.Refill_REFILL_STAGED} {
		s := newSite(t, config.Standby, 3)
		s.sendPrimaryWatermark(50)
		s.reportRefills(wire.Refill_REFILL_FETCHING, 0, 0)
		s.requireRound(50, false)
		s.sendPrimaryWatermark(90)
		s.reportRefills(refill, 50, 70)
		s.requireRound(90, false)
		// The diffs of the previous round do not count.
		s.reportRefills(wire.Refill_REFILL_STAGED, 50, 90)
		s.requireRound(90, false)
		s.reportRefills(wire.Refill_REFILL_STAGED, 90, 90)
		s.requireRound(90, true)
	}
}

func TestRoundOfRefillsWaitsForLeadersOfAllShards(t *testing.T) {
	s := newSite(t, config.Standby, 3)
	s.report(10, 10, nil)
	fetching := &wire.ShardReport{Term: 1, ModeVersion: 1, Timeline: s.initial.Mode.Timeline, ResolvedTimestamp: 10, Refill: wire.Refill_REFILL_FETCHING}
	s.advance(10 * time.Second)
	s.sendPrimaryWatermark(50)
	s.route(3, 3, &wire.ShardReports{Reports: []*wire.ShardReport{fetching}})
	s.advance(100 * time.Millisecond)
	s.requireRound(0, false)
	s.reportRefills(wire.Refill_REFILL_FETCHING, 0)
	s.requireRound(50, false)
}

func TestRoundIsResumedAfterRestartDuringInstallation(t *testing.T) {
	s := newSite(t, config.Standby, 3)
	s.report(10, 10, nil)
	for _, n := range s.nodes {
		s.restart(n)
	}
	s.advance(time.Second)
	s.report(50, 50, func(shards []*wire.ShardReport) {
		shards[0].FloorTimestamp, shards[0].Refill = 50, wire.Refill_REFILL_FETCHING
		shards[1].Refill, shards[1].RefillTimestamp, shards[1].ResolvedTimestamp = wire.Refill_REFILL_STAGED, 50, 10
	})
	s.requireRound(50, true)
}

// Shard 0 has installed later rows than the resumed round's, so no digest vector proves that round. Shard 1 needs another refill.
func TestUnprovenRoundEndsOnceEveryShardHasReachedIt(t *testing.T) {
	s := newSiteAtVersion(t, config.Standby, 3, version.V4)
	reportShards := func(refill wire.Refill, resolved, floor uint64) {
		s.report(70, 10, func(shards []*wire.ShardReport) {
			shards[0].FloorTimestamp = floor
			shards[1].Refill, shards[1].RefillTimestamp, shards[1].ResolvedTimestamp = refill, 50, resolved
		})
	}
	reportShards(wire.Refill_REFILL_STAGED, 10, 20)
	s.requireRound(50, true)
	reportShards(wire.Refill_REFILL_FETCHING, 50, 60)
	s.requireRound(0, true)
}

func TestStandbyWithoutCutRefillsStaleShardsAndThenRunsRound(t *testing.T) {
	s := newSiteAtVersion(t, config.Standby, 3, version.V5, func(state *wire.SiteState) { state.LimitState = wire.LimitState_LIMIT_CATCHING_UP })
	// Each shard has installed the primary's checkpoint of another moment, and has lost its stream since.
	reportShards := func(isStale bool, lowestTimestamp uint64) {
		s.report(10, 10, func(shards []*wire.ShardReport) {
			for index, shard := range shards {
				timestamp := lowestTimestamp + uint64(index)
				shard.Refill, shard.ResolvedTimestamp, shard.FloorTimestamp = wire.Refill_REFILL_FETCHING, timestamp, timestamp
			}
			shards[0].BaseStale = isStale
		})
	}
	s.sendPrimaryWatermark(500)
	reportShards(true, 100)
	s.requireRound(0, false)
	s.sendPrimaryWatermark(600)
	reportShards(false, 100)
	s.requireRound(600, true)
}
