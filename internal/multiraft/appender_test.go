package multiraft

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// newAppend returns the leader's message with the entry that follows the last one that the replica's library has.
func (n *testNode) newAppend(data string) *wire.Raft {
	r := n.replica
	return &wire.Raft{
		Type: uint32(raftpb.MsgApp), From: r.status.Lead, To: r.id, Term: r.Term(), LogTerm: r.last.Term, Index: r.last.Index, Commit: r.last.Index + 1,
		Entries: []*wire.RaftEntry{{Term: r.Term(), Data: []byte(data)}},
	}
}

// requestVote makes node 3, whose log ends before the entries of request, ask node 2 for its vote. It returns whether that was granted.
func (g *testGroup) requestVote(request *wire.Raft) bool {
	voter := g.nodes[2]
	voter.Receive(3, &wire.Raft{
		Type: uint32(raftpb.MsgVote), From: g.nodes[3].replica.id, To: request.To, Term: request.Term + 1, LogTerm: request.LogTerm, Index: request.Index,
	})
	voter.syncLog()
	for _, sent := range actortest.Take[*wire.Raft](voter.env) {
		if raftpb.MessageType(sent.Message.Type) == raftpb.MsgVoteResp {
			return !sent.Message.Reject
		}
	}
	g.Fatal("the vote request got no response")
	return false
}

func TestAppenderAcknowledgesDurableEntriesWithoutTheLoop(t *testing.T) {
	follower := startGroup(t).nodes[2]
	actortest.Take[wire.Message](follower.env)
	request := follower.newAppend("first")
	if !follower.appendDirectly(1, request) {
		t.Fatal("the appender left the next entry to the loop")
	}
	if sent := actortest.Take[*wire.Raft](follower.env); len(sent) > 0 || follower.replica.HasAcceptedEntry(request.Term, request.Index+1) {
		t.Fatalf("the entry was accepted before the sync, with the messages %v", sent)
	}
	follower.log.Sync()
	if sent := actortest.Take[*wire.Raft](follower.env); len(sent) != 1 || sent[0].Message.Index != request.Index+1 || sent[0].To != 1 {
		t.Fatalf("the follower sent %v, expected one acknowledgment of index %d", sent, request.Index+1)
	}
	position := follower.log.GetStats().Position
	follower.syncLog()
	if !slices.Equal(follower.applied, []string{"first"}) || follower.log.GetStats().Position != position {
		t.Errorf("the follower applied %q after %d further writes", follower.applied, follower.log.GetStats().Position-position)
	}
}

func TestAppenderLeavesDecisionsToRaft(t *testing.T) {
	for name, modify := range map[string]func(request *wire.Raft){
		"a gap":                 func(request *wire.Raft) { request.Index++ },
		"a duplicate":           func(request *wire.Raft) { request.Index-- },
		"a higher term":         func(request *wire.Raft) { request.Term++ },
		"another previous term": func(request *wire.Raft) { request.LogTerm-- },
		"another sender":        func(request *wire.Raft) { request.From++ },
		"another recipient":     func(request *wire.Raft) { request.To++ },
		"a membership change":   func(request *wire.Raft) { request.Entries[0].Type = uint32(raftpb.EntryConfChange) },
		"too many bytes":        func(request *wire.Raft) { request.Entries[0].Data = make([]byte, maxTailBytes+1) },
		"too many entries":      func(request *wire.Raft) { request.Entries = slices.Repeat(request.Entries, maxTailEntryCount+1) },
	} {
		follower := startGroup(t).nodes[2]
		request := follower.newAppend("first")
		if modify(request); follower.appendDirectly(1, request) {
			t.Errorf("the appender handled %s", name)
		}
	}
}

func TestVoteCountsDelegatedEntries(t *testing.T) {
	for _, isDurable := range []bool{false, true} {
		g := startGroup(t)
		follower := g.nodes[2]
		request := follower.newAppend("first")
		if follower.appendDirectly(1, request); isDurable {
			follower.log.Sync()
		}
		if g.requestVote(request) {
			t.Errorf("a candidate without the acknowledged entry got the vote; isDurable is %v", isDurable)
		}
	}
}

func TestVoteEndsDelegation(t *testing.T) {
	g := startGroup(t)
	request := g.nodes[2].newAppend("first")
	if !g.requestVote(request) {
		t.Fatal("a current candidate got no vote")
	}
	if g.nodes[2].appendDirectly(1, request) {
		t.Error("the appender accepted an entry of the previous term after the vote")
	}
}
