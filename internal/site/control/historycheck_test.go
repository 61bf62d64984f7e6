package control

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// A paused leader of a lost history repeats its verdict, and may even commit what it had replicated before the pause.
func TestStartedNodeShipsOnlyAfterAllShardsHaveAnsweredANewChallenge(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	started, resolved := s.nodes[1], uint64(0)
	requireChecked := func(answer uint64, expected bool) {
		t.Helper()
		for range 5 {
			resolved++
			s.route(100, s.getLeader().id, &wire.CrossSiteHeartbeat{Site: "remote", Summary: &wire.SiteSummary{
				Version: 1, Role: wire.Role_ROLE_STANDBY, Timelines: s.initial.Timelines,
			}})
			s.report(resolved, resolved, func(shards []*wire.ShardReport) {
				for _, shard := range shards {
					shard.HistoryCheck, shard.HistoryChallenge = wire.HistoryCheck_HISTORY_PROVEN, started.agent.progress.HistoryChallenge
				}
				shards[0].HistoryChallenge, shards[0].ClosingPaused = answer, true
			})
		}
		if isChecked := !started.agent.progress.IsProcessUnchecked; isChecked != expected {
			t.Fatalf("after the answer %d, the node has the progress {%v}, expected a check: %t", answer, started.agent.progress, expected)
		}
	}
	outdated := started.agent.progress.HistoryChallenge
	requireChecked(outdated, true)
	s.restart(started)
	s.advance(time.Second)
	requireChecked(outdated, false)
	requireChecked(started.agent.progress.HistoryChallenge, true)
}
