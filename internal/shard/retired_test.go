package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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
