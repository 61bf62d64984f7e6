package multiraft

import (
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const coordinatorNode kv.NodeID = 3

// proposeVote returns what the leader sends to coordinatorNode for an entry with a vote: the entry before its own sync, and the request after it.
func (g *testGroup) proposeVote() (entry *wire.Raft, request *wire.ForwardVotes) {
	leader := g.nodes[1]
	actortest.Take[wire.Message](leader.env)
	leader.replica.Propose([]byte("prepare"))
	leader.replica.Supervisor.ForwardVote(coordinatorNode, &wire.Vote{IdLow: 7})
	leader.env.Flush(leader)
	if early := actortest.Take[*wire.ForwardVotes](leader.env); len(early) > 0 {
		g.Fatalf("the leader sent %v before its sync", early)
	}
	for _, sent := range actortest.Take[*wire.Raft](leader.env) {
		if sent.To == coordinatorNode {
			entry = sent.Message
		}
	}
	leader.log.Sync()
	requests := actortest.Take[*wire.ForwardVotes](leader.env)
	if len(requests) != 1 || requests[0].To != coordinatorNode {
		g.Fatalf("the leader sent %v, expected one request to node %d", requests, coordinatorNode)
	}
	return entry, requests[0].Message
}

func TestVoteIsForwardedOnceAMajorityHasSynced(t *testing.T) {
	for _, isSyncedFirst := range []bool{false, true} {
		g := startGroup(t)
		follower := g.nodes[coordinatorNode]
		entry, request := g.proposeVote()
		if follower.appendDirectly(1, entry); isSyncedFirst {
			follower.log.Sync()
		}
		if follower.appendDirectly(1, request); !isSyncedFirst {
			if early := actortest.Take[*wire.Vote](follower.env); len(early) > 0 {
				t.Fatalf("the follower sent %v before its sync", early)
			}
			follower.log.Sync()
		}
		if votes := actortest.Take[*wire.Vote](follower.env); len(votes) != 1 || votes[0].To != coordinatorNode || votes[0].Message.IdLow != 7 {
			t.Errorf("the follower sent %v, expected the vote to node %d; isSyncedFirst is %v", votes, coordinatorNode, isSyncedFirst)
		}
	}
}

func TestVoteIsNotForwardedWithoutItsEntry(t *testing.T) {
	for name, modify := range map[string]func(request *wire.ForwardVotes){
		"a later entry":     func(request *wire.ForwardVotes) { request.Index++ },
		"an earlier term":   func(request *wire.ForwardVotes) { request.Term-- },
		"another leader":    func(request *wire.ForwardVotes) { request.From++ },
		"another recipient": func(request *wire.ForwardVotes) { request.To++ },
	} {
		g := startGroup(t)
		follower := g.nodes[coordinatorNode]
		entry, request := g.proposeVote()
		modify(request)
		follower.appendDirectly(1, entry)
		follower.appendDirectly(1, request)
		follower.syncLog()
		if votes := actortest.Take[*wire.Vote](follower.env); len(votes) > 0 {
			t.Errorf("the follower forwarded %v for %s", votes, name)
		}
	}
}

func TestForwarderCompletesAMajority(t *testing.T) {
	g := startGroup(t)
	members, second := g.nodes[1].replica.members, g.nodes[2].replica.id
	for _, test := range []struct {
		voters   []uint64
		expected uint64
	}{
		{[]uint64{members.self, second}, second},
		{append(slices.Clone(members.applied.Voters), 4), 0},
	} {
		members.applied = &wire.LogPosition{Voters: test.voters}
		if actual := members.selectForwarder(coordinatorNode); actual != test.expected {
			t.Errorf("the forwarder among the voters %v is %d, expected %d", test.voters, actual, test.expected)
		}
	}
}
