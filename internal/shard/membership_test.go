package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestReplacedStandbyReceivesNoCommits(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("before", "1"))
	c.advance(time.Second)
	members := c.primary.state.Members
	c.updateSite(c.primary, func(state *wire.SiteState) {
		state.Members = append(slices.Clone(members[:3]), &wire.Member{Id: 7, Site: "west"})
		state.Attachment, state.LimitState = &wire.Attachment{ReplacedNodes: []uint32{4, 5, 6}}, wire.LimitState_LIMIT_FIRST_COPY
	})
	c.advance(5 * time.Second)
	timestamp := uint64(c.commit(newPut("after", "1")))
	c.advance(time.Second)
	if received := c.getNode(4).report.ResolvedTimestamp; received >= timestamp {
		t.Errorf("the replaced standby has received up to %d, which includes the commit at %d", received, timestamp)
	}

	c.drops = func(from *testNode, message wire.Message) bool {
		switch message.(type) {
		case *wire.DiffResponse, *wire.Changes:
			t.Errorf("node %d has sent a %T to the replaced standby", from.id, message)
		}
		return false
	}
	leader := c.waitForLeader(c.primary)
	leader.worker.Receive(4, &wire.DiffRequest{Timeline: firstTimeline, TransferId: 1, Timestamp: timestamp})
	leader.worker.Receive(4, &wire.FetchChanges{FeedId: 1})
	c.advance(time.Second)
}

func TestRemovedNodesDeleteTheirStandbyReplicas(t *testing.T) {
	c := newCluster(t, 3)
	c.commit(newPut("key", "1"))
	c.advance(time.Second)
	c.crash(c.getNode(4))
	c.updateSite(c.standby, func(state *wire.SiteState) {
		state.Members, state.RemovedNodes, state.Shards = state.Members[:4], []uint32{5, 6}, []*wire.Placement{{Nodes: []uint32{4}}}
		state.Mode.Version, state.Mode.Role = state.Mode.Version+1, wire.Role_ROLE_PRIMARY
	})
	c.advance(5 * time.Second)
	for _, n := range c.standby.nodes[1:] {
		if _, exists := n.log.GetGroup(0); exists {
			t.Errorf("the removed node %d still has a replica", n.id)
		}
	}
}
