package storage_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

const changedPrefixCount = 5000

func formatChangedRange(prefix int) kv.RangeSet {
	return kv.RangeSet{kv.PrefixRange(fmt.Appendf(nil, "%d/", prefix))}
}

// applyAmidScans applies commitCount commits, slightly out of order, and returns the newest timestamp under each prefix.
func applyAmidScans(t testing.TB, commitCount int) (*storage.Store, map[int]kv.Timestamp) {
	store, _ := openStore(t, membase.NewEngine(), 0)
	newest, random := map[int]kv.Timestamp{}, rand.New(rand.NewPCG(1, 1))
	for index := range commitCount {
		prefix, timestamp := random.IntN(changedPrefixCount), kv.Timestamp(1+index+random.IntN(20))
		mutation := kv.Mutation{Kind: kv.Put, Key: fmt.Appendf(nil, "%d/%d", prefix, index), Payload: make([]byte, 128)}
		store.Apply(kv.Commit{Timestamp: timestamp, ID: kv.TxnID{Low: uint64(index)}, Mutations: kv.Mutations(nil).Append(mutation)})
		if newest[prefix] = max(newest[prefix], timestamp); index%100 == 70 && index < commitCount-300 {
			scan, _ := store.NewScan(formatChangedRange(0)[0], timestamp, 1, storage.LimitBytes(1<<20))
			_, _, err := scan.Run()
			require.NoError(t, err)
		}
	}
	return store, newest
}

func TestFindChangedKeyCoversSortedAndUnsortedCommits(t *testing.T) {
	store, newest := applyAmidScans(t, 2000)
	for prefix := range changedPrefixCount {
		for _, since := range []kv.Timestamp{0, 1000, max(newest[prefix], 1) - 1, newest[prefix]} {
			_, found := store.FindChangedKey(formatChangedRange(prefix), since)
			requireEqual(t, fmt.Sprintf("a change of prefix %d since %d", prefix, since), found, newest[prefix] > since)
		}
	}
}

func BenchmarkFindChangedKey(b *testing.B) {
	for _, commitCount := range []int{100, 1000, 10_000} {
		b.Run(fmt.Sprint(commitCount), func(b *testing.B) {
			store, _ := applyAmidScans(b, 20_000)
			for unchanged := formatChangedRange(4 * changedPrefixCount); b.Loop(); {
				store.FindChangedKey(unchanged, kv.Timestamp(20_000-commitCount))
			}
		})
	}
}
