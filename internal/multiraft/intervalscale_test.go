package multiraft

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func startScaledGroup(t *testing.T) *testGroup {
	g := startGroup(t)
	for _, n := range g.nodes {
		n.SetIntervalScale(timing.MaxIntervalScale)
	}
	return g
}

func TestScaledLeaderSkipsHeartbeatsOnlyBesideAppends(t *testing.T) {
	g := startScaledGroup(t)
	leader := g.nodes[1].replica
	countSkipped := func(isProposing bool) (highestCount int) {
		for range 2 * timing.MaxIntervalScale * timing.RaftHeartbeatInterval / timing.TickInterval {
			if isProposing {
				require.True(t, leader.Propose([]byte("entry")))
			}
			g.advance(timing.TickInterval)
			highestCount = max(highestCount, leader.Supervisor.leader.skippedHeartbeatCount)
		}
		return highestCount
	}
	require.Zero(t, countSkipped(false))
	require.Equal(t, timing.MaxIntervalScale-1, countSkipped(true))
	require.Len(t, leader.ListMembers().CurrentVoters, len(nodeIDs), "the followers remain synchronized")

	g.nodes[3].isLogStalled = true
	countSkipped(true)
	require.Zero(t, countSkipped(true), "a follower lags")
}

func TestScaledFollowerAbsorbsALargeTailInTheNextTick(t *testing.T) {
	g := startScaledGroup(t)
	for range applyIntervalTicks * timing.MaxIntervalScale {
		require.True(t, g.nodes[1].replica.Propose([]byte(strings.Repeat("x", maxPostponedBytes))))
		g.advance(timing.TickInterval)
		require.Equal(t, g.nodes[1].replica.LastIndex(), g.nodes[2].replica.LastIndex())
	}
}

func TestPollTermChange(t *testing.T) {
	g := startGroup(t)
	follower := g.nodes[2]
	require.True(t, follower.PollTermChange())
	g.propose(1, "entry")
	require.False(t, follower.PollTermChange())

	g.isolate(1)
	g.advance(settleTime)
	require.True(t, follower.PollTermChange(), "after an election")

	g.heal()
	g.advance(settleTime)
	g.startNode(3, g.nodes[3].log.Crash())
	restarted := g.nodes[3]
	require.True(t, restarted.PollTermChange(), "after a start")
	require.False(t, restarted.replica.MayAnswer())
	term := restarted.replica.Term()
	for range settleTime / timing.TickInterval {
		if g.advance(timing.TickInterval); restarted.replica.MayAnswer() {
			break
		}
	}
	require.Equal(t, term, restarted.replica.Term())
	require.True(t, restarted.PollTermChange(), "after the startup check")

	restarted.CloseReplica(restarted.replica)
	require.True(t, restarted.PollTermChange(), "after CloseReplica")
}
