package shardstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

func TestLastCommitsIdentifyHistoryWithoutIncarnations(t *testing.T) {
	const end = 20
	reissued := newCommitAt(13)
	reissued.ID.Low++
	primary, store := openStateAndStore(t, membase.NewEngine())
	apply(t, primary, func(b *shardstate.EntryBuilder) {
		addPrimaryMode(b)
		b.AddCommit(newCommitAt(11))
		b.AddClose(12, 0, 0)
	})
	primary.AddMark(&wire.LogPosition{Index: 1})
	checkpoint, _ := primary.BeginCheckpoint(12, shardstate.Retention{After: kv.MaxTimestamp})
	require.NoError(t, checkpoint.Run())
	store.FinishCheckpoint(checkpoint)
	apply(t, primary, func(b *shardstate.EntryBuilder) {
		b.AddCommit(newCommitAt(13))
		b.AddCommit(newCommitAt(end + 1))
		b.AddClose(30, 0, 0)
	})
	for name, commits := range map[string][]kv.Commit{
		"prefix":             {newCommitAt(11), newCommitAt(13)},
		"reissued timestamp": {newCommitAt(11), reissued},
		"missing commit":     {newCommitAt(11)},
		"additional commit":  {newCommitAt(11), newCommitAt(13), newCommitAt(14)},
		"no commit":          nil,
	} {
		var encoded []byte
		for _, commit := range commits {
			encoded = kv.AppendCommit(encoded, commit)
		}
		standby := openState(t, membase.NewEngine())
		apply(t, standby, func(b *shardstate.EntryBuilder) {
			b.AddMode(&wire.Mode{Version: 1, Role: wire.Role_ROLE_STANDBY, Timeline: 1})
			b.AddChangeBatch(&wire.ChangeBatch{Timeline: 1, UpTo: end, Commits: new(wire.Scratch).Compress(nil, encoded)})
		})
		for _, cut := range []kv.Timestamp{0, 12, end} {
			require.NoError(t, standby.ApplyUpTo(cut, 1<<20))
			require.Equal(t, name == "prefix", primary.HasLastCommits(standby.DescribeLastCommits(), end), "%s at cut %d", name, cut)
		}
	}
}
