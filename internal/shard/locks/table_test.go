package locks_test

import (
	"fmt"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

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
