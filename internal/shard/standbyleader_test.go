package shard_test

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestStandbyLeaderRejectsRequestsForPrimary(t *testing.T) {
	c := newCluster(t, 1)
	committed := c.commit(newPut("key", "1"))
	leader, prepare := c.waitForLeader(c.standby), c.newPrepare(newPut("key", "2"))
	for _, request := range []wire.Message{prepare, newQuery(prepare)} {
		c.send(leader, request)
		c.requireVote(take[*wire.Vote](c), wire.TxnState_TXN_STATE_UNKNOWN, wire.Failure_FAILURE_WRONG_MODE)
	}
	for _, request := range []wire.Message{c.newRead("key", committed), &wire.Lock{Owner: 1, Keys: [][]byte{[]byte("key")}}} {
		c.send(leader, request)
		if result := take[*wire.ReadResult](c); result.GetFailure() != wire.Failure_FAILURE_WRONG_MODE {
			t.Errorf("the answer to a %T is {%v}, expected FAILURE_WRONG_MODE", request, result)
		}
	}
	c.unlockKey(leader, 1)
	c.requireNoResult()
}
