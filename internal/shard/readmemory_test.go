package shard_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestLargeConditionLoadsNoValueOfOtherConditions(t *testing.T) {
	const rowCount, valueBytes = 64, 256 << 10
	c := newCluster(t, 1)
	value := strings.Repeat("x", valueBytes)
	var conditions []*plimsollv1.Condition
	for index := range rowCount {
		key := fmt.Sprint("row/", index)
		c.commit(newPut(key, value))
		conditions = append(conditions, &plimsollv1.Condition{Kind: plimsollv1.Condition_PRESENT, Key: []byte(key)})
	}
	c.advance(2 * time.Minute)
	c.crash(c.waitForLeader(c.primary))
	c.commit(newPut("other", ""))
	request := c.newPrepare(newPut("other", ""))
	request.Conditions = append(conditions, &plimsollv1.Condition{Kind: plimsollv1.Condition_VALUE_EQUALS, Key: []byte("row/0"), Value: []byte(value)})

	// This read accepts a value of any length, and shares the load.
	leader := c.waitForLeader(c.primary)
	leader.worker.Receive(gatewayNode, c.newRead("row/1", kv.Timestamp(request.StartTimestamp)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.requireVote(c.requestVote(request), committed, noFailure)
	runtime.ReadMemStats(&after)
	c.requireResult(value)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(rowCount*valueBytes/4))
}

// newClusterWithLargeRow returns a leader that runs one scan at a time, and a constructor of such scans.
func newClusterWithLargeRow(t *testing.T, isPinned bool) (*testCluster, *testNode, func(id uint64) *wire.Read) {
	c := newClusterWithDurablePins(t)
	c.commit(newPut("a", "small"), newPut("b", strings.Repeat("x", 1<<20)))
	leader, pin := c.waitForLeader(c.primary), c.newPin()
	c.requirePinResult(leader, pin, noFailure)
	newScan := func(id uint64) *wire.Read {
		return &wire.Read{RequestId: id, Timestamp: pin.Timestamp, Timeline: pin.Timeline, Pinned: isPinned, Range: &plimsollv1.KeyRange{}, RowLimit: 1}
	}
	require.Len(t, c.requestResult(leader, newScan(0)).Rows, 1)
	return c, leader, newScan
}

func TestScansThatStopAtLargeRowRunOneAtATime(t *testing.T) {
	for _, isPinned := range []bool{false, true} {
		t.Run(fmt.Sprint("pinned=", isPinned), func(t *testing.T) {
			const scanCount = 40
			c, leader, newScan := newClusterWithLargeRow(t, isPinned)
			leader.env.HoldsJobs = true
			for index := range uint64(scanCount) {
				c.send(leader, newScan(index+1))
			}
			require.Equal(t, 1, leader.env.CountHeldJobs())
			leader.env.HoldsJobs = false
			c.advance(100 * time.Millisecond)
			for range scanCount {
				require.Len(t, take[*wire.ReadResult](c).GetRows(), 1)
			}
		})
	}
}
