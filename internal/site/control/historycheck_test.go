package control

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// requireShipping lets shard 0 answer challenge, and the others the current one. It then checks whether n may ship.
func (s *testSite) requireShipping(n *testNode, challenge uint64, expected bool) {
	s.t.Helper()
	for range 5 {
		s.route(100, s.getLeader().id, &wire.CrossSiteHeartbeat{Site: "remote", Summary: &wire.SiteSummary{
			Version: 1, Role: wire.Role_ROLE_STANDBY, Timelines: s.initial.Timelines,
		}})
		resolved := n.agent.progress.Watermark + 1
		s.report(resolved, resolved, func(shards []*wire.ShardReport) {
			for _, shard := range shards {
				shard.HistoryCheck, shard.HistoryChallenge = wire.HistoryCheck_HISTORY_PROVEN, n.agent.progress.HistoryChallenge
			}
			shards[0].HistoryChallenge, shards[0].ClosingPaused = challenge, true
		})
	}
	if progress := getLast[*wire.SiteProgress](n); progress.IsProcessUnchecked == expected {
		s.t.Fatalf("after the answer to challenge %d, node %d has the progress {%v}, expected shipping: %t", challenge, n.id, progress, expected)
	}
}

// A paused leader of a lost history repeats its verdict, and may even commit what it had replicated before the pause.
func TestStartedNodeShipsOnlyAfterAllShardsHaveAnsweredANewChallenge(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	started := s.nodes[1]
	outdated := started.agent.progress.HistoryChallenge
	s.requireShipping(started, outdated, true)
	s.restart(started)
	s.advance(time.Second)
	s.requireShipping(started, outdated, false)
	s.requireShipping(started, started.agent.progress.HistoryChallenge, true)
}

func TestNoNodeShipsWhileTheMajorityOfAShardIsUnchecked(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	running := s.nodes[0]
	outdated := running.agent.progress.HistoryChallenge
	s.requireShipping(running, outdated, true)
	for index, expected := range []bool{true, false} {
		s.restart(s.nodes[index+1])
		s.advance(time.Second)
		s.requireShipping(running, outdated, expected)
	}
	s.requireShipping(running, running.agent.progress.HistoryChallenge, true)
}
