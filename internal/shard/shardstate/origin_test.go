package shardstate_test

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

const loggedIncarnationID = 2

// openCheckpoint returns a primary with a checkpoint at timestamp, whose position has resolved timestamp 10.
func openCheckpoint(t *testing.T, timestamp kv.Timestamp) *shardstate.State {
	engine := membase.NewEngine()
	source := openState(t, engine)
	apply(t, source, func(b *shardstate.EntryBuilder) {
		addPrimaryMode(b)
		b.AddIncarnation(&wire.Incarnation{Id: 1}, nil)
		b.AddClose(10, 0, 0)
	})
	source.AddMark(&wire.LogPosition{Index: 1})
	apply(t, source, func(b *shardstate.EntryBuilder) {
		b.AddIncarnation(&wire.Incarnation{Id: loggedIncarnationID}, nil)
		b.AddCommit(newCommitAt(11))
		b.AddCommit(newCommitAt(12))
		b.AddClose(20, 0, 0)
	})
	checkpoint, _ := source.BeginCheckpoint(timestamp, shardstate.Retention{After: kv.MaxTimestamp})
	if err := checkpoint.Run(); err != nil {
		t.Fatal(err)
	}
	return openState(t, engine)
}

func TestBaseWithOtherUnloggedCommitsThanTheLeaderIsStale(t *testing.T) {
	for name, test := range map[string]struct {
		own, leader   kv.Timestamp
		incarnationID uint64
		expected      bool
	}{
		"higher than the leader's":     {12, 11, 3, true},
		"lower than the leader's":      {11, 12, 3, true},
		"only the follower has any":    {12, 10, 3, true},
		"only the leader has any":      {10, 12, 3, true},
		"the same":                     {12, 12, 3, false},
		"a replay of the original log": {12, 10, loggedIncarnationID, false},
	} {
		state, leader := openCheckpoint(t, test.own), openCheckpoint(t, test.leader)
		apply(t, state, func(b *shardstate.EntryBuilder) {
			b.AddIncarnation(&wire.Incarnation{Id: test.incarnationID, IsAlwaysRecorded: true, CheckpointTimestamp: uint64(leader.GetUnloggedCheckpoint())}, nil)
		})
		if state.IsStale() != test.expected {
			t.Errorf("%s: IsStale is %t", name, !test.expected)
		}
	}
}

func TestCheckpointAboveTheForkOfItsOwnPromotionIsValid(t *testing.T) {
	state := openCheckpoint(t, 12)
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddMode(&wire.Mode{Version: 2, Role: wire.Role_ROLE_PRIMARY, Timeline: 2, ForkTimestamp: 10})
		b.AddIncarnation(&wire.Incarnation{Id: 3, IsAlwaysRecorded: true}, nil)
	})
	if state.IsStale() {
		t.Error("the base is stale")
	}
}
