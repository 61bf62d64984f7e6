package restorecheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// The limit may have returned after the disks were copied.
func TestLiftedLimitAloneWaivesNoRestoredProcess(t *testing.T) {
	state := &wire.SiteState{Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY}, LimitState: wire.LimitState_LIMIT_SUSPENDED, WaivedProcessIds: []uint64{7}}
	require.True(t, IsWaived(state, []uint64{7}))
	require.False(t, IsWaived(state, []uint64{7, 9}))
}

func TestPeerWithInitialStateChecksNoRestoredDisk(t *testing.T) {
	const stateVersion = 9
	for peerVersion, expectsMark := range map[uint64]bool{wire.InitialStateVersion: true, stateVersion: false} {
		log, nodes := memlog.New(), []uint32{1, 2, 3}
		log.Append(MarkRestored(log), nil)
		log.Sync()
		state := &wire.SiteState{Version: stateVersion, Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY}, Shards: []*wire.Placement{{Nodes: nodes}}}
		peers := detector.New(actortest.NewEnv(1), log, 1)
		peers.SetPeers([]kv.NodeID{1, 2, 3}, state)
		peers.RecordHeartbeat(2, &wire.Heartbeat{StateVersion: peerVersion})
		peers.RecordHeartbeat(3, &wire.Heartbeat{StateVersion: stateVersion})
		checker := NewChecker(log, peers, 1, 1, false)
		checker.UpdateMarks(state, Evidence{HasState: true, IsStateConfirmed: true, IsCheckedByOtherSite: func() bool { return false }})
		require.Equal(t, expectsMark, checker.HasUncheckedDisk(1), "beside a peer with state version %d", peerVersion)
	}
}
