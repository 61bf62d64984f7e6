package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

const expired = wire.Failure_FAILURE_EXPIRED

func newClusterWithDurablePins(t *testing.T) *testCluster {
	c := newCluster(t, 1)
	c.advance(time.Second)
	return c
}

func (c *testCluster) newPin() *wire.Pin {
	c.sequence++
	return &wire.Pin{PinId: c.sequence, Timestamp: uint64(c.issueTimestamp()), Timeline: c.primary.state.Mode.Timeline, TtlMs: uint64(time.Hour.Milliseconds())}
}

func (c *testCluster) requestResult(n *testNode, request wire.Message) (result *wire.ReadResult) {
	c.t.Helper()
	c.send(n, request)
	c.waitUntil("a result arrives", 3*time.Second, func() bool { result = take[*wire.ReadResult](c); return result != nil })
	return result
}

func (c *testCluster) requirePinResult(n *testNode, pin *wire.Pin, expected wire.Failure) {
	c.t.Helper()
	if failure := c.requestResult(n, pin).Failure; failure != expected {
		c.t.Fatalf("node %d answered the pin with %v, expected %v", n.id, failure, expected)
	}
}

// pinValue sets "key" to value, pins that state on nodes, and overwrites it.
func (c *testCluster) pinValue(value string, nodes ...*testNode) *wire.Pin {
	c.t.Helper()
	c.commit(newPut("key", value))
	pin := c.newPin()
	for _, n := range nodes {
		c.requirePinResult(n, pin, noFailure)
	}
	c.commit(newPut("key", "overwritten"))
	return pin
}

// requirePinnedValue expects the name of a failure in place of the value if the read must fail.
func (c *testCluster) requirePinnedValue(n *testNode, pin *wire.Pin, expected string) {
	c.t.Helper()
	read := c.newRead("key", kv.Timestamp(pin.Timestamp))
	read.Pinned = true
	result := c.requestResult(n, read)
	actual := result.Failure.String()
	if len(result.Values) == 1 {
		actual = string(result.Values[0].Value)
	}
	if actual != expected {
		c.t.Fatalf("the pinned read on node %d returned %q, expected %q", n.id, actual, expected)
	}
}

func (c *testCluster) countPinnedViews(n *testNode) int {
	base, _ := n.engine.Clone().OpenBase(0) // It never fails.
	views, err := base.OpenPins()
	if err != nil {
		c.t.Fatal(err)
	}
	return len(views)
}

func TestPinnedSnapshotsRetainNoMemory(t *testing.T) {
	c := newClusterWithDurablePins(t)
	n := c.getNode(1)
	var pins []*wire.Pin
	for index := range 16 {
		pins = append(pins, c.pinValue(fmt.Sprint(index), n))
		for range index % 4 * 2 {
			if c.writeRowsOverTime(100); n.stats.RetainedBytes.Load() != 0 {
				t.Fatalf("%d pins retain %d bytes, expected none", len(pins), n.stats.RetainedBytes.Load())
			}
		}
	}
	for index, pin := range pins {
		c.requirePinnedValue(n, pin, fmt.Sprint(index))
		c.send(n, &wire.PinRenewal{PinId: pin.PinId, Timestamp: pin.Timestamp})
		c.requirePinnedValue(n, pin, expired.String())
	}
	if c.advance(time.Second); c.countPinnedViews(n) != 0 {
		t.Fatalf("the base has %d pinned views after their release", c.countPinnedViews(n))
	}
	c.requireEqualReplicas(101, 1, 2, 3, 4)
}

func TestPinnedSnapshotSurvivesCrashesUntilItExpires(t *testing.T) {
	c := newClusterWithDurablePins(t)
	nodes := c.nodes[:4]
	pin := c.pinValue("pinned", nodes...)
	// The first crash precedes the snapshot's checkpoint.
	for range 2 {
		for _, n := range nodes {
			c.crash(n)
			c.start(n)
		}
		c.advance(3 * time.Second)
		c.writeRows(0, 100)
		c.truncateLogs()
		for _, n := range nodes {
			c.requirePinnedValue(n, pin, "pinned")
		}
	}
	pin.TtlMs, pin.IsRenewal = 5000, true
	c.requirePinResult(nodes[0], pin, noFailure)
	c.crash(nodes[0])
	c.start(nodes[0])
	c.advance(6 * time.Second)
	c.requirePinResult(nodes[0], pin, expired)
	if count := c.countPinnedViews(nodes[0]); count != 0 {
		t.Fatalf("the base has %d pinned views after the expiry", count)
	}
}

func TestPinnedSnapshotSurvivesRowDiff(t *testing.T) {
	c := newClusterWithDurablePins(t)
	lagging := c.getNode(3)
	pin := c.pinValue("pinned", lagging)
	c.truncateLogs()
	c.crash(lagging)
	c.writeRows(0, 100)
	c.truncateLogs()
	c.start(lagging)
	c.waitForVoters(c.primary, 1, 2, 3)
	c.requireCatchUpBytes(lagging, 100)
	c.requirePinnedValue(lagging, pin, "pinned")
}

func TestMovedReplicaServesItsSnapshotsUntilTheirRelease(t *testing.T) {
	for _, returns := range []bool{false, true} {
		c := newClusterWithDurablePins(t)
		former := c.getNode(4)
		moveShard := func(node uint32) {
			c.updateSite(c.standby, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{node} })
			c.waitForVoters(c.standby, node)
			c.advance(20 * time.Second)
		}
		pin := c.pinValue("pinned", former)
		c.advance(2 * time.Second)
		moveShard(5)
		if _, hasLog := former.log.GetGroup(0); hasLog {
			t.Fatal("the moved replica has kept its log")
		}
		c.requirePinnedValue(former, pin, "pinned")
		if held := former.stats.Snapshots.List(); len(held) != 1 || held[0].Timestamp != pin.Timestamp || len(held[0].Shards) != 1 {
			t.Fatalf("the node announces the snapshots %v, expected the pinned one of its former shard", held)
		}
		c.crash(former)
		c.start(former)
		if returns {
			moveShard(4)
			c.requireEqualReplicas(1, 1, 4)
		}
		c.requirePinnedValue(former, pin, "pinned")
		c.send(former, &wire.PinRenewal{PinId: pin.PinId, Timestamp: pin.Timestamp})
		if c.advance(time.Second); c.countPinnedViews(former) != 0 || former.stats.RetainedBytes.Load() != 0 {
			t.Fatalf("%d views and %d bytes remain after the release", c.countPinnedViews(former), former.stats.RetainedBytes.Load())
		}
	}
}

func TestNewTimelineEndsEarlierSnapshots(t *testing.T) {
	c := newClusterWithDurablePins(t)
	n := c.getNode(1)
	confirmed := c.pinValue("confirmed", n)
	c.advance(time.Second)
	c.isCutFrozen = true
	lost := c.pinValue("lost", n)
	c.failOver()
	c.advance(time.Second)
	later := c.pinValue("later", n)
	c.truncateLogs()
	c.crash(n)
	c.start(n)
	c.advance(time.Second)
	if pins := n.worker.ListPins(); len(pins) != 1 || c.countPinnedViews(n) != 1 {
		t.Fatalf("the worker has the pins %v and %d views, expected only those of the new timeline", pins, c.countPinnedViews(n))
	}
	c.requirePinnedValue(n, confirmed, expired.String())
	c.requirePinnedValue(n, lost, expired.String())
	c.requirePinnedValue(n, later, "later")
}

func TestSomePinsAreReservedForAdministrators(t *testing.T) {
	c := newClusterWithDurablePins(t)
	for _, step := range []struct {
		isAdministrator bool
		count           int
	}{{false, 24}, {true, 8}} {
		for index := range step.count + 1 {
			pin, expected := c.newPin(), noFailure
			if pin.Holder = (&wire.PinHolder{IsAdministrator: step.isAdministrator}); index == step.count {
				expected = wire.Failure_FAILURE_OVERLOADED
			}
			c.requirePinResult(c.getNode(1), pin, expected)
		}
	}
}

func TestNewerPinFormatIsRefused(t *testing.T) {
	log := memlog.New()
	log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: "pins/0", Value: wire.Marshal(&wire.StoredPins{FormatVersion: 2})}}}, nil)
	log.Sync()
	config := shard.Config{Node: 1, Actor: actor.FirstWorker, Assignment: actor.Assignment{WorkerCount: 1}, Stats: &shard.Stats{}}
	if _, err := shard.NewWorker(actortest.NewEnv(1), log, membase.NewEngine(), config); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("NewWorker returned %v, expected it to name the format version", err)
	}
}

func TestLowDiskSpaceReleasesTheSnapshotsOfThatNodeOnly(t *testing.T) {
	c := newClusterWithDurablePins(t)
	pin := c.pinValue("pinned", c.primary.nodes...)
	c.getNode(1).log.Stats.LowSpace = true
	c.advance(time.Second)
	c.requirePinnedValue(c.getNode(1), pin, expired.String())
	c.requirePinnedValue(c.getNode(2), pin, "pinned")
}

func TestPinDoesNotExpireWhileRenewalsCannotArrive(t *testing.T) {
	for name, liveness := range map[string]*wire.Liveness{"isolated": {Dead: []uint32{2, 3}}, "withdrawn": {Dead: []uint32{2}, Withdrawn: true}} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithDurablePins(t)
			c.updateSite(c.primary, func(state *wire.SiteState) { state.Control = &wire.Placement{Nodes: []uint32{1, 2, 3}} })
			n := c.getNode(1)
			pin := c.pinValue("pinned", n)
			c.send(n, &wire.PinRenewal{PinId: pin.PinId, Timestamp: pin.Timestamp, TtlMs: 2000})
			n.worker.Receive(n.id, liveness)
			c.advance(5 * time.Second)
			c.publishLiveness()
			c.advance(time.Second)
			c.requirePinnedValue(n, pin, "pinned")
			c.advance(2 * time.Second)
			c.requirePinnedValue(n, pin, expired.String())
		})
	}
}

func TestOnlyNodeThatHadPinReportsItsEnd(t *testing.T) {
	c := newClusterWithDurablePins(t)
	pin := c.pinValue("pinned", c.getNode(1), c.getNode(2))
	c.getNode(2).log.Stats.LowSpace = true
	c.advance(time.Second)
	c.send(c.getNode(1), &wire.PinRenewal{PinId: pin.PinId, Timestamp: pin.Timestamp})
	for _, n := range c.primary.nodes {
		read := c.newRead("key", kv.Timestamp(pin.Timestamp))
		read.Pinned = true
		if result := c.requestResult(n, read); result.Failure != expired || result.HasPinEnded != (n.id == 1) {
			t.Fatalf("node %d answered {%v}, expected only node 1 to report the pin's end", n.id, result)
		}
	}
}
