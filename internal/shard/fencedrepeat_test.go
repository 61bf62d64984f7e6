package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A gateway acknowledges the answer to a prepare without an epoch, which would show it the fence.
func TestFencedShardRefusesRepeatedPrepare(t *testing.T) {
	c := newCluster(t, 1)
	prepare := c.newPrepare(newPut("key", "1"))
	c.requireVote(c.requestVote(prepare), committed, noFailure)
	c.setRole(c.primary, wire.Role_ROLE_FENCED_PRIMARY)
	c.advance(time.Second)
	c.requireVote(c.requestVote(prepare), wire.TxnState_TXN_STATE_UNKNOWN, wire.Failure_FAILURE_WRONG_MODE)
	c.requireVote(c.requestVote(newQuery(prepare)), committed, noFailure)
}
