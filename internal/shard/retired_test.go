package shard_test

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

func (n *testNode) hasLog() bool {
	_, hasLog := n.log.GetGroup(0)
	return hasLog
}

func TestSnapshotSurvivesCrashAfterDeletionOfMovedLog(t *testing.T) {
	c := newClusterWithDurablePins(t)
	former := c.getNode(4)
	first, second := c.pinValue("first", former), c.pinValue("second", former)
	c.updateSite(c.standby, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{5} })
	c.waitUntil("the moved replica deletes its log", 30*time.Second, func() bool { return !former.hasLog() })
	c.requirePinnedValue(former, first, "first")
	c.crash(former)
	c.start(former)
	c.requirePinnedValue(former, first, "first")
	c.requirePinnedValue(former, second, "second")
}

func TestRetiredReplicaRetainsNoRowsInMemory(t *testing.T) {
	c := newClusterWithDurablePins(t)
	former := c.getNode(4)
	const valueBytes = 512 << 10
	value := string(make([]byte, valueBytes))
	pin := c.pinValue(value, former)
	c.updateSite(c.standby, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{5} })
	c.waitUntil("the moved replica deletes its log", 30*time.Second, func() bool { return !former.hasLog() })
	if c.advance(time.Second); former.stats.RetainedBytes.Load() >= valueBytes {
		t.Fatalf("the retired replica retains %d bytes, expected fewer than the %d of its row", former.stats.RetainedBytes.Load(), valueBytes)
	}
	c.requirePinnedValue(former, pin, value)
}

// dropBatchesAfter ends the change stream with the batch that reaches timestamp. No later entry then logs that batch's commit index.
func (c *testCluster) dropBatchesAfter(timestamp uint64) {
	hasLastBatch := false
	c.drops = func(_ *testNode, message wire.Message) bool {
		batch, isBatch := message.(*wire.ChangeBatch)
		isDropped := isBatch && hasLastBatch
		hasLastBatch = hasLastBatch || isBatch && batch.UpTo >= timestamp
		return isDropped
	}
}

func TestSupersededReplicaKeepsSnapshotBeforeItKnowsCut(t *testing.T) {
	for name, isAtLastEntry := range map[string]bool{"at an earlier entry": false, "at the last entry": true} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithDurablePins(t)
			former := c.getNode(4)
			c.commit(newPut("key", "pinned"))
			pin := c.newPin()
			if isAtLastEntry {
				c.dropBatchesAfter(pin.Timestamp)
			}
			c.requirePinResult(former, pin, noFailure)
			c.commit(newPut("key", "overwritten"))
			c.advance(time.Second)
			c.crash(former)
			c.updateSite(c.standby, func(state *wire.SiteState) {
				state.DeploymentVersion, state.Shards[0].Nodes = uint32(version.V5), []uint32{5}
				state.SetFormation(&wire.Formation{Term: 1 << 40})
			})
			c.start(former)
			// The first maintenance precedes the first SiteProgress.
			former.worker.Tick()
			if c.settle(); former.hasLog() {
				t.Fatal("the superseded replica has kept its log")
			}
			c.requirePinnedValue(former, pin, "pinned")
			c.crash(former)
			c.start(former)
			c.requirePinnedValue(former, pin, "pinned")
		})
	}
}

// checkSnapshotAfterEvacuation evacuates node 4, starts it with its disk, and then places the shard on finalNode.
func checkSnapshotAfterEvacuation(t *testing.T, finalNode uint32) error {
	c := newClusterWithDurablePins(t)
	former := c.getNode(4)
	pin := c.pinValue("pinned", former)
	// The checkpoint gives the base a log position of the former group.
	c.truncateLogs()
	c.crash(former)
	var formation *wire.Formation
	c.drops = func(_ *testNode, message wire.Message) bool {
		request, isRequest := message.(*wire.FormationRequest)
		formation = cmp.Or(formation, request.GetFormation())
		return isRequest
	}
	c.updateSite(c.standby, func(state *wire.SiteState) {
		state.DeploymentVersion, state.MembershipTarget = uint32(version.V5), &wire.MembershipTarget{Lost: []uint32{4}}
		state.Shards = []*wire.Placement{{Nodes: []uint32{5}, PreviousVoters: []uint32{4}}}
	})
	c.waitUntil("node 5 requests a formation", time.Minute, func() bool { return formation != nil })
	c.updateSite(c.standby, func(state *wire.SiteState) { state.SetFormation(formation) })
	c.waitForVoters(c.standby, 5)
	c.updateSite(c.standby, func(state *wire.SiteState) { state.MembershipTarget, state.Shards[0].PreviousVoters = nil, nil })
	c.start(former)
	c.waitUntil("the evacuated replica deletes its log", 30*time.Second, func() bool { return !former.hasLog() })
	c.requirePinnedValue(former, pin, "pinned")
	c.updateSite(c.standby, func(state *wire.SiteState) {
		state.Shards[0].Nodes, state.Shards[0].PreviousVoters = []uint32{finalNode}, []uint32{5}
	})
	c.waitForVoters(c.standby, finalNode)
	if c.countPinnedViews(former) == 0 {
		return errors.New("node 4 has deleted the pinned snapshot")
	}
	c.requirePinnedValue(former, pin, "pinned")
	return nil
}

func TestSnapshotSurvivesMoveBackToEvacuatedNode(t *testing.T) {
	require.NoError(t, checkSnapshotAfterEvacuation(t, 6))
	knownissue.RequireFailure(t, "^node 4 has deleted the pinned snapshot$", checkSnapshotAfterEvacuation(t, 4))
}
