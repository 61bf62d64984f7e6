package shardstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

func TestDigestWindowOfSeveralRecordsHasEveryDigest(t *testing.T) {
	const first, last = kv.Timestamp(100), kv.Timestamp(70_000)
	state := openPrimary(t)
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddIncarnation(&wire.Incarnation{Id: 7, HasDigest: true}, nil)
		for timestamp := first; timestamp < last; timestamp += 2 {
			b.AddCommit(newCommitAt(timestamp))
		}
		b.AddClose(last+10, 1, 1)
	})
	updateWindow := func(floor, limit kv.Timestamp, runs ...*wire.DigestRun) {
		apply(t, state, func(b *shardstate.EntryBuilder) {
			b.AddDigestWindow(&wire.DigestWindow{Floor: uint64(floor), CheckpointLimit: uint64(limit), Runs: runs})
		})
	}
	for gap := first; gap <= last; gap = state.GetDigestWindow().FindFirstGap(first) {
		updateWindow(first, 0, state.BuildDigestRun(gap, last, &shardstate.DigestPoint{}))
	}
	require.Len(t, state.GetDigestWindow().Runs, 3)
	require.False(t, state.IsUnshipped(last+1), "an incomplete window proves nothing")

	updateWindow(first, kv.MaxTimestamp)
	cursor := &shardstate.DigestPoint{}
	for timestamp := first; timestamp <= last; timestamp++ {
		require.Equal(t, state.ComputeCommitDigest(timestamp, cursor), state.GetDigestWindow().FindDigest(timestamp))
	}
	require.True(t, state.IsUnshipped(last+1))
	require.False(t, state.IsUnshipped(last))
	require.False(t, state.IsUnshipped(first-1))

	updateWindow(last, kv.MaxTimestamp)
	require.Len(t, state.GetDigestWindow().Runs, 1)
	updateWindow(last, last)
	require.Nil(t, state.GetDigestWindow())
}
