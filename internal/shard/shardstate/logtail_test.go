package shardstate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

func TestLogTailMarksOnlyVotesWithoutDecisionAsUncertain(t *testing.T) {
	state := openPrimary(t)
	addPrepares := func(b *shardstate.EntryBuilder, votes ...kv.Timestamp) {
		for _, vote := range votes {
			b.AddPrepare(newCommitAt(vote), &locks.Claim{})
		}
	}
	apply(t, state, func(b *shardstate.EntryBuilder) {
		addPrepares(b, 11, 12, 13)
		b.AddDecision(newCommitAt(18).ID, 0)
	})
	tail, err := state.ReadLogTail([][]byte{buildEntry(func(b *shardstate.EntryBuilder) {
		b.AddCommit(newCommitAt(14))
		addPrepares(b, 15, 16, 17)
		b.AddDecision(newCommitAt(19).ID, 0)
		b.AddCommit(newCommitAt(18))
		b.AddCommit(newCommitAt(19))
	}), buildEntry(func(b *shardstate.EntryBuilder) {
		b.AddClose(20, 0, 0)
		b.AddGCThreshold(1)
		b.AddMode(&wire.Mode{Version: 2})
		b.AddDecision(newCommitAt(12).ID, 32)
		b.AddDecision(newCommitAt(13).ID, 0)
		b.AddDecision(newCommitAt(14).ID, 0)
		b.AddDecision(newCommitAt(16).ID, 26)
		b.AddDecision(newCommitAt(17).ID, 0)
	})})
	require.NoError(t, err)
	var actual []string
	for _, lost := range tail.PackVotes(0) {
		commits, err := lost.Batch.DecodeCommits()
		require.NoError(t, err)
		for _, commit := range commits {
			actual = append(actual, fmt.Sprintf("%d unknown=%t uncertain=%t", uint64(commit.Timestamp), lost.OutcomeUnknown, lost.Uncertain))
		}
	}
	require.Equal(t, []string{
		"26 unknown=false uncertain=false", "32 unknown=false uncertain=false", "11 unknown=true uncertain=false",
		"14 unknown=false uncertain=true", "15 unknown=true uncertain=true",
	}, actual)
	require.Equal(t, 3, state.InDoubtCount())
}

// The common leader's log reaches timestamp 30 in the kept history, which lacks the tail's leader.
func TestVoteOfLeaderInLogTailIsNotTakenForShared(t *testing.T) {
	state := openPrimary(t)
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddIncarnation(&wire.Incarnation{Id: 1}, nil)
		b.AddClose(10, 0, 0)
	})
	tail, err := state.ReadLogTail([][]byte{buildEntry(func(b *shardstate.EntryBuilder) {
		b.AddCommit(newCommitAt(11))
		b.AddIncarnation(&wire.Incarnation{Id: 2}, nil)
		b.AddCommit(newCommitAt(21))
	})})
	require.NoError(t, err)
	_, isShared := incarnation.FindSharedCommits(tail.GetHistory(), &wire.History{Incarnations: []*wire.Incarnation{{Id: 1}, {Id: 3, Start: 30}}, End: 40})
	require.True(t, isShared(newCommitAt(11)))
	require.False(t, isShared(newCommitAt(21)))
}
