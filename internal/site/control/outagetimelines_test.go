package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// newLeaderWithLogAtFork returns the leader of a standby whose shard 0 has been logged since below the fork at 200.
func newLeaderWithLogAtFork(t *testing.T) *leader {
	s := newSite(t, config.Standby, 3)
	s.report(100, 100, nil)
	l := s.getLeader().agent.leader
	l.state = l.state.CloneVT()
	l.state.Mode.ForkTimestamp, l.state.OutageLogs = 200, []*wire.OutageLog{{Id: 1, Start: 100}}
	return l
}

func TestCutBesideOutageLogsPassesForkInOneStep(t *testing.T) {
	l := newLeaderWithLogAtFork(t)
	l.isProposingCut, l.lastCut = false, 0
	l.monitor.logged.ResolvedTimestamp = 200
	l.maybeProposeCut()
	require.False(t, l.isProposingCut)
	l.monitor.logged.ResolvedTimestamp = 201
	l.maybeProposeCut()
	require.True(t, l.isProposingCut)
}

func TestLostBatchesAwaitComparisonWithOutageLog(t *testing.T) {
	l := newLeaderWithLogAtFork(t)
	for checked, expectedSourceCount := range map[uint64]int{200: 0, 201: 1} {
		l.monitor.table[0].LostBatchCount, l.monitor.table[0].CheckedTimestamp = 1, checked
		details := l.takeCrossSiteDetails()
		require.Len(t, details.LostSources, expectedSourceCount)
		require.EqualValues(t, 1-expectedSourceCount, details.UnreportedShardCount)
	}
}
