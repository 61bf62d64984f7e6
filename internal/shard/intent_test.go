package shard_test

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The holders' locks are compatible with each other and overlap in time, so the key is never free by itself.
func TestWriteIsNotStarvedByOverlappingHolders(t *testing.T) {
	for name, newHolder := range map[string]func(*testCluster) *wire.Prepare{
		"adds": func(c *testCluster) *wire.Prepare {
			return c.newCrossShardPrepare(newAdd("key", kv.UnboundedOperand(1)))
		},
		"reads": func(c *testCluster) *wire.Prepare {
			prepare := c.newCrossShardPrepare()
			prepare.ReadKeys = [][]byte{[]byte("key")}
			return prepare
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := startWithRow(t)
			holder := newHolder(c)
			vote := c.requestVote(holder)
			c.send(leader, c.newPrepare(newPut("key", "100")))
			for count := 0; vote.State == prepared; count++ {
				if count == 3 {
					t.Fatalf("%d younger transactions have overtaken the write", count)
				}
				next := newHolder(c)
				nextVote := c.requestVote(next)
				c.decide(holder, kv.Timestamp(vote.Timestamp))
				holder, vote = next, nextVote
			}
			c.requireVote(take[*wire.Vote](c), committed, noFailure)
			c.requireValue("key", "100")
			c.requireVote(c.requestVote(newHolder(c)), prepared, noFailure)
		})
	}
}

// The readers claim the highest age and an advisory lock, either of which lets other transactions overtake a write.
func TestWriteIsNotStarvedByReadersThatCannotWriteItsKey(t *testing.T) {
	for _, isCrossShard := range []bool{false, true} {
		c, leader := startWithRow(t)
		newReader := func() *wire.Prepare {
			prepare := c.newCrossShardPrepare()
			prepare.ReadKeys, prepare.Priority, prepare.LockOwner, prepare.YieldsToWriters = [][]byte{[]byte("key")}, 1, 7, true
			prepare.MinPriority = 20
			return prepare
		}
		write, expected := c.newPrepare(newPut("key", "100")), committed
		if isCrossShard {
			write, expected = c.newCrossShardPrepare(newPut("key", "100")), prepared
			write.Priority = 19
		}
		requireWriteOvertakesReaders(c, leader, write, newReader, expected)
	}
}

// The write has read a read-only key too, and is older than the readers of its own key.
func TestWriteWithReadOnlyReadIsNotStarvedByYoungerReaders(t *testing.T) {
	c, leader := startWithRow(t)
	newReader := func() *wire.Prepare {
		prepare := c.newCrossShardPrepare()
		prepare.ReadKeys, prepare.Priority = [][]byte{[]byte("key")}, 30
		return prepare
	}
	write := c.newCrossShardPrepare(newPut("key", "100"))
	write.ReadKeys, write.Priority, write.MinPriority, write.YieldsToWriters = [][]byte{[]byte("tariff")}, 20, 10, true
	requireWriteOvertakesReaders(c, leader, write, newReader, prepared)
}

// requireWriteOvertakesReaders sends write during a stream of overlapping readers, and requires the vote expected.
func requireWriteOvertakesReaders(c *testCluster, leader *testNode, write *wire.Prepare, newReader func() *wire.Prepare, expected wire.TxnState) {
	reader := newReader()
	vote := c.requestVote(reader)
	c.send(leader, write)
	for count := 0; vote.State == prepared; count++ {
		if count == 3 {
			c.t.Fatalf("%d readers have overtaken the write", count)
		}
		next := newReader()
		nextVote := c.requestVote(next)
		c.decide(reader, kv.Timestamp(vote.Timestamp))
		reader, vote = next, nextVote
	}
	vote = take[*wire.Vote](c)
	if c.requireVote(vote, expected, noFailure); vote.TxnID() != write.TxnID() {
		c.t.Fatalf("the last vote is for %v, expected the write %v", vote.TxnID(), write.TxnID())
	}
}
