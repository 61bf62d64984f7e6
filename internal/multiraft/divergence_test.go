package multiraft

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// newMessage returns a message of kind that continues the log of node to.
func (g *testGroup) newMessage(kind raftpb.MessageType, from, to kv.NodeID, term uint64) *wire.Raft {
	recipient := g.nodes[to].replica
	return &wire.Raft{
		Type: uint32(kind), From: g.nodes[from].replica.ID(), To: recipient.ID(),
		Term: term, LogTerm: recipient.last.Term, Index: recipient.last.Index,
	}
}

func TestDeposedLeaderGetsNoAcknowledgmentOfAnOverwrittenEntry(t *testing.T) {
	g := startGroup(t)
	follower := g.nodes[3]
	oldTerm := follower.replica.Term()
	for index, leader := range []kv.NodeID{1, 2} {
		request := g.newMessage(raftpb.MsgApp, leader, 3, oldTerm+uint64(index))
		request.Entries = []*wire.RaftEntry{{Term: request.Term}}
		follower.Receive(leader, request)
	}
	follower.syncLog()
	responses := actortest.Take[*wire.Raft](follower.env)
	if len(responses) != 1 || responses[0].To != 2 {
		t.Fatalf("the follower sent %v, expected only an acknowledgment to node 2", responses)
	}
}

func TestRebuildOrderOfDeposedLeaderIsIgnored(t *testing.T) {
	follower := startGroup(t).nodes[3]
	follower.Receive(1, &wire.Removal{To: follower.replica.ID(), Term: follower.replica.Term() - 1, Diverged: true})
	if follower.replica.IsRemoved() {
		t.Fatal("IsRemoved() = true after an order of an earlier term")
	}
}

func TestSoleVoterDoesNotAdoptTheTermOfItsLearner(t *testing.T) {
	g := startGroup(t)
	leader := g.nodes[1].replica
	leader.applied.Voters, leader.applied.Learners = []uint64{leader.ID()}, []uint64{g.nodes[2].replica.ID()}
	response := g.newMessage(raftpb.MsgAppResp, 2, 1, leader.Term()+1)
	g.nodes[1].Receive(2, response)
	if leader.Term() <= response.Term {
		t.Fatalf("the term is %d after a response of term %d, expected a higher one", leader.Term(), response.Term)
	}
}
