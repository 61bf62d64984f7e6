package multiraft

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

var testVoters = []uint64{kv.NewReplicaID(1, initialGeneration), kv.NewReplicaID(2, initialGeneration), kv.NewReplicaID(3, initialGeneration)}

// newLeadingState returns the state of the first of testVoters, which leads in term 5 without a consensus.Node.
func newLeadingState() (*replicaState, *actortest.Env) {
	env := actortest.NewEnv(1)
	state := &replicaState{
		env: env, id: testVoters[0], log: &logCache{}, site: &siteView{Site: recovery.Site{Self: 1, Liveness: &wire.Liveness{}}},
		applied: &wire.LogPosition{Index: 10, Term: 5, Voters: testVoters}, leadingTerm: 5, isLeading: true,
	}
	state.status.Term, state.status.RaftState = state.leadingTerm, raft.StateLeader
	state.members = memberSet{self: state.id, site: state.site, applied: state.applied}
	state.members.startTerm()
	return state, env
}

func TestConfirmerCountsOnlyAnswersOfItsTerm(t *testing.T) {
	state, env := newLeadingState()
	c := confirmer{replicaState: state}
	c.rounds.abandon()
	round := c.rounds.requestRound()
	if c.maybeStartConfirmation(); len(env.Sent) != 2 {
		t.Fatalf("sent %v, expected a query to each follower", env.Sent)
	}
	for _, term := range []uint64{4, 5} {
		c.receiveTermConfirmation(&wire.TermConfirmation{From: testVoters[1], Term: term, Round: round})
		if isConfirmed := c.rounds.confirmed == round; isConfirmed != (term == state.leadingTerm) {
			t.Fatalf("isConfirmed is %t after an answer of term %d", isConfirmed, term)
		}
	}
}

func TestSupervisorIgnoresResponsesBelowRecheckIndex(t *testing.T) {
	state, _ := newLeadingState()
	s := Supervisor{replicaState: state}
	s.RecheckFollowers()
	for index, expected := range map[uint64]bool{9: false, 10: true} {
		s.recordHeartbeatResponse(&wire.Raft{From: testVoters[1], Index: index})
		if state.members.followers.recordHeartbeat(0, testVoters[1:]); state.members.isSynchronized(testVoters[1]) != expected {
			t.Fatalf("isSynchronized is %t at the applied index %d", !expected, index)
		}
	}
}

func TestOutboxDropsHeartbeatOnlyWithoutLiveQuorum(t *testing.T) {
	for expectedCount, dead := range [][]uint32{{2, 3}, {2}} {
		state, env := newLeadingState()
		state.site.Liveness.Dead = dead
		o := outbox{replicaState: state}
		if o.sendRaft(&wire.Raft{Type: uint32(raftpb.MsgHeartbeat), To: testVoters[1]}); len(env.Sent) != expectedCount {
			t.Fatalf("sent %d heartbeats with the dead nodes %v, expected %d", len(env.Sent), dead, expectedCount)
		}
	}
}

func TestSnapshotNeedExpires(t *testing.T) {
	env := actortest.NewEnv(1)
	need := SnapshotNeed{env: env, truncation: truncationNotice{node: 2, expiry: env.Clock + time.Second}}
	if source, isNeeded := need.GetSource(); source != 2 || !isNeeded || !need.IsNeededAsVoter() {
		t.Fatalf("the source is %d and isNeeded is %t, expected a voter's need for node 2", source, isNeeded)
	}
	if env.Clock += time.Second; need.IsNeededAsVoter() {
		t.Fatal("the need has outlasted its notice")
	}
}
