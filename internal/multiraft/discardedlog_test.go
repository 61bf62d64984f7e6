package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// discardLogOfThirdNode returns a group whose other nodes have committed an entry beyond the log that node 3 has discarded.
func discardLogOfThirdNode(t *testing.T, recordsDiscards bool) *testGroup {
	g := startGroup(t)
	g.propose(1, "first")
	g.isolate(3)
	g.propose(1, "second")
	leader, lagging := g.nodes[1].replica, g.nodes[3]
	lagging.site.recordsDiscards = recordsDiscards
	lagging.Receive(1, &wire.LogTruncated{From: leader.id, To: lagging.replica.id, Term: leader.Term(), FirstIndex: leader.LastIndex() + 1, Applied: leader.AppliedPosition()})
	require.True(t, lagging.replica.Snapshot.MayDiscardLog())
	lagging.replica.DiscardLog()
	lagging.log.Sync()
	lagging.log.Compact()
	return g
}

func (n *testNode) requireUnusableLog(t *testing.T) {
	log := n.log.Crash()
	_, err := NewHost(actortest.NewEnv(1), log, 3).OpenReplica(testShard, nil, n)
	require.ErrorAs(t, err, &UnusableLogError{})
}

func TestVoterRestartsAtItsSnapshotAfterDiscardingItsLog(t *testing.T) {
	g := discardLogOfThirdNode(t, true)
	id := g.nodes[3].replica.id
	g.startNode(3, g.nodes[3].log.Crash())
	g.heal()
	g.advance(2 * settleTime)
	require.Equal(t, id, g.nodes[3].replica.id)
	require.False(t, HasSuspectReplica(g.nodes[3].log))
	g.requireApplied(nodeIDs, "first", "second")
}

func TestDiscardedEntriesStillDecideVotes(t *testing.T) {
	g := discardLogOfThirdNode(t, true)
	end := g.nodes[3].replica.last
	g.startNode(3, g.nodes[3].log.Crash())
	voter := g.nodes[3]
	// The only report is that of a voter with a bootstrapped log, so the startup check refuses no candidate.
	voter.SetLiveness(&wire.Liveness{Dead: []uint32{1}})
	voter.env.Advance(voter, settleTime/10)
	query := actortest.Take[*wire.LogQuery](voter.env)[0].Message
	candidate := g.nodes[2].replica.id
	voter.Receive(2, &wire.LogReport{From: candidate, Nonce: query.Nonce, Term: recovery.InitialTerm, LastTerm: recovery.InitialTerm, LastIndex: 1})
	require.True(t, voter.replica.MayAnswer())
	for _, lastIndex := range []uint64{end.Index - 1, end.Index} {
		voter.Receive(2, &wire.Raft{Type: uint32(raftpb.MsgVote), From: candidate, To: voter.replica.id, Term: voter.replica.Term() + 1, LogTerm: end.Term, Index: lastIndex})
		voter.syncLog()
		require.Equal(t, lastIndex == end.Index, voter.replica.loggedState.Vote == candidate, "last index %d", lastIndex)
	}
}

func TestLogWithEntriesAfterItsDiscardIsUnusable(t *testing.T) {
	g := discardLogOfThirdNode(t, true)
	g.heal()
	g.advance(settleTime)
	g.requireApplied(nodeIDs, "first", "second")
	g.nodes[3].requireUnusableLog(t)
}

func TestDiscardBeforeFinalizationLeavesUnusableLog(t *testing.T) {
	discardLogOfThirdNode(t, false).nodes[3].requireUnusableLog(t)
}
