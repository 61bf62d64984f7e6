package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestVectorMatchesOnlyIfEveryShardHasItsDigest(t *testing.T) {
	const timestamp = 100
	matcher, entry := newVectorMatcher(2), shardEntry{localReport: localReport{ShardReport: &wire.ShardReport{ResolvedTimestamp: timestamp}}}
	table := shardTable{entry, entry}
	matcher.addPosition(0, streamPosition{timestamp, 0x1000})
	matcher.addPosition(1, streamPosition{timestamp, 0x2000})

	for _, digests := range [][]uint64{{0x1000, 0x3000}, {0x3000, 0x2000}} {
		matcher.addVector(&wire.DigestVector{Timestamp: timestamp, Digests: digests})
		matcher.matchVectors(table)
		require.Zero(t, matcher.matchedTimestamp, "one shard lacks its digest of %x", digests)
	}

	matcher.addVector(&wire.DigestVector{Timestamp: timestamp, Digests: []uint64{0x1000, 0x2000}})
	matcher.matchVectors(table)
	require.EqualValues(t, timestamp, matcher.matchedTimestamp)
}
