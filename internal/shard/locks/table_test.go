package locks_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

func TestTablesOfOnePoolHaveSeparateLocks(t *testing.T) {
	var pool locks.Pool[*holder]
	tables := [2]*locks.Table[*holder]{pool.NewTable(), pool.NewTable()}
	// The larger claims exceed the holds that a grant has inline.
	for keyCount := 1; keyCount <= 20; keyCount++ {
		writer, used, other := &holder{}, tables[keyCount%2], tables[1-keyCount%2]
		for index := range keyCount {
			writer.claim.Mutations = writer.claim.Mutations.Append(kv.Mutation{Kind: kv.Delete, Key: fmt.Append(nil, index)})
		}
		grant := used.Acquire(writer)
		for mutation := range writer.claim.Mutations.All() {
			found, _ := used.FindWriter(mutation.Key, kv.MaxTimestamp)
			require.Same(t, writer, found)
		}
		_, _, conflicts := other.FindConflict(&writer.claim)
		require.False(t, conflicts, "a claim of %d keys conflicts in the other table", keyCount)
		used.PrefetchReleases([]*locks.Grant[*holder]{grant})
		used.Release(grant)
		_, _, conflicts = used.FindConflict(&writer.claim)
		require.False(t, conflicts, "a claim of %d keys conflicts after its release", keyCount)
	}
}

// BenchmarkScanningTransaction checks, takes and releases the locks on a range and a key in it, beside other such holders.
func BenchmarkScanningTransaction(b *testing.B) {
	newHolder := func(number int) *holder {
		prefix := fmt.Appendf(nil, "event/{%08d}/", number)
		return &holder{locks.Claim{
			ReadRanges: kv.RangeSet{kv.PrefixRange(prefix)}, Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Delete, Key: prefix}),
		}}
	}
	for _, holderCount := range []int{10, 100, 10_000} {
		b.Run(fmt.Sprint("holders=", holderCount), func(b *testing.B) {
			table, added := locks.NewTable[*holder](), newHolder(holderCount+1)
			for number := range holderCount {
				table.Acquire(newHolder(2 * number))
			}
			for b.Loop() {
				if _, _, found := table.FindConflict(added.GetClaim()); found {
					b.Fatal("disjoint ranges conflict")
				}
				table.Release(table.Acquire(added))
			}
		})
	}
}
