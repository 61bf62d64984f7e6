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
		state := &wire.SiteState{Version: stateVersion, Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY}, Shards: []*wire.Placement{{Nodes: nodes}}, Control: &wire.Placement{Nodes: nodes}}
		peers := detector.New(actortest.NewEnv(1), log, 1)
		peers.SetPeers([]kv.NodeID{1, 2, 3}, state)
		peers.RecordHeartbeat(2, &wire.Heartbeat{StateVersion: peerVersion})
		peers.RecordHeartbeat(3, &wire.Heartbeat{StateVersion: stateVersion})
		checker := NewChecker(log, peers, 1, 1, false)
		checker.UpdateMarks(state, Evidence{HasState: true, IsStateConfirmed: true, IsCheckedByOtherSite: func() bool { return false }})
		require.Equal(t, expectsMark, checker.HasUncheckedDisk(1), "beside a peer with state version %d", peerVersion)
	}
}

// newCheckerBesideCopies returns the Checker of node self in a site whose control nodes 1 and 2 are restored, and share no shard.
func newCheckerBesideCopies(log *memlog.Log, self kv.NodeID, role wire.Role) (*Checker, *detector.Detector, *wire.SiteState) {
	state := &wire.SiteState{
		Version: 9, Mode: &wire.Mode{Role: role}, Control: &wire.Placement{Nodes: []uint32{1, 2, 3}},
		Shards: []*wire.Placement{{Nodes: []uint32{1, 3, 4}}, {Nodes: []uint32{2, 3, 4}}, {Nodes: []uint32{5}}},
	}
	nodes, peers := []kv.NodeID{1, 2, 3, 4, 5}, detector.New(actortest.NewEnv(1), log, self)
	peers.SetPeers(nodes, state)
	for _, node := range nodes {
		if node != self {
			peers.RecordHeartbeat(node, &wire.Heartbeat{StateVersion: state.Version, HasUncheckedRestore: node <= 2})
		}
	}
	return NewChecker(log, peers, self, 1, false), peers, state
}

var confirmedEvidence = Evidence{HasState: true, IsStateConfirmed: true, IsCheckedByOtherSite: func() bool { return false }}

func TestPeersCheckNoRestoredControlMajority(t *testing.T) {
	log := memlog.New()
	log.Append(MarkRestored(log), nil)
	log.Sync()
	checker, _, state := newCheckerBesideCopies(log, 1, wire.Role_ROLE_PRIMARY)
	checker.UpdateMarks(state, confirmedEvidence)
	require.True(t, checker.IsMarked())
}

func TestRestoredControlGroupStopsEveryNodeOfPrimary(t *testing.T) {
	checker, _, state := newCheckerBesideCopies(memlog.New(), 4, wire.Role_ROLE_PRIMARY)
	checker.UpdateMarks(state, confirmedEvidence)
	require.True(t, checker.GetStatus().IsUnchecked)
}

func TestEmptyStandbyDiskAwaitsCheckOfControlGroup(t *testing.T) {
	checker, peers, state := newCheckerBesideCopies(memlog.New(), 5, wire.Role_ROLE_STANDBY)
	checker.MarkReplacement()
	checker.UpdateMarks(state, confirmedEvidence)
	require.True(t, checker.HasUncheckedDisk(5))

	peers.RecordHeartbeat(1, &wire.Heartbeat{StateVersion: state.Version})
	checker.UpdateMarks(state, confirmedEvidence)
	require.False(t, checker.HasUncheckedDisk(5))
}
