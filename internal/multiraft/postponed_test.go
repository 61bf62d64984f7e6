package multiraft

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// receiveCommitted gives a follower of node 1 a committed entry, and flushes it as a shard worker does.
func (n *testNode) receiveCommitted(kind raftpb.EntryType, data []byte) {
	r := n.replica
	n.Receive(1, &wire.Raft{
		Type: uint32(raftpb.MsgApp), From: r.status.Lead, To: r.id, Term: r.Term(), LogTerm: r.last.Term, Index: r.last.Index, Commit: r.last.Index + 1,
		Entries: []*wire.RaftEntry{{Term: r.Term(), Type: uint32(kind), Data: data}},
	})
	n.FlushDue()
	n.log.Sync()
	n.env.Flush(postponingNode{n})
}

type postponingNode struct{ *testNode }

func (n postponingNode) Flush() { n.FlushDue() }

func TestFollowerAppliesPostponedEntries(t *testing.T) {
	addLearner, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(4))})
	if err != nil {
		t.Fatal(err)
	}
	for name, trigger := range map[string]func(n *testNode){
		"within the interval": func(n *testNode) {
			for range applyIntervalTicks {
				n.Tick()
			}
		},
		"at the size limit": func(n *testNode) {
			n.receiveCommitted(raftpb.EntryNormal, []byte(strings.Repeat("x", maxPostponedBytes)))
		},
		"with a membership change": func(n *testNode) { n.receiveCommitted(raftpb.EntryConfChange, addLearner) },
		"in a full flush":          func(n *testNode) { n.Flush() },
	} {
		t.Run(name, func(t *testing.T) {
			follower := startGroup(t).nodes[2]
			follower.receiveCommitted(raftpb.EntryNormal, []byte("first"))
			if len(follower.applied) > 0 {
				t.Fatalf("%q was applied at once", follower.applied)
			}
			trigger(follower)
			follower.FlushDue()
			if count := follower.replica.UnappliedCount(); count > 0 || follower.applied[0] != "first" {
				t.Errorf("%d entries are unapplied, and the applied ones are %.10q", count, follower.applied)
			}
		})
	}
}
