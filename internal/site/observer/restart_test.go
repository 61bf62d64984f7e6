package observer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// stopCleanly stops node id, which has last heard from peer.
func (c *testCluster) stopCleanly(id, peer kv.NodeID) {
	n := c.nodes[id]
	c.advance(timing.TickInterval)
	n.gate.Receive(peer, &wire.Heartbeat{})
	n.log.Append(wal.Batch{Metadata: n.gate.RecordCleanStop()}, nil)
	n.log.Sync()
	c.crash(id)
}

func TestCleanStopBreaksTieForOneStart(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.crash(3)
	for _, pair := range [][2]kv.NodeID{{2, 1}, {1, 2}, {2, 1}} {
		c.stopCleanly(pair[0], pair[1])
		c.start(pair[0])
		c.requireOutcome(running, pair[0])
	}
	c.start(2)
	c.requireOutcome(waiting, 2)
}

func TestOnlyNamedObserverBreaksTie(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.stopCleanly(2, 1)
	revert := c.saveDisk(2)
	c.cutLinks = map[[2]kv.NodeID]bool{{1, 2}: true, {1, 3}: true}
	c.start(2)
	c.requireOutcome(waiting, 2)

	c.cutLinks = nil
	c.crash(3)
	revert()
	c.start(2)
	c.requireOutcome(running, 2)
	revert()
	c.start(2)
	c.requireOutcome(reverted, 2)
}

// Node 1 is down while node 2 runs under the override, so only node 3 knows of that start.
func TestRestartedObserverBreaksNoTie(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.stopCleanly(2, 1)
	revert := c.saveDisk(2)
	c.stopCleanly(1, 3)
	c.start(2)
	c.requireOutcome(waiting, 2)
	c.nodes[2].gate.Override()
	c.requireOutcome(running, 2)
	c.crash(2)
	c.start(1)
	c.requireOutcome(running, 1)
	c.crash(3)
	revert()
	c.start(2)
	c.requireOutcome(waiting, 2)
}

// Both disks may be from one snapshot.
func TestStartingObserverBreaksNoTie(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.crash(3)
	c.stopCleanly(1, 2)
	c.stopCleanly(2, 1)
	c.start(1, 2)
	c.requireOutcome(waiting, 1, 2)
}

func TestNamedObserverRegistersStartInGrownSite(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.stopCleanly(2, 1)
	c.setMembers(1, 2, 3, 4)
	c.nodes[1].isDiskStalled = true
	c.start(2)
	c.requireOutcome(waiting, 2)
}

func TestStartReachesObserverAroundCutLink(t *testing.T) {
	for _, cutLinks := range []map[[2]kv.NodeID]bool{{{1, 2}: true}, {{2, 1}: true}, {{1, 2}: true, {2, 1}: true}} {
		for _, restarted := range [][]kv.NodeID{{1}, {1, 2, 3}} {
			c := newCluster(t, 1, 2, 3)
			c.cutLinks = cutLinks
			c.start(restarted...)
			c.requireOutcome(running, restarted...)
		}
	}
}

func TestStartNamesStalledDisk(t *testing.T) {
	for _, stalled := range []kv.NodeID{1, 3} {
		c := newCluster(t, 1, 2, 3)
		c.nodes[stalled].isDiskStalled = true
		c.start(1)
		c.requireOutcome(waiting, 1)
		for _, reporter := range []kv.NodeID{1, 2} {
			require.EqualExportedValues(t, []*pb.WaitingNode{{Id: 1, AwaitedDisks: []uint32{uint32(stalled)}}}, c.nodes[reporter].gate.ListWaitingNodes())
		}
	}
}

// startUnvouched restarts nodes 1 to 3 while node 200 is down, and lets them write.
func (c *testCluster) startUnvouched() {
	c.crash(200)
	c.start(1, 2, 3)
	c.requireOutcome(waiting, 1, 2, 3)
	for _, id := range listIDs(1, 3) {
		require.True(c.t, c.nodes[id].gate.MayRun())
		c.write(id, 100)
	}
	c.advance(2 * timing.StampSyncInterval)
}

func TestUnvouchedWritesAreNoRevert(t *testing.T) {
	c := newCluster(t, 1, 2, 3, 200)
	c.startUnvouched()
	c.startUnvouched()
	c.start(200)
	c.requireOutcome(running, 1, 2, 3, 200)
}

func TestUnvouchedWritesHideNoRevert(t *testing.T) {
	c := newCluster(t, 1, 2, 3, 200)
	reverts := []func(){c.saveDisk(1), c.saveDisk(2), c.saveDisk(3)}
	c.write(1, 1)
	c.advance(2 * timing.StampSyncInterval)
	for _, revert := range reverts {
		revert()
	}
	c.startUnvouched()
	c.startUnvouched()
	c.start(200)
	c.requireOutcome(reverted, 1)
}

func TestRevertOfUnvouchedWritesIsNoticed(t *testing.T) {
	c := newCluster(t, 1, 2, 3, 200)
	revert := c.saveDisk(1)
	c.startUnvouched()
	revert()
	c.start(1, 200)
	c.requireOutcome(reverted, 1)
}

func TestUnvouchedNodeContactsOnlyWaitingPeers(t *testing.T) {
	c := newCluster(t, 1, 2, 3, 200)
	c.startUnvouched()
	c.nodes[3].wipeDisk()
	c.start(3)
	c.advance(time.Second)
	for peer, expected := range map[kv.NodeID]bool{1: true, 2: true, 3: false, 200: false, kv.WitnessNode: false} {
		require.Equal(t, expected, c.nodes[1].gate.MayContact(peer), "node %d", peer)
	}
}

func TestIncompleteSiteDoesNotRunUnvouched(t *testing.T) {
	c := newCluster(t, 1, 2, 3, 200)
	c.nodes[4] = &testNode{id: 4, env: actortest.NewEnv(0)}
	c.crash(200)
	c.start(1, 2, 3)
	c.nodes[1].gate.config.ConfiguredNodes = listIDs(1, 4)
	c.requireOutcome(waiting, 1)
	require.False(t, c.nodes[1].gate.MayRun(), "node 4 may have joined since a snapshot")
}
