package restorecheck

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// stoppedClock provides the only method of actor.Env that recording a heartbeat calls.
type stoppedClock struct{ actor.Env }

func (stoppedClock) Now() time.Duration { return 0 }

// checkMoveBesideRestoredNode returns an error if node 2 counts a shard as restored while its replica moves
// from node 1 to the added node 4. Node 3 is on a restored disk, and the disks of nodes 1 and 2 are trusted.
func checkMoveBesideRestoredNode(isAddedDiskUnchecked bool) error {
	shard := &wire.Placement{Nodes: []uint32{4, 2, 3}, PreviousVoters: []uint32{1, 2, 3}}
	log := memlog.New()
	peers := detector.New(stoppedClock{}, log, 2)
	peers.SetPeers([]kv.NodeID{1, 2, 3, 4}, &wire.SiteState{Shards: []*wire.Placement{shard}, Control: &wire.Placement{Nodes: shard.PreviousVoters}})
	peers.RecordHeartbeat(1, &wire.Heartbeat{})
	peers.RecordHeartbeat(3, &wire.Heartbeat{HasUncheckedRestore: true})
	peers.RecordHeartbeat(4, &wire.Heartbeat{HasUncheckedReplacement: isAddedDiskUnchecked})
	if NewChecker(log, peers, 2, 1, false).IsRestoredShard(shard) {
		return errors.New("the shard counts as restored, expected a trusted majority of nodes 1 and 2")
	}
	return nil
}

func TestAddedNodeDoesNotFormRestoredMajority(t *testing.T) {
	require.NoError(t, checkMoveBesideRestoredNode(false))
	knownissue.RequireFailure(t, "the shard counts as restored", checkMoveBesideRestoredNode(true))
}
