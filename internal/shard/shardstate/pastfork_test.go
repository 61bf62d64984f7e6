package shardstate_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// The base has the commits 11 and 13. Its first rollback is to timestamp 12.
func TestExportAfterRepeatedRollback(t *testing.T) {
	shared := []uint64{incarnation.HashCommit(newCommitAt(13))}
	for name, test := range map[string]struct {
		firstSharedUpTo uint64
		// A fork at timestamp 15 replaces a nil second.
		second                      *wire.Rollback
		keptUpTo, unknownUpTo       kv.Timestamp
		lostCommits, unknownCommits []kv.Timestamp
	}{
		"both share the rows": {firstSharedUpTo: 13, second: &wire.Rollback{SharedUpTo: 13}, keptUpTo: 13},
		"only the first shares the rows": {
			firstSharedUpTo: 13, second: &wire.Rollback{}, keptUpTo: 10, lostCommits: []kv.Timestamp{11, 13},
		},
		"the second shares more than it has compared": {second: &wire.Rollback{SharedUpTo: 13}, keptUpTo: 12, lostCommits: []kv.Timestamp{13}},
		"shared hash with a bound": {
			second: &wire.Rollback{SharedCommits: shared, MaxSharedTimestamp: 14}, keptUpTo: 10, unknownUpTo: 14, lostCommits: []kv.Timestamp{11},
		},
		"shared hash without a bound": {
			second: &wire.Rollback{SharedCommits: shared}, keptUpTo: 10, unknownUpTo: kv.MaxTimestamp, lostCommits: []kv.Timestamp{11},
		},
		"the second proves no loss": {
			second: &wire.Rollback{UnknownUpTo: 12}, keptUpTo: 10, unknownUpTo: kv.MaxTimestamp, unknownCommits: []kv.Timestamp{11, 13},
		},
		"a fork follows": {firstSharedUpTo: 18, keptUpTo: 15},
	} {
		t.Run(name, func(t *testing.T) {
			state, archived := openCheckpointedPrimary(t)
			apply(t, state, func(b *shardstate.EntryBuilder) {
				b.AddMode(&wire.Mode{Version: 2, Role: wire.Role_ROLE_STANDBY, Timeline: 2, ForkTimestamp: 20})
				b.AddRollback(&wire.Rollback{CommonTimestamp: 12, SharedUpTo: test.firstSharedUpTo})
				if test.second == nil {
					b.AddMode(&wire.Mode{Version: 3, Role: wire.Role_ROLE_STANDBY, Timeline: 3, ForkTimestamp: 15})
				} else {
					test.second.CommonTimestamp = 10
					b.AddRollback(test.second)
				}
			})
			staleness := state.GetStaleness()
			require.Equal(t, test.keptUpTo, staleness.GetKeptTimestamp())
			require.Equal(t, test.unknownUpTo, staleness.GetUnknownTimestamp())
			selected, err := staleness.Fork.SelectLostBatches(archived, 1, &wire.Scratch{})
			require.NoError(t, err)
			lost := slices.DeleteFunc(slices.Clone(selected), (*wire.LostBatch).GetOutcomeUnknown)
			requireLostTimestamps(t, lost, test.lostCommits...)
			requireLostTimestamps(t, selected[:len(selected)-len(lost)], test.unknownCommits...)
		})
	}
}
