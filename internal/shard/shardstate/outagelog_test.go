package shardstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

func TestProofNeedsDigestAndIncarnationUpToCut(t *testing.T) {
	state := openPrimary(t)
	apply(t, state, func(b *shardstate.EntryBuilder) {
		b.AddIncarnation(&wire.Incarnation{Id: 1, HasDigest: true}, nil)
		b.AddCommit(newCommitAt(5))
		b.AddCommit(newCommitAt(12))
		b.AddClose(20, 0, 0)
		b.AddIncarnation(&wire.Incarnation{Id: 2, HasDigest: true}, nil)
		b.AddClose(30, 0, 0)
	})
	computeDigest := func(timestamp kv.Timestamp) uint64 {
		return state.ComputeCommitDigest(timestamp, &shardstate.DigestPoint{})
	}
	for name, c := range map[string]struct {
		cut       kv.Timestamp
		proof     *wire.ShardProof
		isMatched bool
	}{
		"batch that ends at the cut":       {10, &wire.ShardProof{IncarnationId: 1, Digest: computeDigest(10)}, true},
		"batch that ends above the cut":    {10, &wire.ShardProof{IncarnationId: 2, Digest: computeDigest(25)}, true},
		"commit that the standby lacks":    {15, &wire.ShardProof{IncarnationId: 1, Digest: computeDigest(10)}, false},
		"commit that the primary lacks":    {15, &wire.ShardProof{IncarnationId: 1, Digest: computeDigest(15) + 1}, false},
		"incarnation that has ended early": {25, &wire.ShardProof{IncarnationId: 1, Digest: computeDigest(25)}, false},
		"unknown incarnation":              {10, &wire.ShardProof{IncarnationId: 3, Digest: computeDigest(10)}, false},
		"unresolved cut":                   {35, &wire.ShardProof{IncarnationId: 2, Digest: computeDigest(30)}, false},
		"no digest":                        {10, &wire.ShardProof{IncarnationId: 1}, false},
		"no proof":                         {10, nil, false},
	} {
		require.Equal(t, c.isMatched, state.MatchesProof(c.cut, c.proof), name)
	}
}
