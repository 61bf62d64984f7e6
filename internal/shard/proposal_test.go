package shard_test

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestVoteWaitsForAnUnansweredEntryOnlyForOneRoundInterval(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("first", "1"))
	leader, isProposed := c.waitForLeader(c.primary), false
	c.drops = func(_ *testNode, message wire.Message) bool {
		raftMessage, isRaft := message.(*wire.Raft)
		isProposed = isProposed || isRaft && bytes.Contains(wire.Marshal(raftMessage), []byte("third"))
		return isRaft && raftpb.MessageType(raftMessage.Type) == raftpb.MsgAppResp
	}
	c.send(leader, c.newPrepare(newPut("second", "1")))
	c.send(leader, c.newPrepare(newPut("third", "1")))
	if isProposed {
		t.Fatal("two entries were proposed within one round interval")
	}
	if c.advance(timing.TickInterval); !isProposed {
		t.Fatal("the vote still waits for the unanswered entry")
	}
}
