package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

func (c *testCluster) requireFeedStatus(n *testNode, upTo kv.Timestamp, expected wire.Changes_Status) {
	c.t.Helper()
	c.send(n, &wire.FetchChanges{FeedId: 1, Timeline: n.site.state.Mode.Timeline, After: uint64(upTo - 1), UpTo: uint64(upTo)})
	if reply := take[*wire.Changes](c); reply == nil || reply.Status != expected {
		c.t.Fatalf("the reply is {%v}, expected %v", reply, expected)
	}
}

func TestLeaderOnUncheckedRestoredDiskRefusesRequestsOfOtherGateways(t *testing.T) {
	c := newCluster(t, 1)
	timestamp := c.commit(newPut("key", "old"))
	c.advance(time.Second)
	leader := c.waitForLeader(c.primary)
	leader.worker.Receive(leader.id, &wire.Liveness{HasUncheckedRestore: true})
	c.send(leader, c.newRead("key", c.issueTimestamp()))
	if result := take[*wire.ReadResult](c); result.GetFailure() != wire.Failure_FAILURE_NOT_LEADER {
		t.Fatalf("the result is {%v}, expected a refusal", result)
	}
	if vote := c.requestVote(c.newPrepare(newPut("key", "new"))); vote.GetFailure() != wire.Failure_FAILURE_NOT_LEADER {
		t.Fatalf("the vote is {%v}, expected a refusal", vote)
	}
	c.requireFeedStatus(leader, timestamp, wire.Changes_UNAVAILABLE)
	c.publishLiveness()
	c.requireValue("key", "old")
	c.requireFeedStatus(leader, timestamp, wire.Changes_FOUND)
}

func TestFormerPrimaryServesNoFeedBeforeItsFirstBatch(t *testing.T) {
	c := newCluster(t, 1)
	timestamp := c.commit(newPut("key", "1"))
	c.advance(time.Second)
	c.updateSite(c.primary, func(state *wire.SiteState) {
		state.Mode = &wire.Mode{Version: 2, Role: wire.Role_ROLE_STANDBY, Timeline: firstTimeline + 1, ForkTimestamp: uint64(timestamp)}
		state.Timelines = append(state.Timelines, &wire.Timeline{Id: firstTimeline + 1, ForkTimestamp: uint64(timestamp)})
	})
	c.requireFeedStatus(c.waitForLeader(c.primary), timestamp, wire.Changes_UNAVAILABLE)
}

// copyRunningNodes replaces the disks of nodes by copies whose logs are older than their tables.
func (c *testCluster) copyRunningNodes(nodes ...*testNode) {
	c.writeRows(0, 1000)
	var oldLogs []*memlog.Log
	for _, n := range nodes {
		oldLogs = append(oldLogs, n.log.Clone().Crash())
	}
	c.writeRows(0, 1000)
	c.advance(2 * time.Minute)
	for index, n := range nodes {
		c.crash(n)
		n.log = oldLogs[index]
		n.log.Append(multiraft.MarkRestored(n.log), nil)
		n.log.Sync()
	}
}

func TestCopiesWithTablesAheadOfTheirLogsElectNoLeader(t *testing.T) {
	c := newCluster(t, 1)
	c.copyRunningNodes(c.primary.nodes...)
	for _, n := range c.primary.nodes {
		c.start(n)
	}
	c.advance(10 * time.Second)
	if n := c.findLeader(c.primary); n != nil {
		t.Fatalf("node %d leads from the checkpoint of an inconsistent copy", n.id)
	}
}

func TestOneCopyWithTablesAheadOfItsLogIsRepairedFromPeers(t *testing.T) {
	c := newCluster(t, 1)
	c.copyRunningNodes(c.getNode(1))
	c.start(c.getNode(1))
	c.waitForVoters(c.primary, 1, 2, 3)
	c.requireEqualReplicas(1000, 1, 2, 3)
}

func TestSoleCopyWithTablesAheadOfItsLogRefusesToStart(t *testing.T) {
	c := newCluster(t, 1)
	c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{1} })
	c.waitForVoters(c.primary, 1)
	c.copyRunningNodes(c.getNode(1))
	defer func() {
		if failure := fmt.Sprint(recover()); !strings.Contains(failure, "copied while its node was running") {
			t.Fatalf("the failure is %q, expected a refusal of the copy", failure)
		}
	}()
	c.start(c.getNode(1))
	c.advance(timing.OtherLeaderTimeout + time.Second)
}
