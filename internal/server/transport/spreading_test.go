package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// testShardCount is large enough that every connection of a lane has a shard.
const testShardCount = 64

// exchangeBatches sends a batch with commitBytes for every shard, and waits until all have arrived.
func exchangeBatches(t *testing.T, sender, receiver *testNode, commitBytes int) {
	t.Helper()
	for shard := range uint32(testShardCount) {
		sender.outbox.Add(receiver.config.Node, &wire.ChangeBatch{Shard: shard, Commits: make([]byte, commitBytes)})
	}
	sender.outbox.Flush()
	for range testShardCount {
		receiveValue(t, receiver.received[wire.DataLane])
	}
}

// isFullyConnected reports whether every data connection to node has a socket.
func (n *testNode) isFullyConnected(node kv.NodeID) bool {
	return !slices.ContainsFunc(n.findPeer(node).connections[wire.DataLane], func(c *outbound) bool { return !c.isConnected.Load() })
}

// spreadShards applies a heavy load until sender uses all data connections to receiver.
func spreadShards(t *testing.T, sender, receiver *testNode) {
	t.Helper()
	waitUntil(t, "all data connections are in use", func() bool {
		exchangeBatches(t, sender, receiver, lightBurstBytes/testShardCount)
		return sender.isFullyConnected(receiver.config.Node)
	})
}

func TestLightLoadBetweenSitesUsesOneSocketPerLane(t *testing.T) {
	first, second := startPair(t, true, true)
	second.SetPeer(1, first.address, true)
	for _, pair := range [][2]*testNode{{first, second}, {second, first}} {
		sender, receiver := pair[0], pair[1]
		exchangeBatches(t, sender, receiver, 1000)
		sender.sendMessages(receiver.config.Node, &wire.StreamAck{})
		receiveValue(t, receiver.received[wire.ControlLane])
	}
	for _, lane := range []wire.Lane{wire.ControlLane, wire.DataLane} {
		if count := first.GetStats(lane).DialCount.Load() + second.GetStats(lane).DialCount.Load(); count != 1 {
			t.Errorf("lane %d has %d sockets, expected 1 for both directions", lane, count)
		}
	}
}

func TestNodeDialsAfterTheOtherSitesSocketEnds(t *testing.T) {
	first, second := startPair(t, false, true)
	replacement := startNode(t, newTestConfig(1))
	second.SetPeer(1, replacement.address, true)
	first.sendMessages(2, &wire.StreamAck{})
	receiveValue(t, second.received[wire.ControlLane])
	second.sendMessages(1, &wire.StreamAck{})
	receiveValue(t, first.received[wire.ControlLane])
	first.Close()
	receiveValue(t, second.lost)
	waitUntil(t, "node 2 has dialed", func() bool { return second.GetStats(wire.ControlLane).DialCount.Load() == 1 })
	second.sendMessages(1, &wire.StreamAck{})
	receiveValue(t, replacement.received[wire.ControlLane])
}

func TestHeavilyLoadedReceiverConnectsAFollowerThatOnlyProbes(t *testing.T) {
	leader, standby := startPair(t, false, true)
	follower := startNode(t, newTestConfig(3))
	follower.SetPeer(2, standby.address, true)
	standby.SetPeer(1, leader.address, true)
	standby.SetPeer(3, follower.address, true)
	waitUntil(t, "the follower has all data connections", func() bool {
		exchangeBatches(t, leader, standby, lightBurstBytes/testShardCount)
		exchangeBatches(t, follower, standby, 0)
		return follower.isFullyConnected(2)
	})
}

// The windows of all streams together exceed the queue of one connection.
func TestCatchUpDuringDialsDoesNotFillTheFirstConnection(t *testing.T) {
	sender, receiver := startPair(t, false, true)
	exchangeBatches(t, sender, receiver, 0)
	// No further dial completes, because nothing accepts on this listener.
	sender.SetPeer(2, listenOnLoopback(t).Addr().String(), true)
	commits := make([]byte, 1<<20)
	for shard := range uint32(testShardCount) {
		sender.sendMessages(2, &wire.ChangeBatch{Shard: shard, Commits: commits})
	}
	first := sender.findPeer(2).connections[wire.DataLane][0]
	first.mutex.Lock()
	defer first.mutex.Unlock()
	if queuedBytes, limit := first.queue.byteCount, crossSiteProfile.queueBytes[wire.DataLane]; queuedBytes >= limit {
		t.Errorf("the first connection has %d bytes queued, and drops frames from %d", queuedBytes, limit)
	}
}

func TestShardUsesFirstConnectionWhileItsOwnIsDialed(t *testing.T) {
	sender, receiver := startPair(t, false, true)
	exchangeBatches(t, sender, receiver, 0)
	sender.SetPeer(2, listenOnLoopback(t).Addr().String(), true)
	for range 3 {
		exchangeBatches(t, sender, receiver, lightBurstBytes/testShardCount)
	}
}

func TestMessagesDoNotOvertakeALargeOneOrACatchUp(t *testing.T) {
	requireNoFallbackAfter(t, &wire.ChangeBatch{Commits: make([]byte, maxFallbackMessageBytes)})
	requireNoFallbackAfter(t, &wire.ChangeBatch{IsFull: true})
}

func requireNoFallbackAfter(t *testing.T, first *wire.ChangeBatch) {
	t.Helper()
	sender := startNode(t, newTestConfig(1))
	sender.SetPeer(2, listenOnLoopback(t).Addr().String(), true)
	for shard := range uint32(testShardCount) {
		for _, batch := range []*wire.ChangeBatch{first, {}} {
			p := sender.findPeer(2)
			batch.Shard = shard
			if index, expected := p.selectConnection(wire.DataLane, batch), p.findShardConnection(wire.DataLane, batch).index; index != expected {
				t.Fatalf("%d bytes of shard %d use connection %d, expected %d", len(batch.Commits), shard, index, expected)
			}
		}
	}
}

func TestNodeThatRestartsUnderHeavyLoadIsConnectedDuringItsRecovery(t *testing.T) {
	sender, receiver := startPair(t, false, true)
	spreadShards(t, sender, receiver)
	sender.crossSiteLoad.heavyUntil.Store(int64(time.Hour))
	receiver.Close()
	waitUntil(t, "all data connections have ended", func() bool {
		return !slices.ContainsFunc(sender.findPeer(2).connections[wire.DataLane], func(c *outbound) bool { return c.isConnected.Load() })
	})
	restarted := startRecoveringNode(t, newTestConfig(2))
	sender.SetPeer(2, restarted.address, true)
	waitUntil(t, "all data connections are open again", func() bool { return sender.isFullyConnected(2) })
	restarted.StartDelivery()
	exchangeBatches(t, sender, restarted, 0)
}
