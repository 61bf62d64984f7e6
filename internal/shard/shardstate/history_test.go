package shardstate_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

func newCommitAt(timestamp kv.Timestamp) kv.Commit {
	return kv.Commit{
		Timestamp: timestamp, ID: kv.NewTxnID(1, 0, uint64(timestamp)),
		Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Put, Key: []byte("key")}),
	}
}

// openRestoredPrimary returns a standby that was a primary, was restored at timestamp 10 and has inherited the commits 11 and 12.
func openRestoredPrimary(t *testing.T) *shardstate.State {
	state := openPrimary(t)
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddIncarnation(&wire.Incarnation{Id: 1}, nil)
		b.AddCommit(newCommitAt(5))
		b.AddClose(10, 0, 0)
		b.AddCommit(newCommitAt(11))
		b.AddPrepare(newCommitAt(12), &locks.Claim{})
		b.AddPrepare(newCommitAt(13), &locks.Claim{})
		b.AddIncarnation(&wire.Incarnation{Id: 2, Site: "east"}, nil)
		b.AddDecision(newCommitAt(12).ID, 12)
		b.AddDecision(newCommitAt(13).ID, 0)
		b.AddCommit(newCommitAt(14))
		b.AddClose(20, 0, 0)
		b.AddMode(&wire.Mode{Version: 2, Role: wire.Role_ROLE_STANDBY, Timeline: 2, ForkTimestamp: 20})
	})
	return state
}

func TestIncarnationInheritsUnresolvedCommitsButNoAbort(t *testing.T) {
	expected := []uint64{incarnation.HashCommit(newCommitAt(11)), incarnation.HashCommit(newCommitAt(12))}
	slices.Sort(expected)
	if actual := openRestoredPrimary(t).GetHistory().Incarnations[1]; actual.Start != 10 || !slices.Equal(actual.InheritedCommits, expected) {
		t.Errorf("the incarnation is {%v}, expected the start 10 and the inherited commits %v", actual, expected)
	}
}

func TestRollbackExportsOnlyCommitsThatThePrimaryMayLack(t *testing.T) {
	for expected, primary := range map[string]*wire.Incarnation{
		"14:false ":                         {Id: 1},
		"5:true 11:true 12:false 14:false ": {Id: 9, Start: 11},
	} {
		state := openRestoredPrimary(t)
		primaryHistory := &wire.History{Incarnations: []*wire.Incarnation{primary}, End: 30}
		apply(t, state, func(b *shardstate.EntryBuilder) {
			b.AddRollback(incarnation.PlanRollback("east", state.GetHistory(), primaryHistory))
		})
		actual := ""
		for _, lost := range state.LostBatches() {
			commits, err := lost.Batch.DecodeCommits()
			if err != nil || !lost.Diverged {
				t.Fatalf("the lost batch is {%v}, with the error %v", lost, err)
			}
			for _, commit := range commits {
				actual += fmt.Sprintf("%d:%t ", commit.Timestamp, lost.OutcomeUnknown)
			}
		}
		if actual != expected || incarnation.Compare(state.GetHistory(), primaryHistory) != incarnation.Prefix {
			t.Errorf("the lost commits and whether they are unknown are %q, expected %q; the history is {%v}", actual, expected, state.GetHistory())
		}
	}
}

func TestRollbackOmitsCommitsOfACheckpointWithoutItsLog(t *testing.T) {
	engine := membase.NewEngine()
	source, standby := openState(t, engine), openState(t, membase.NewEngine())
	for _, state := range []*shardstate.State{source, standby} {
		apply(t, state, func(b *shardstate.EntryBuilder) {
			addPrimaryMode(b)
			b.AddIncarnation(&wire.Incarnation{Id: 1}, nil)
			b.AddClose(10, 0, 0)
			b.AddPrepare(newCommitAt(11), &locks.Claim{})
		})
		state.AddMark(&wire.LogPosition{Index: 1})
		apply(t, state, func(b *shardstate.EntryBuilder) {
			b.AddDecision(newCommitAt(11).ID, 11)
			b.AddCommit(newCommitAt(12))
			b.AddCommit(newCommitAt(13))
			b.AddClose(20, 0, 0)
		})
	}
	checkpoint, _ := source.BeginCheckpoint(12, shardstate.Retention{After: kv.MaxTimestamp})
	if err := checkpoint.Run(); err != nil {
		t.Fatal(err)
	}

	// The base has the commits 11 and 12. The second history lacks their records, and aborts 11.
	restored := openState(t, engine)
	apply(t, restored, func(b *shardstate.EntryBuilder) {
		b.AddIncarnation(&wire.Incarnation{Id: 2, Site: "east", CheckpointTimestamp: uint64(restored.CheckpointTimestamp())}, nil)
		b.AddDecision(newCommitAt(11).ID, 0)
		b.AddClose(30, 0, 0)
	})
	apply(t, standby, func(b *shardstate.EntryBuilder) {
		b.AddMode(&wire.Mode{Version: 2, Role: wire.Role_ROLE_STANDBY, Timeline: 2, ForkTimestamp: 20})
		b.AddRollback(incarnation.PlanRollback("west", standby.GetHistory(), restored.GetHistory()))
	})
	requireExported(t, standby, 13)
}

func requireExported(t *testing.T, standby *shardstate.State, expected ...kv.Timestamp) {
	t.Helper()
	requireLostTimestamps(t, standby.LostBatches(), expected...)
}

func requireLostTimestamps(t *testing.T, batches []*wire.LostBatch, expected ...kv.Timestamp) {
	t.Helper()
	var exported []kv.Timestamp
	for _, lost := range batches {
		commits, err := lost.Batch.DecodeCommits()
		if err != nil {
			t.Fatal(err)
		}
		for _, commit := range commits {
			exported = append(exported, commit.Timestamp)
		}
	}
	if !slices.Equal(exported, expected) {
		t.Errorf("the exported commits are %d, expected %d", exported, expected)
	}
}

func TestRollbackOmitsAPrepareThatBothHistoriesCommitted(t *testing.T) {
	// The restored disk has a decision and a close record that the original history's next leader has dropped.
	restored := openPrimary(t)
	apply(t, restored, func(b *shardstate.EntryBuilder) {
		b.AddIncarnation(&wire.Incarnation{Id: 1}, nil)
		b.AddPrepare(newCommitAt(11), &locks.Claim{})
		b.AddDecision(newCommitAt(11).ID, 15)
		b.AddCommit(newCommitAt(16))
		b.AddClose(20, 0, 0)
		b.AddMode(&wire.Mode{Version: 2, Role: wire.Role_ROLE_STANDBY, Timeline: 2, ForkTimestamp: 20})
	})
	hash := incarnation.HashCommit(newCommitAt(11))
	original := incarnation.Chain{{Id: 1}, {Id: 2, Site: "east", Start: 10, InheritedUpTo: 11, InheritedCommits: []uint64{hash}}}
	shipped := incarnation.Chain{}.Extend(0, original.Describe(0, 12)).Extend(12, original.Describe(12, 30, hash))
	apply(t, restored, func(b *shardstate.EntryBuilder) {
		b.AddRollback(incarnation.PlanRollback("east", restored.GetHistory(), &wire.History{Incarnations: shipped, End: 30}))
	})
	requireExported(t, restored, 16)
}

// openCheckpointedPrimary returns a primary that was restored at timestamp 10, and its checkpointed commits 11 and 13, which it has inherited.
func openCheckpointedPrimary(t *testing.T) (*shardstate.State, []*wire.ChangeBatch) {
	state, store := openStateAndStore(t, membase.NewEngine())
	apply(t, state, addPrimaryMode)
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddIncarnation(&wire.Incarnation{Id: 1}, nil)
		b.AddClose(10, 0, 0)
		b.AddCommit(newCommitAt(11))
		b.AddCommit(newCommitAt(13))
		b.AddIncarnation(&wire.Incarnation{Id: 2, Site: "east"}, nil)
		b.AddClose(20, 0, 0)
	})
	archived := state.PackDelta(10)
	state.AddMark(&wire.LogPosition{Index: 1})
	checkpoint, _ := state.BeginCheckpoint(20, shardstate.Retention{After: kv.MaxTimestamp})
	if err := checkpoint.Run(); err != nil {
		t.Fatal(err)
	}
	store.FinishCheckpoint(checkpoint)
	return state, archived
}

func TestRollbackKeepsExportOfInheritedCommitAboveFork(t *testing.T) {
	state, archived := openCheckpointedPrimary(t)
	// Both histories had the commits 11 and 13, but the promotion has kept only 11.
	primary := &wire.History{Incarnations: []*wire.Incarnation{{Id: 1}, {Id: 3, Site: "west", Start: 12}}, End: 30}
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddMode(&wire.Mode{Version: 2, Role: wire.Role_ROLE_STANDBY, Timeline: 2, ForkTimestamp: 12})
	})
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddRollback(incarnation.PlanRollback("east", state.GetHistory(), primary))
	})
	selected, err := state.GetStaleness().Fork.SelectLostBatches(archived, 1, &wire.Scratch{})
	if err != nil {
		t.Fatal(err)
	}
	requireLostTimestamps(t, selected, 13)
}

func TestRollbackMarksCheckpointedBatchesOfEarlierFork(t *testing.T) {
	engine := membase.NewEngine()
	state := openState(t, engine)
	runCheckpoint := func(index uint64) {
		state.AddMark(&wire.LogPosition{Index: index})
		checkpoint, _ := state.BeginCheckpoint(state.ResolvedTimestamp(), shardstate.Retention{After: kv.MaxTimestamp})
		if err := checkpoint.Run(); err != nil {
			t.Fatal(err)
		}
		state = openState(t, engine)
	}
	apply(t, state, func(b *shardstate.EntryBuilder) {
		addPrimaryMode(b)
		b.AddIncarnation(&wire.Incarnation{Id: 1}, nil)
		b.AddClose(10, 0, 0)
		b.AddIncarnation(&wire.Incarnation{Id: 2, Site: "east"}, nil)
		b.AddCommit(newCommitAt(25))
		b.AddClose(30, 0, 0)
		b.AddMode(&wire.Mode{Version: 2, Role: wire.Role_ROLE_STANDBY, Timeline: 2, ForkTimestamp: 20})
		b.AddMode(&wire.Mode{Version: 3, Role: wire.Role_ROLE_STANDBY, Timeline: 3, ForkTimestamp: 10})
	})
	runCheckpoint(1)
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddChangeBatch(&wire.ChangeBatch{Timeline: 3, After: 10, UpTo: 12})
		b.AddRollback(&wire.Rollback{CommonTimestamp: 10, MarksLostBatches: true})
	})
	runCheckpoint(2)
	if lost := state.LostBatches(); len(lost) != 1 || lost[0].ForkTimestamp != 20 || lost[0].GetCommonTimestamp() != 10 {
		t.Fatalf("the lost batches are %v, expected one with the fork 20 and the common timestamp 10", lost)
	}
}
