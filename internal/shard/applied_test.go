package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestStalledReplicaRefusesRepeatedPin(t *testing.T) {
	const stallTime = 15 * time.Second
	c := newCluster(t, 1)
	standby := c.waitForLeader(c.standby)
	c.setIsolated(standby, true)
	c.advance(stallTime)
	request := &wire.Pin{RequestId: 1, PinId: 2, Timestamp: uint64(kv.MaxTimestamp), Timeline: firstTimeline, TtlMs: 60_000}
	c.send(standby, request)
	c.advance(stallTime)
	c.requireNoResult()
	c.send(standby, request)
	if result := take[*wire.ReadResult](c); result.GetFailure() != wire.Failure_FAILURE_EXPIRED {
		t.Fatalf("the result is {%v}, expected FAILURE_EXPIRED", result)
	}
}
