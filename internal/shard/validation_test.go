package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Validation consults only the delta, which no longer has the conflicting write (S1).
func TestValidationBelowTheCheckpointExpires(t *testing.T) {
	c := newCluster(t, 1)
	readTimestamp := c.issueTimestamp()
	c.commit(newPut("key", "overwritten"), newPut("padding", string(make([]byte, 100<<10))))
	c.advance(75 * time.Second)
	request := c.newPrepare(newPut("key", "lost update"))
	request.StartTimestamp, request.ReadKeys = uint64(readTimestamp), [][]byte{[]byte("key")}
	c.requireVote(c.requestVote(request), aborted, wire.Failure_FAILURE_EXPIRED)
}

// A failover to the cut must be able to undo the commit (S1).
func TestCheckpointDoesNotPassTheConfirmedCut(t *testing.T) {
	c, leader := startWithRow(t)
	c.isCutFrozen = true
	readTimestamp := c.issueTimestamp()
	c.commit(newPut("key", "unconfirmed"), newPut("padding", string(make([]byte, 100<<10))))
	c.advance(75 * time.Second)
	c.send(leader, c.newRead("key", readTimestamp))
	c.requireResult("0")
}
