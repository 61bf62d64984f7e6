package multiraft

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// Node 1 has the replica that an earlier evacuation has left. The shard moves from node 2 to node 3.
func TestObsoleteSoleVoterAdmitsNoReplica(t *testing.T) {
	for _, isEvacuating := range []bool{false, true} {
		g := startGroup(t)
		g.nodes[2].isIsolated, g.nodes[3].isIsolated = true, true
		log := memlog.New()
		log.Append(Bootstrap(testShard, 1, []kv.NodeID{1}), nil)
		log.Sync()
		g.startNode(1, log)
		g.nodes[1].site.Nodes = []kv.NodeID{1}
		g.advance(settleTime)

		obsolete := g.nodes[1].replica
		obsolete.SetPlacement([]uint32{3})
		obsolete.SetFormation(nil, []uint32{2, 3}, isEvacuating)
		g.nodes[1].Receive(3, &wire.JoinRequest{Shard: uint32(testShard), From: kv.NewReplicaID(3, 7)})
		g.advance(settleTime)
		if learners := obsolete.applied.Learners; (len(learners) == 0) != isEvacuating {
			t.Fatalf("isEvacuating is %t, and the learners are %v", isEvacuating, learners)
		}
	}
}
