package shardstate_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

func buildEntry(build func(*shardstate.EntryBuilder)) []byte {
	var builder shardstate.EntryBuilder
	build(&builder)
	return builder.Finish(&wire.Scratch{})
}

func openState(t *testing.T, engine *membase.Engine) *shardstate.State {
	t.Helper()
	state, _ := openStateAndStore(t, engine)
	return state
}

func openStateAndStore(t *testing.T, engine *membase.Engine) (*shardstate.State, *storage.Store) {
	t.Helper()
	base, err := engine.OpenBase(0)
	if err != nil {
		t.Fatal(err)
	}
	store, metadata, err := storage.Open(base, storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	state, _, err := shardstate.Open(store, metadata, &wire.Scratch{})
	if err != nil {
		t.Fatal(err)
	}
	return state, store
}

func addPrimaryMode(b *shardstate.EntryBuilder) {
	b.AddMode(&wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: 1})
}

func openPrimary(t *testing.T) *shardstate.State {
	t.Helper()
	state := openState(t, membase.NewEngine())
	apply(t, state, addPrimaryMode)
	return state
}

func apply(t *testing.T, state *shardstate.State, build func(*shardstate.EntryBuilder)) {
	t.Helper()
	if err := state.Apply(buildEntry(build), nil); err != nil {
		t.Fatal(err)
	}
}

func TestFirstRecordOfEachIDWins(t *testing.T) {
	id, vote := kv.NewTxnID(5, 0, 1), kv.Epoch(5).Timestamp()+1
	abortRecord := func(b *shardstate.EntryBuilder) { b.AddDecision(id, 0) }
	commit := func(b *shardstate.EntryBuilder) { b.AddCommit(kv.Commit{Timestamp: vote, ID: id}) }
	prepare := func(b *shardstate.EntryBuilder) { b.AddPrepare(kv.Commit{Timestamp: vote + 1, ID: id}, &locks.Claim{}) }
	raiseGCThreshold := func(b *shardstate.EntryBuilder) { b.AddGCThreshold(id.Epoch().Timestamp()) }
	fence := func(b *shardstate.EntryBuilder) {
		b.AddMode(&wire.Mode{Version: 2, Role: wire.Role_ROLE_FENCED_PRIMARY, Timeline: 1})
	}
	for name, test := range map[string]struct {
		first, second func(*shardstate.EntryBuilder)
		expected      wire.TxnState
	}{
		"abort record before prepare": {abortRecord, prepare, wire.TxnState_TXN_STATE_ABORTED},
		"abort record before commit":  {abortRecord, commit, wire.TxnState_TXN_STATE_ABORTED},
		"commit before abort record":  {commit, abortRecord, wire.TxnState_TXN_STATE_COMMITTED},
		"commit before prepare":       {commit, prepare, wire.TxnState_TXN_STATE_COMMITTED},
		"GC threshold before prepare": {raiseGCThreshold, prepare, wire.TxnState_TXN_STATE_FORGOTTEN},
		"prepare before GC threshold": {prepare, raiseGCThreshold, wire.TxnState_TXN_STATE_PREPARED},
		"fence before commit":         {fence, commit, wire.TxnState_TXN_STATE_ABORTED},
	} {
		state := openPrimary(t)
		apply(t, state, test.first)
		apply(t, state, test.second)
		if status := state.GetStatus(id); status.State != test.expected {
			t.Errorf("%s: state is %v, expected %v", name, status.State, test.expected)
		}
	}
}

func TestOutcomesAboveGCThresholdAreKept(t *testing.T) {
	const count, gcThresholdEpoch = 20_000, 12_000
	state := openPrimary(t)
	// Each ID is older than its commit, and every tenth is far older.
	newID := func(epoch kv.Epoch) kv.TxnID {
		if epoch%10 == 0 {
			return kv.NewTxnID(epoch/2, 1, uint64(epoch))
		}
		return kv.NewTxnID(epoch-1, 0, uint64(epoch))
	}
	apply(t, state, func(b *shardstate.EntryBuilder) {
		for epoch := kv.Epoch(2); epoch < count; epoch++ {
			b.AddCommit(kv.Commit{Timestamp: epoch.Timestamp(), ID: newID(epoch)})
		}
		b.AddGCThreshold(kv.Epoch(gcThresholdEpoch).Timestamp())
	})
	for epoch := kv.Epoch(gcThresholdEpoch); epoch < count; epoch++ {
		if status := state.GetStatus(newID(epoch)); status.Timestamp != epoch.Timestamp() {
			t.Fatalf("the commit in epoch %d has status %v", epoch, status)
		}
	}
	if status := state.GetStatus(newID(3)); status.State != wire.TxnState_TXN_STATE_FORGOTTEN {
		t.Errorf("an outcome far below the GC threshold has status %v", status)
	}
}

func TestCheckpointPastForkIsValidOnlyForPromotedPrimary(t *testing.T) {
	fork, closed := kv.Epoch(5).Timestamp(), kv.Epoch(9).Timestamp()
	for role, expectsStale := range map[wire.Role]bool{wire.Role_ROLE_PRIMARY: false, wire.Role_ROLE_STANDBY: true} {
		state := openPrimary(t)
		apply(t, state, func(b *shardstate.EntryBuilder) { b.AddClose(closed, 0, 0) })
		state.AddMark(&wire.LogPosition{Index: 2})
		state.BeginCheckpoint(closed, shardstate.Retention{After: kv.MaxTimestamp})
		apply(t, state, func(b *shardstate.EntryBuilder) {
			b.AddMode(&wire.Mode{Version: 3, Role: role, Timeline: 2, ForkTimestamp: uint64(fork)})
		})
		if state.IsStale() != expectsStale {
			t.Errorf("after a fork to %v, IsStale is %t", role, state.IsStale())
		}
	}
}

func TestLostCommitBeforeCrashHasTimeBeforeRestart(t *testing.T) {
	const crashTime, restartTime = time.Minute, time.Hour
	state, fork := openPrimary(t), kv.Epoch(5).Timestamp()
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddClose(fork, int64(crashTime), int64(crashTime))
		b.AddCommit(kv.Commit{Timestamp: fork + 1, ID: kv.NewTxnID(5, 0, 1)})
		b.AddClose(kv.Epoch(9).Timestamp(), int64(restartTime), int64(restartTime))
		b.AddMode(&wire.Mode{Version: 3, Role: wire.Role_ROLE_STANDBY, Timeline: 2, ForkTimestamp: uint64(fork)})
	})
	if commitTime := time.Duration(state.LostBatches()[0].Batch.WallTime); commitTime < crashTime || commitTime > crashTime+time.Second {
		t.Fatalf("the lost commit has the time %v, expected about %v", commitTime, crashTime)
	}
}

func TestWallTimesEncloseTimestampBetweenCloseRecords(t *testing.T) {
	state := openPrimary(t)
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddClose(kv.Epoch(5).Timestamp(), 100, 110)
		b.AddClose(kv.Epoch(9).Timestamp(), 900, 910)
	})
	between := kv.Epoch(6).Timestamp()
	if earliest, latest := state.GetEarliestWallTime(between), state.GetWallTime(between); earliest != 100 || latest != 910 {
		t.Errorf("the wall times are %d and %d, expected 100 and 910", earliest, latest)
	}
}

func TestNewerFormatsAreRefused(t *testing.T) {
	for _, entry := range [][]byte{{3}, {1, 200}} {
		if err := openPrimary(t).Apply(entry, nil); err == nil || !strings.Contains(err.Error(), "newer version") {
			t.Errorf("entry %v: error is %v", entry, err)
		}
	}
	metadata := []storage.Meta{{Key: "state", Value: wire.Marshal(&wire.ShardCheckpoint{FormatVersion: 2})}}
	if _, err := shardstate.DecodeCheckpoint(metadata); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("error is %v", err)
	}
}

// FuzzApply checks that no entry makes the record decoder panic or the resolved timestamp pass a vote.
func FuzzApply(f *testing.F) {
	f.Add(buildEntry(func(b *shardstate.EntryBuilder) {
		mutations := kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Put, Key: []byte("key"), Payload: []byte("value")})
		b.AddCommit(kv.Commit{Timestamp: 1 << 17, ID: kv.NewTxnID(1, 0, 1), Mutations: mutations})
		b.AddPrepare(kv.Commit{Timestamp: 1 << 18, ID: kv.NewTxnID(1, 0, 2), Participants: kv.ShardList(nil).Append(1)},
			&locks.Claim{ReadKeys: [][]byte{{1}}, ReadRanges: []kv.Range{{}}})
		b.AddClose(1<<19, 0, 0)
		b.AddChangeBatch(&wire.ChangeBatch{UpTo: 1})
	}))
	f.Fuzz(func(t *testing.T, entry []byte) {
		state := openPrimary(t)
		if state.Apply(entry, nil) != nil {
			return
		}
		for prepare := range state.ListPrepares() {
			prepare.DecodeClaim()
		}
		if state.Applied() > state.ResolvedTimestamp() {
			t.Fatalf("applied %v is above resolved %v", state.Applied(), state.ResolvedTimestamp())
		}
	})
}

func TestIdleShardKeepsBoundedWallTimes(t *testing.T) {
	state := openPrimary(t)
	closeEpochs := func(first, last kv.Epoch) {
		for epoch := first; epoch <= last; epoch++ {
			apply(t, state, func(b *shardstate.EntryBuilder) { b.AddClose(epoch.Timestamp(), int64(epoch), int64(epoch)) })
		}
	}
	commitAfter := func(epoch kv.Epoch) kv.Timestamp {
		apply(t, state, func(b *shardstate.EntryBuilder) {
			b.AddCommit(kv.Commit{Timestamp: epoch.Timestamp() + 1, ID: kv.NewTxnID(epoch, 0, 1)})
		})
		return epoch.Timestamp() + 1
	}
	closeEpochs(1, 10)
	first := commitAfter(10)
	closeEpochs(11, 5000)
	state.DiscardIdleWallTimes(first, kv.Epoch(5000).Timestamp())
	second := commitAfter(5000)
	closeEpochs(5001, 5010)
	// Both commits have exact times. The samples in the middle of the idle period are gone.
	for timestamp, expected := range map[kv.Timestamp][2]int64{first: {10, 11}, second: {5000, 5001}, kv.Epoch(3000).Timestamp(): {1034, 3976}} {
		if times := [2]int64{state.GetEarliestWallTime(timestamp), state.GetWallTime(timestamp)}; times != expected {
			t.Errorf("timestamp %v lies between the wall times %v, expected %v", timestamp, times, expected)
		}
	}
}

func TestCheckpointBetweenMarksCrossesNoFork(t *testing.T) {
	state, fork := openPrimary(t), kv.Epoch(5).Timestamp()
	closeAndMark := func(epoch kv.Epoch) {
		apply(t, state, func(b *shardstate.EntryBuilder) { b.AddClose(epoch.Timestamp(), 0, 0) })
		state.AddMark(&wire.LogPosition{Index: uint64(epoch)})
	}
	closeAndMark(5)
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddMode(&wire.Mode{Version: 3, Role: wire.Role_ROLE_PRIMARY, Timeline: 2, ForkTimestamp: uint64(fork)})
	})
	closeAndMark(7)
	closeAndMark(9)
	for epoch, expected := range map[kv.Epoch]bool{5: true, 6: false, 7: true, 8: true, 9: true, 10: false} {
		if actual := state.CanCheckpointAt(epoch.Timestamp()); actual != expected {
			t.Errorf("CanCheckpointAt(%d) is %t, expected %t", epoch, actual, expected)
		}
	}
}

func TestTruncatedTransactionRecordIsAnError(t *testing.T) {
	vote := kv.Commit{Timestamp: kv.Epoch(5).Timestamp() + 1, ID: kv.NewTxnID(5, 0, 1), Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Delete, Key: []byte("key")})}
	for name, addRecord := range map[string]func(*shardstate.EntryBuilder){
		"commit":   func(b *shardstate.EntryBuilder) { b.AddCommit(vote) },
		"prepare":  func(b *shardstate.EntryBuilder) { b.AddPrepare(vote, &locks.Claim{}) },
		"decision": func(b *shardstate.EntryBuilder) { b.AddDecision(vote.ID, 0) },
	} {
		entry := buildEntry(addRecord)
		// The first two bytes are the format and the record's kind.
		for length := 2; length < len(entry); length++ {
			state := openPrimary(t)
			if _, err := state.ReadLogTail([][]byte{entry[:length]}); err == nil || state.Apply(entry[:length], nil) == nil {
				t.Errorf("%d of the %d bytes of an entry with a %s were accepted", length, len(entry), name)
			}
		}
	}
}
