package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// restartWithLogGap starts n with a base that its log does not continue, and returns the failure of its worker within failureTimeout.
func (c *testCluster) restartWithLogGap(n *testNode, failureTimeout time.Duration) (failure string) {
	c.writeRows(0, 1000)
	c.advance(time.Minute)
	oldEngine := n.engine.Clone()
	c.writeRows(0, 1000)
	c.advance(time.Minute)
	n.log.Compact()
	c.crash(n)
	n.engine = oldEngine
	defer func() {
		if cause := recover(); cause != nil {
			failure = fmt.Sprint(cause)
		}
	}()
	c.start(n)
	c.advance(failureTimeout)
	return ""
}

func TestUnusableLogIsRebuiltFromOtherVoters(t *testing.T) {
	c := newCluster(t, 1)
	before, _ := c.getNode(1).log.GetGroup(0)
	if failure := c.restartWithLogGap(c.getNode(1), 0); failure != "" {
		t.Fatal(failure)
	}
	c.advance(5 * time.Second)
	if after, _ := c.getNode(1).log.GetGroup(0); after.ReplicaID == before.ReplicaID {
		t.Fatal("the replica has kept its ID and its log")
	}
	c.requireEqualReplicas(1000, 1, 2, 3)
}

func TestUnusableLogOfSoleVoterIsKeptWhileItsGroupGrows(t *testing.T) {
	c := newCluster(t, 1)
	c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{1} })
	c.waitForVoters(c.primary, 1)
	for _, id := range []kv.NodeID{2, 3} {
		c.wipe(c.getNode(id))
	}
	c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{1, 2, 3} })
	if failure := c.restartWithLogGap(c.getNode(1), timing.OtherLeaderTimeout+time.Second); !strings.Contains(failure, "no other replica") {
		t.Fatalf("the failure is %q, expected a refusal to drop the only copy", failure)
	}
}
