package locks_test

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

type holder struct{ claim locks.Claim }

func (*holder) GetVote() kv.Timestamp    { return 1 }
func (h *holder) GetClaim() *locks.Claim { return &h.claim }

// listResults returns whether operand is in bounds after each subset of others.
func listResults(value int64, operand kv.Operand, others []kv.Operand) (inBounds []bool) {
	for subset := range 1 << len(others) {
		sum := new(big.Int).Add(big.NewInt(value), big.NewInt(operand.Amount))
		for i, other := range others {
			if subset>>i&1 == 1 {
				sum.Add(sum, big.NewInt(other.Amount))
			}
		}
		inBounds = append(inBounds, sum.IsInt64() && sum.Int64() >= operand.Minimum && sum.Int64() <= operand.Maximum)
	}
	return inBounds
}

func TestCheckAddAgreesWithEveryOrderAndOutcome(t *testing.T) {
	integers := rapid.OneOf(rapid.Int64Range(-10, 10), rapid.SampledFrom([]int64{math.MinInt64, math.MinInt64 + 5, math.MaxInt64 - 5, math.MaxInt64}))
	rapid.Check(t, func(t *rapid.T) {
		table, key, value := locks.NewTable[*holder](), []byte("key"), integers.Draw(t, "value")
		var grants []*locks.Grant[*holder]
		var pending []kv.Operand
		for range 8 {
			operand := kv.UnboundedOperand(integers.Draw(t, "amount"))
			if rapid.Bool().Draw(t, "isBounded") {
				operand.Minimum, operand.Maximum = rapid.Int64Range(-20, 0).Draw(t, "minimum"), rapid.Int64Range(0, 20).Draw(t, "maximum")
			}
			all, isSafe := append(slices.Clone(pending), operand), true
			for i := range all {
				isSafe = isSafe && !slices.Contains(listResults(value, all[i], slices.Delete(slices.Clone(all), i, i+1)), false)
			}
			verdict, blocker := table.CheckAdd(key, value, operand)
			canSucceed := slices.Contains(listResults(value, operand, pending), true)
			if (verdict == locks.AddSafe) != isSafe || verdict > locks.AddUndecided && canSucceed || (verdict == locks.AddUndecided) != (blocker != nil) {
				t.Fatalf("verdict %d for %v on %d with %v pending; safe: %t, can succeed: %t", verdict, operand, value, pending, isSafe, canSucceed)
			}
			if isSafe {
				h := &holder{locks.Claim{Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Add, Key: key, Payload: operand.Append(nil)})}}
				grants, pending = append(grants, table.Acquire(h)), all
			}
			if len(grants) > 0 && rapid.Bool().Draw(t, "aborts") {
				i := rapid.IntRange(0, len(grants)-1).Draw(t, "index")
				table.Release(grants[i])
				grants, pending = slices.Delete(grants, i, i+1), slices.Delete(pending, i, i+1)
			}
		}
	})
}
