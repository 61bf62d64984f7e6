package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestScanFloodDelaysOtherCallerByOneScan(t *testing.T) {
	for _, isPinned := range []bool{false, true} {
		t.Run(fmt.Sprint("pinned=", isPinned), func(t *testing.T) {
			const floodCount, otherID = 2100, 5000
			c, leader, newScan := newClusterWithLargeRow(t, isPinned)
			leader.env.HoldsJobs = true
			for index := range uint64(floodCount) {
				leader.worker.Receive(gatewayNode, newScan(index+1))
			}
			other := newScan(otherID)
			other.Caller = 1
			c.send(leader, other)
			leader.env.HoldsJobs = false
			c.advance(100 * time.Millisecond)

			var servedIDs []uint64
			for result := take[*wire.ReadResult](c); result != nil; result = take[*wire.ReadResult](c) {
				if result.Failure == noFailure {
					servedIDs = append(servedIDs, result.RequestId)
				}
			}
			require.Less(t, len(servedIDs), floodCount, "the queue has no bound")
			require.Equal(t, 2, slices.Index(servedIDs, otherID), "expected to follow the running scan and one waiting scan")
		})
	}
}

func TestWaitingScanIsRefusedAfterItsCallHasTimedOut(t *testing.T) {
	c, leader, newScan := newClusterWithLargeRow(t, false)
	leader.env.HoldsJobs = true
	c.send(leader, newScan(1))
	c.send(leader, newScan(2))
	c.advance(timing.GatewayCallTimeout / 2)
	c.send(leader, newScan(3))
	c.advance(timing.GatewayCallTimeout / 2)
	leader.env.HoldsJobs = false
	c.advance(100 * time.Millisecond)

	failures := map[uint64]wire.Failure{}
	for result := take[*wire.ReadResult](c); result != nil; result = take[*wire.ReadResult](c) {
		failures[result.RequestId] = result.Failure
	}
	require.Equal(t, map[uint64]wire.Failure{1: noFailure, 2: wire.Failure_FAILURE_OVERLOADED, 3: noFailure}, failures)
}
