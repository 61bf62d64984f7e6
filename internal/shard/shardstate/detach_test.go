package shardstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// The collector skips the commits of a lost batch up to its fork timestamp.
func TestDetachExportsNoCommitThatARejoinedShardHasReceivedAgain(t *testing.T) {
	const ownFork, commitTimestamp, siteFork, received = 100, 150, 200, 300
	state, commit := openPrimary(t), kv.Commit{Timestamp: commitTimestamp, ID: kv.NewTxnID(1, 0, 1)}
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddCommit(commit)
		b.AddMode(&wire.Mode{Version: 2, Role: wire.Role_ROLE_STANDBY, Timeline: 2, ForkTimestamp: ownFork})
		b.AddChangeBatch(&wire.ChangeBatch{Timeline: 2, After: ownFork, UpTo: received, Commits: new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, commit))})
	})
	_, err := state.Detach(shardstate.Detachment{
		Cut: received, Start: received, PreviousTimelines: []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: siteFork}},
	})
	require.NoError(t, err)
	require.Len(t, state.LostBatches(), 1)
	require.EqualValues(t, siteFork, state.LostBatches()[0].ForkTimestamp)
}

func TestLostBatchSaysWhetherAStandbyHasReceivedIt(t *testing.T) {
	const fork = 100
	state, commit := openPrimary(t), kv.Commit{Timestamp: 150, ID: kv.NewTxnID(1, 0, 1)}
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddCommit(commit)
		b.AddMode(&wire.Mode{Version: 2, Role: wire.Role_ROLE_STANDBY, Timeline: 2, ForkTimestamp: fork})
		b.AddChangeBatch(&wire.ChangeBatch{Timeline: 2, After: fork, UpTo: 200, Commits: new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, commit))})
		b.AddMode(&wire.Mode{Version: 3, Role: wire.Role_ROLE_PRIMARY, Timeline: 3, ForkTimestamp: fork})
	})
	require.Len(t, state.LostBatches(), 2)
	require.False(t, state.LostBatches()[0].FromStandby)
	require.True(t, state.LostBatches()[1].FromStandby)
}
