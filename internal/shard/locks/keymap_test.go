package locks

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestKeyMapGrowsAndShrinks(t *testing.T) {
	const keyCount = 20_000
	keys, expected := newKeyMap(new(Pool[*keyWriter])), make([]*keyLock[*keyWriter], keyCount)
	for index := range expected {
		key := []byte(strconv.Itoa(index))
		expected[index] = keys.findOrInsert(HashKey(key), key)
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
