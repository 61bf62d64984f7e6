package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// startRelayedRead queues owner 2 for "key", and lets owner 1 write it while nothing is replicated.
func startRelayedRead(t *testing.T) (*testCluster, *testNode, *wire.Lock) {
	c, leader := startWithQueue(t, 1)
	lock := &wire.Lock{Owner: 2, Priority: 20, Read: c.announceRead(leader), Relay: &plimsollv1.RelayAddress{Id: 7}}
	c.lockKey(leader, lock)
	c.dropReplication()
	write := c.newPrepare(newPut("key", "1"))
	write.LockOwner = 1
	c.send(leader, write)
	c.requireNoResult()
	return c, leader, lock
}

func TestRelayedReadNeedsSyncedEntryOnMajority(t *testing.T) {
	c, _, _ := startRelayedRead(t)
	if len(c.relayed) != 1 || c.relayed[0].IsProvenBy(c.relayed) {
		t.Fatalf("got the copies %v before the replication, expected only the leader's, which proves nothing", c.relayed)
	}
	c.drops = nil
	c.advance(200 * time.Millisecond)
	if len(c.relayed) != 3 || !c.relayed[1].IsProvenBy(c.relayed[:2]) || string(c.relayed[1].Values[0].Value) != "1" {
		t.Fatalf("got the copies %v, expected three with the new value, of which two prove it", c.relayed)
	}
	if result := take[*wire.ReadResult](c); result.GetHasPendingWrites() || result.GetTimestamp() != c.relayed[1].ReadPoint.Timestamp {
		t.Fatalf("the leader answered {%v}, expected the snapshot of the copies as a committed one", result)
	}
}

func TestRepeatedLockDoesNotOutliveRelayedOwner(t *testing.T) {
	c, leader, lock := startRelayedRead(t)
	c.unlockKey(leader, 2)
	c.send(leader, lock)
	c.lockKey(leader, &wire.Lock{Owner: 3, Priority: 30})
	c.requireLockAnswer(3, noFailure)
}
