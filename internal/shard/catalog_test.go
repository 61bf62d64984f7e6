package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// newDurabilityChange returns the prepare of a catalog change that makes "durable/" the only durable prefix.
func (c *testCluster) newDurabilityChange() *wire.Prepare {
	const prefix = "durable/"
	policy := &plimsollv1.Policy{Prefix: []byte(prefix), Durability: plimsollv1.Durability_DURABILITY_STANDBY}
	value, _ := (&wire.Catalog{Version: 1, Policies: []*plimsollv1.Policy{policy}}).MarshalVT()
	change, locked := c.newCrossShardPrepare(kv.Mutation{Kind: kv.Put, Key: kv.CatalogKey(0), Payload: value}), kv.PrefixRange([]byte(prefix))
	change.ReadRanges = []*plimsollv1.KeyRange{{Start: locked.Start, End: locked.End}}
	return change
}

func (c *testCluster) declareDurablePrefix() {
	change := c.newDurabilityChange()
	c.decide(change, c.requireVote(c.requestVote(change), prepared, noFailure))
	c.advance(100 * time.Millisecond)
}

func (c *testCluster) requireDurablePrefixes(vote *wire.Vote, expected string) {
	c.t.Helper()
	if vote == nil || fmt.Sprintf("%s", vote.DurablePrefixes) != expected {
		c.t.Fatalf("vote is {%v}, expected the durable prefixes %s", vote, expected)
	}
}

func TestCatalogChangeOrdersOnlyWritesOfItsPrefix(t *testing.T) {
	c := newCluster(t, 1)
	c.waitForLeader(c.primary)
	change := c.newDurabilityChange()
	// A write since the change's read point is no conflict.
	c.commit(newPut("durable/1", "before"))
	vote := c.requireVote(c.requestVote(change), prepared, noFailure)
	c.commit(newPut("other", "during"))
	if early := c.requestVote(c.newPrepare(newPut("durable/2", "during"))); early != nil {
		t.Fatalf("a write to the prefix got the vote {%v} before the change was decided", early)
	}
	c.decide(change, vote)
	c.advance(100 * time.Millisecond)
	c.requireDurablePrefixes(take[*wire.Vote](c), "[durable/]")
}

func TestVoteNamesDurablePrefixesUnlessRequestHasNone(t *testing.T) {
	c := newCluster(t, 1)
	c.waitForLeader(c.primary)
	c.declareDurablePrefix()
	other := c.newPrepare(newPut("other", "1"))
	c.requireDurablePrefixes(c.requestVote(other), "[]")
	c.requireDurablePrefixes(c.requestVote(newQuery(other)), "[durable/]")
	c.requireDurablePrefixes(c.requestVote(c.newPrepare(newPut("durable/1", "1"))), "[durable/]")
	failing := c.newPrepare(newPut("other", "2"))
	failing.Conditions = newAbsentCondition("durable/1")
	c.requireDurablePrefixes(c.requestVote(failing), "[durable/]")
	// The gateway reports this failure without the other shards' votes.
	failing = c.newCrossShardPrepare(newPut("other", "2"))
	failing.Conditions = newAbsentCondition("other/present")
	c.commit(newPut("other/present", "1"))
	failing.StartTimestamp = uint64(c.issueTimestamp())
	c.requireDurablePrefixes(c.requestVote(failing), "[durable/]")
	reading := c.newPrepare(newPut("other", "3"))
	reading.ReadKeys = [][]byte{[]byte("durable/1")}
	c.requireDurablePrefixes(c.requestVote(reading), "[durable/]")
}

func TestNewLeaderReadsCatalogBeforeItAnswers(t *testing.T) {
	c := newCluster(t, 1)
	c.waitForLeader(c.primary)
	c.declareDurablePrefix()
	write := c.newPrepare(newPut("durable/1", "1"))
	c.requireVote(c.requestVote(write), committed, noFailure)
	// After checkpoints and restarts, the row is only in the base.
	c.advance(90 * time.Second)
	for _, n := range c.nodes[:3] {
		c.crash(n)
		c.start(n)
	}
	c.advance(time.Second)
	c.requireDurablePrefixes(c.requestVote(newQuery(write)), "[durable/]")
}

func TestReadIsMarkedUntilStandbyHasDurableRows(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.waitForLeader(c.primary)
	c.declareDurablePrefix()
	c.commit(newPut("durable/old", "1"), newPut("durable/deleted", "1"))
	c.advance(time.Second)
	c.isCutFrozen = true
	c.commit(newPut("durable/new", "1"), newDelete("durable/deleted"), newPut("other", "1"))
	requireMark := func(name string, read *wire.Read, expected bool) {
		t.Helper()
		c.send(leader, read)
		if result := take[*wire.ReadResult](c); result == nil || result.Failure != noFailure || result.UnconfirmedTimestamp != 0 != expected {
			t.Errorf("%s: the result is {%v}, expected a mark: %t", name, result, expected)
		}
	}
	for _, isConfirmed := range []bool{false, true} {
		for key, isChanged := range map[string]bool{"durable/new": true, "durable/deleted": true, "durable/old": false, "durable/absent": false, "other": false} {
			requireMark("get "+key, c.newRead(key, c.issueTimestamp()), isChanged && !isConfirmed)
			scan := c.newRead("", c.issueTimestamp())
			scan.Keys, scan.Range = nil, &plimsollv1.KeyRange{Start: []byte(key), End: kv.GetSuccessor([]byte(key))}
			requireMark("scan "+key, scan, isChanged && !isConfirmed)
		}
		c.isCutFrozen = false
		c.advance(time.Second)
	}
}

func TestLeaderRelaysNoUnconfirmedRow(t *testing.T) {
	c, leader := startWithQueue(t, 1)
	policy := &plimsollv1.Policy{Prefix: []byte("key"), Durability: plimsollv1.Durability_DURABILITY_STANDBY}
	value, _ := (&wire.Catalog{Policies: []*plimsollv1.Policy{policy}}).MarshalVT()
	change := c.newPrepare(kv.Mutation{Kind: kv.Put, Key: kv.CatalogKey(0), Payload: value})
	change.ReadRanges = []*plimsollv1.KeyRange{{Start: []byte("key"), End: []byte("kez")}}
	c.requireVote(c.requestVote(change), committed, noFailure)
	c.lockKey(leader, &wire.Lock{Owner: 2, Priority: 20, Read: c.announceRead(leader), Relay: &plimsollv1.RelayAddress{Id: 7}})
	write := c.newPrepare(newPut("key", "1"))
	write.LockOwner = 1
	c.send(leader, write)
	if result := take[*wire.ReadResult](c); len(c.relayed) > 0 || result.GetUnconfirmedTimestamp() == 0 {
		t.Fatalf("got the copies %v and the result {%v}, expected only a marked result", c.relayed, result)
	}
}
