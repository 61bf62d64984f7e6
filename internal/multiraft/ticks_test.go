package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestQuiescentReplicaRenewsItsLeaseInEveryTick(t *testing.T) {
	g := startGroup(t)
	for range 2 * timing.RaftHeartbeatInterval / timing.TickInterval {
		g.advance(timing.TickInterval)
		for _, n := range g.nodes {
			isValid, renewedAt := n.replica.GetHistoryLease()
			require.True(t, isValid && n.IsQuiescent())
			require.Equal(t, n.env.Now(), renewedAt)
		}
	}
}

func TestPauseEndsTheLeaseOfAQuiescentReplica(t *testing.T) {
	for _, n := range startGroup(t).nodes {
		n.env.Clock += timing.HistoryLeaseDuration
		n.Tick()
		isValid, _ := n.replica.GetHistoryLease()
		require.False(t, isValid || n.IsQuiescent())
	}
}

func TestLatePeersEndTheRenewalsOfAQuiescentReplicaAtOnce(t *testing.T) {
	g := startGroup(t)
	follower := g.nodes[2]
	lastTick := follower.env.Now()
	follower.SetLiveness(&wire.Liveness{LatePeers: []uint32{1, 3}})
	g.advance(timing.RaftHeartbeatInterval)
	_, renewedAt := follower.replica.GetHistoryLease()
	require.Equal(t, lastTick, renewedAt)
}
