package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func TestUnusableLogOfFormerSoleVoterNeedsAnotherLeader(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.advance(snapshotTickCount * timing.TickInterval)
	n := s.nodes[0]
	replicaID := n.agent.lifecycle.group.replica.ID()
	// The compacted log does not continue this snapshot.
	snapshot := &wire.ControlSnapshot{State: s.initial, Position: &wire.LogPosition{Voters: []uint64{replicaID}}}
	n.log.Append(wal.Batch{Metadata: []wal.Metadata{encodeSnapshot(snapshotKey, snapshot)}}, nil)
	n.log.Sync()
	n.log.Compact()

	s.drops = func(kv.NodeID, kv.NodeID) bool { return true }
	s.restart(n)
	func() {
		defer func() {
			err, _ := recover().(error)
			require.ErrorContains(t, err, "has no other replica")
		}()
		s.advance(timing.OtherLeaderTimeout + time.Second)
	}()
	stored, _ := n.log.GetGroup(kv.ControlGroup)
	require.Equal(t, replicaID, stored.ReplicaID, "the log must be kept without another leader")

	s.drops = nil
	s.restart(n)
	s.advance(10 * time.Second)
	replica := n.agent.lifecycle.group.replica
	require.NotEqual(t, replicaID, replica.ID())
	require.Contains(t, replica.AppliedPosition().Voters, replica.ID())
}
