package multiraft

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func (n *testNode) countPendingResponses() (count int) {
	for _, write := range n.replica.writes {
		count += len(write.Responses)
	}
	return count
}

func TestStalledFollowerBoundsRepeatedAppendsAndCatchesUp(t *testing.T) {
	g := startGroup(t)
	follower := g.nodes[3]
	follower.isLogStalled = true
	follower.SetAppender(nil)
	g.propose(1, "first")
	g.advance(4 * maxPendingResponseCount * timing.RaftHeartbeatInterval)
	// The last admitted request can add a response for the replica itself.
	require.InDelta(t, maxPendingResponseCount, follower.countPendingResponses(), 1)
	g.propose(1, "second")
	g.heal()
	g.advance(settleTime)
	g.requireApplied(nodeIDs, "first", "second")
}

func TestPendingResponseDoesNotRetainItsRequest(t *testing.T) {
	follower := startGroup(t).nodes[3]
	request := follower.newAppend("first")
	duplicate := request.CloneVT()
	reference := weak.Make(duplicate)
	follower.env.Deliver(follower, 1, request)
	follower.env.Deliver(follower, 1, duplicate)
	follower.env.Flush(follower)
	runtime.GC()
	require.Nil(t, reference.Value())
	require.Positive(t, follower.countPendingResponses())
}

func TestAppenderBoundsMessagesThatWaitForTheLog(t *testing.T) {
	follower := startGroup(t).nodes[3]
	request := follower.newAppend("")
	request.Entries = nil
	for count := 0; follower.appendDirectly(1, request); count++ {
		require.LessOrEqual(t, count, minBacklogBytes/pendingMessageBytes)
	}
	follower.log.Sync()
	require.True(t, follower.appendDirectly(1, request))
}

func TestFollowerAcceptsNoEntriesWhileOtherGroupsFillTheBacklog(t *testing.T) {
	g := startGroup(t)
	follower := g.nodes[3]
	follower.isLogStalled = true
	follower.SetAppender(nil)
	follower.SetBacklogBytes(0)
	follower.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: "other", Value: make([]byte, minBacklogBytes)}}}, nil)
	g.advance(timing.TickInterval)
	lastIndex := follower.replica.LastIndex()
	g.propose(1, "first")
	require.Equal(t, lastIndex, follower.replica.LastIndex())
	g.heal()
	g.advance(settleTime)
	g.requireApplied(nodeIDs, "first")
}

func TestLogHoldTakesAtMostHalfOfTheSpareSpace(t *testing.T) {
	for name, test := range map[string]struct {
		stats  wal.Stats
		isHeld bool
	}{
		"within the budget":      {wal.Stats{DiskBytes: 300, SpareBytes: 100}, true},
		"within half":            {wal.Stats{DiskBytes: 200, SpareBytes: 200, PinningGroups: []kv.ShardID{testShard}}, true},
		"beyond budget and half": {wal.Stats{DiskBytes: 201, SpareBytes: 199, PinningGroups: []kv.ShardID{testShard}}, false},
		"low space":              {wal.Stats{LowSpace: true}, false},
	} {
		g := startGroup(t)
		leader := g.nodes[1]
		heldIndex := leader.replica.LastIndex()
		g.propose(1, "first")
		g.advance(time.Second)
		leader.log.Stats = test.stats
		leader.replica.Supervisor.HoldLog(3, heldIndex)
		leader.replica.Supervisor.ReleaseLog(heldIndex + 1)
		leader.log.Compact()
		state, _ := leader.log.GetGroup(testShard)
		require.Equal(t, test.isHeld, state.FirstIndex == heldIndex+1, name)
	}
}
