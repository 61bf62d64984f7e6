package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestDataLagStallsOnlyLinksThatAreSlowerThanMost(t *testing.T) {
	const slow = 3 * time.Second
	delayIf := func(isSlow bool, delay time.Duration) time.Duration {
		if isSlow {
			return delay
		}
		return 0
	}
	for name, test := range map[string]struct {
		getDelay         func(from, to kv.NodeID) time.Duration
		expectedDraining []kv.NodeID
	}{
		"one slow sender":   {func(from, _ kv.NodeID) time.Duration { return delayIf(from == 5, slow) }, []kv.NodeID{5}},
		"one slow receiver": {func(_, to kv.NodeID) time.Duration { return delayIf(to == 5, slow) }, []kv.NodeID{5}},
		"two slow nodes":    {func(from, to kv.NodeID) time.Duration { return delayIf(max(from, to) >= 4, slow) }, []kv.NodeID{4, 5}},
		"below the limit":   {func(from, _ kv.NodeID) time.Duration { return delayIf(from == 5, 600*time.Millisecond) }, nil},
		"overloaded site":   {func(from, to kv.NodeID) time.Duration { return slow + time.Duration(from+to)*100*time.Millisecond }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiteAtVersion(t, config.Primary, 5, version.V5)
			s.getDataDelay = test.getDelay
			s.advance(2 * time.Second)
			for range 20 {
				s.advance(500 * time.Millisecond)
				var draining []kv.NodeID
				for _, n := range s.nodes {
					if isDraining(n) {
						draining = append(draining, n.id)
					}
					if test.expectedDraining == nil {
						s.requireDead(n)
					}
				}
				require.Equal(t, test.expectedDraining, draining)
			}
			s.getDataDelay = nil
			s.advance(10 * time.Second)
			for _, n := range s.nodes {
				s.requireDead(n)
				require.False(t, isDraining(n))
			}
		})
	}
}

func TestRequestedChallengeMarksNoVotesAndDelaysNoProcess(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	running, started := s.nodes[0], s.nodes[1]
	s.requireShipping(started, started.agent.progress.HistoryChallenge, true)
	s.restart(started)
	s.advance(time.Second)
	startChallenge := running.agent.progress.HistoryChallenge
	require.False(t, running.agent.progress.IsChallengeRequested)

	for range 5 {
		s.route(100, s.getLeader().id, &wire.CrossSiteHeartbeat{Site: "remote", Summary: &wire.SiteSummary{
			Version: 1, Role: wire.Role_ROLE_STANDBY, Timelines: s.initial.Timelines,
		}})
		resolved := running.agent.progress.Watermark + 1
		s.report(resolved, resolved, func(shards []*wire.ShardReport) {
			for _, shard := range shards {
				shard.HistoryChallenge, shard.ChallengeRequest = startChallenge, 7
			}
		})
	}
	for _, n := range s.nodes {
		progress := getLast[*wire.SiteProgress](n)
		require.NotContains(t, []uint64{0, startChallenge}, progress.HistoryChallenge)
		require.True(t, progress.IsChallengeRequested)
		require.False(t, progress.IsProcessUnchecked)
	}

	s.restart(started)
	s.advance(time.Second)
	require.False(t, s.getLeader().agent.leader.monitor.isChallengeRequested)
	require.True(t, getLast[*wire.SiteProgress](started).IsProcessUnchecked)
}

// A resumed node reads its small backlog of heartbeats before that of the data.
func TestOwnPauseIsNoDataLag(t *testing.T) {
	const pause, backlogTime = 2 * time.Second, 300 * time.Millisecond
	s := newSiteAtVersion(t, config.Primary, 3, version.V5)
	paused := s.nodes[2]
	readTime := paused.env.Clock + pause + backlogTime
	s.getDataDelay = func(_, to kv.NodeID) time.Duration {
		if to != paused.id {
			return 0
		}
		return readTime - paused.env.Clock
	}
	paused.isPaused = true
	s.advance(pause)
	paused.isPaused = false
	s.advance(time.Second)
	s.requireDead(paused)
	require.False(t, isDraining(paused))
}

// Only node 4 reaches node 5, and asks every control voter to leave the leadership to another.
func TestControlLeaderStaysIfNoVoterReachesMore(t *testing.T) {
	s := newSite(t, config.Primary, 5)
	s.drops = func(from, to kv.NodeID) bool { return max(from, to) == 5 && min(from, to) != 4 }
	s.advance(3 * time.Second)
	term := s.getLeader().agent.leader.term
	s.advance(3 * time.Second)
	require.Equal(t, term, s.getLeader().agent.leader.term)
}
