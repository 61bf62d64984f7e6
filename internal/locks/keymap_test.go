package locks

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

type emptyHolder struct{}

func (emptyHolder) GetVote() kv.Timestamp { return 0 }
func (emptyHolder) GetClaim() *Claim      { return nil }

func TestKeyMapGrowsAndShrinks(t *testing.T) {
	const keyCount = 20_000
	keys, expected := newKeyMap[emptyHolder](), make([]*keyLock[emptyHolder], keyCount)
	for index := range expected {
		expected[index] = keys.findOrInsert([]byte(strconv.Itoa(index)))
	}
	for removedCount, removed := range rand.New(rand.NewPCG(1, 2)).Perm(keyCount) {
		keys.remove(expected[removed])
		expected[removed] = nil
		for index := 0; index < keyCount && removedCount%999 == 0; index++ {
			if actual := keys.find([]byte(strconv.Itoa(index))); actual != expected[index] {
				t.Fatalf("after %d removals, key %d has lock %p, expected %p", removedCount, index, actual, expected[index])
			}
		}
	}
	if keys.count != 0 || len(keys.buckets) > 4096 {
		t.Errorf("the emptied map has %d locks and %d buckets", keys.count, len(keys.buckets))
	}
}
