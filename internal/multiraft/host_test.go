package multiraft

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

func TestCommitNeedsDurableMajority(t *testing.T) {
	g := startGroup(t)
	g.nodes[2].isLogStalled, g.nodes[3].isLogStalled = true, true
	g.propose(1, "a")
	g.requireApplied(nodeIDs)

	g.nodes[2].isLogStalled = false
	g.advance(settleTime)
	g.requireApplied([]kv.NodeID{1, 2}, "a")
}

func TestOnlyLocallyDurableEntriesAreApplied(t *testing.T) {
	g := startGroup(t)
	g.nodes[1].isLogStalled = true
	g.propose(1, "a")
	g.requireApplied([]kv.NodeID{2, 3}, "a")
	g.requireApplied([]kv.NodeID{1})

	g.heal()
	g.advance(settleTime)
	g.requireApplied(nodeIDs, "a")
}

func TestElectionNeedsDurableVote(t *testing.T) {
	g := startGroup(t)
	g.nodes[3].isLogStalled = true
	g.isolate(1)
	g.advance(settleTime)
	if g.nodes[2].replica.isRaftLeader() || g.nodes[3].replica.isRaftLeader() {
		t.Fatal("a leader was elected while the vote of node 3 was not durable")
	}
}

func TestSuccessorFollowsPlacement(t *testing.T) {
	for _, placement := range [][]uint32{{1, 2, 3}, {1, 3, 2}} {
		g := startGroup(t)
		for _, n := range g.nodes {
			n.replica.SetPlacement(placement)
		}
		g.isolate(1)
		g.advance(settleTime)
		g.requireLeaders(1, kv.NodeID(placement[1]))

		g.heal()
		g.advance(timing.RebalanceDelay + settleTime)
		g.requireLeaders(1)
	}
}

func TestDeposedLeaderNeitherConfirmsNorCommits(t *testing.T) {
	g := startGroup(t)
	leader := g.nodes[1].replica
	round := leader.ConfirmLeadership()
	g.advance(settleTime)
	if leader.ConfirmedRound() != round {
		t.Fatalf("ConfirmedRound() = %d with all nodes connected, expected %d", leader.ConfirmedRound(), round)
	}

	g.isolate(1)
	g.propose(1, "overwritten")
	g.propose(2, "a")
	leader.ConfirmLeadership()
	g.heal()
	g.advance(settleTime)
	if leader.ConfirmedRound() != round {
		t.Fatalf("ConfirmedRound() = %d after another election, expected it to stay at %d", leader.ConfirmedRound(), round)
	}
	g.requireApplied(nodeIDs, "a")
}

// Plain Raft would let the nodes 2 and 3 elect a leader that lacks the committed entry.
func TestRestoredDiskDoesNotVoteUntilAllVotersAnswer(t *testing.T) {
	g := startGroup(t)
	oldDisk := g.nodes[2].log.Clone()
	g.isolate(3)
	g.propose(1, "a")
	g.requireApplied([]kv.NodeID{1, 2}, "a")

	oldDisk.Append(MarkRestored(oldDisk), nil)
	oldDisk.Sync()
	g.startNode(2, oldDisk)
	g.heal()
	g.isolate(1)
	g.advance(10 * settleTime)
	g.requireLeaders(1)

	g.heal()
	g.advance(5 * settleTime)
	g.requireApplied(nodeIDs, "a")
}

// A node that is leaving its site creates no new replica, so nothing else replaces its report.
func TestReportOfLostReplicaDoesNotPreventElection(t *testing.T) {
	g := startGroup(t)
	leader := g.nodes[1]
	leader.isIsolated = true
	g.propose(1, "lost")
	g.startNode(2, g.nodes[2].log)
	g.nodes[2].Tick()
	report := leader.replica.recovery.BuildLogReport(new(leader.replica.getView()), nil)
	report.Nonce = actortest.Take[*wire.LogQuery](g.nodes[2].env)[0].Message.Nonce
	g.nodes[2].Receive(1, report)

	leader.CloseReplica(leader.replica)
	leader.Host, leader.isIsolated = NewHost(leader.env, memlog.New(), 1), false
	g.advance(5 * settleTime)
	if !g.nodes[2].replica.IsLeading() && !g.nodes[3].replica.IsLeading() {
		t.Fatal("the nodes 2 and 3 elected no leader after node 1 had lost its log")
	}
}

func TestVoteInAKnownTermIsDurableBeforeItIsSent(t *testing.T) {
	g := startGroup(t)
	voter := g.nodes[3]
	term := voter.replica.Term() + 1
	// A candidate with a shorter log raises the term and gets no vote.
	rejected := g.newMessage(raftpb.MsgVote, 1, 3, term)
	rejected.Index--
	voter.Receive(1, rejected)
	voter.syncLog()
	actortest.Take[*wire.Raft](voter.env)

	voter.env.Deliver(voter, 2, g.newMessage(raftpb.MsgVote, 2, 3, term))
	if sent := actortest.Take[*wire.Raft](voter.env); len(sent) > 0 {
		t.Fatalf("the voter sent %v before its log was synced", sent)
	}
	voter.syncLog()
	state, _ := voter.log.GetGroup(testShard)
	sent := actortest.Take[*wire.Raft](voter.env)
	if len(sent) != 1 || sent[0].Message.Reject || state.HardState.Vote != g.nodes[2].replica.ID() {
		t.Fatalf("the voter sent %v and logged %+v, expected a vote for node 2 in both", sent, state.HardState)
	}
}

// Raft would take the entries of the term's two leaders for the same ones when node 1 returns.
func TestMajorityThatWasRolledBackUnnoticedRepeatsNoTerm(t *testing.T) {
	g := startGroup(t)
	oldDisks := map[kv.NodeID]*memlog.Log{2: g.nodes[2].log.Clone(), 3: g.nodes[3].log.Clone()}
	g.nodes[2].Receive(1, g.newMessage(raftpb.MsgTimeoutNow, 1, 2, g.nodes[1].replica.Term()))
	g.advance(settleTime)
	g.propose(2, "forgotten")
	forgottenTerm := g.nodes[1].replica.Term()

	g.startNode(2, oldDisks[2])
	g.startNode(3, oldDisks[3])
	g.isolate(1)
	g.advance(settleTime)
	if lastTerm := g.nodes[2].replica.last.Term; lastTerm <= forgottenTerm {
		t.Fatalf("the last entry has term %d, expected one above %d", lastTerm, forgottenTerm)
	}
}

// As a leader, node 1 would have both others rebuilt, which ends the group and loses their commits.
func TestReplicaFromBeforeARollbackYieldsDespiteItsHigherTerm(t *testing.T) {
	for _, restarted := range [][]kv.NodeID{{1}, {1, 2, 3}} {
		g := startGroup(t)
		oldDisks := map[kv.NodeID]*memlog.Log{2: g.nodes[2].log.Clone(), 3: g.nodes[3].log.Clone()}
		for _, id := range []kv.NodeID{1, 2, 3} {
			g.nodes[id].replica.applyEffects(recovery.Effects{Term: 1 << 20})
		}
		g.advance(settleTime)
		g.propose(1, "forgotten")

		g.startNode(2, oldDisks[2])
		g.startNode(3, oldDisks[3])
		g.isolate(1)
		g.advance(settleTime)
		g.propose(g.nodes[2].replica.Leader(), "acknowledged")

		g.heal()
		for _, id := range restarted {
			g.startNode(id, g.nodes[id].log)
		}
		g.advance(5 * settleTime)
		for id, n := range g.nodes {
			if n.replica.IsRemoved() != (id == 1) {
				t.Errorf("after a restart of %v, IsRemoved is %t on node %d", restarted, n.replica.IsRemoved(), id)
			}
		}
	}
}
