package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

func TestBarriersLastUntilTheirFetchWithAndWithoutIndex(t *testing.T) {
	getKey := func(number int) []byte { return fmt.Append(nil, number) }
	for _, keyCount := range []int{2, maxUnindexedBarrierCount, maxUnindexedBarrierCount + 2, 5000} {
		var barriers readBarriers
		isBlocked := func(number int) bool {
			var keys locks.KeyTable
			keys.Fill(&locks.Claim{Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Delete, Key: getKey(number)})})
			return barriers.blockWrites(&keys)
		}
		for number := range keyCount {
			require.True(t, barriers.tryPlace(getKey(number), uint64(1+number%2)))
		}
		require.False(t, isBlocked(keyCount))
		barriers.removeUpTo(1)
		for number := range keyCount {
			require.Equal(t, number%2 == 1, isBlocked(number), "the write of key %d of %d", number, keyCount)
			require.Equal(t, number%2 == 0, barriers.tryPlace(getKey(number), 3), "the read of key %d of %d", number, keyCount)
		}
		barriers.removeUpTo(2)
		require.True(t, isBlocked(0))
		require.False(t, isBlocked(1))
	}
}
