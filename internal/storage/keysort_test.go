package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// buildDelta returns commits that each add to one of few counters, and write two of many rows.
func buildDelta(commitCount int) *delta {
	d, random, value := &delta{}, rand.New(rand.NewPCG(1, 2)), make([]byte, 256)
	for index := range commitCount {
		id := random.IntN(5_000_000)
		mutations := kv.Mutations(nil).
			Append(kv.Mutation{Kind: kv.Put, Key: fmt.Appendf(nil, "freight/shipment/{%d}", id), Payload: value}).
			Append(kv.Mutation{Kind: kv.Put, Key: fmt.Appendf(nil, "freight/event/{%d}/%d", id, index), Payload: value[:128]}).
			Append(kv.Mutation{Kind: kv.Add, Key: fmt.Appendf(nil, "freight/account/{%d}", random.IntN(1+random.IntN(1500))), Payload: []byte{2}})
		d.append(kv.Commit{Timestamp: kv.Timestamp(1 + index), Mutations: mutations})
	}
	return d
}

func TestRunIsOrderedByKeyAndArrival(t *testing.T) {
	type keyVersion struct {
		key       []byte
		timestamp kv.Timestamp
	}
	for _, held := range buildDelta(10_000).segments {
		var expected, actual []keyVersion
		for commit := range readCommits(held.data, 0) {
			for mutation := range commit.Mutations.All() {
				expected = append(expected, keyVersion{mutation.Key, commit.Timestamp})
			}
		}
		slices.SortStableFunc(expected, func(left, right keyVersion) int { return bytes.Compare(left.key, right.key) })
		run := sortCommits(held.data, 0)
		for keyIndex := range len(run.bounds) - 1 {
			for _, entry := range run.getEntries(keyIndex) {
				actual = append(actual, keyVersion{run.getKey(keyIndex), entry.timestamp})
			}
		}
		isEqual := func(left, right keyVersion) bool {
			return bytes.Equal(left.key, right.key) && left.timestamp == right.timestamp
		}
		if !slices.EqualFunc(actual, expected, isEqual) {
			t.Errorf("the run of a segment with %d mutations differs from a stable sort", len(expected))
		}
	}
}

// BenchmarkKeyOrder sorts and merges several deltas in turn, so that none stays in the CPU cache.
func BenchmarkKeyOrder(b *testing.B) {
	const deltaCount, commitCount, mutationCount = 8, 25_000, 8 * 25_000 * 3
	var deltas []frozenDelta
	for range deltaCount {
		frozen := frozenDelta{segments: buildDelta(commitCount).segments, upTo: kv.MaxTimestamp}
		frozen.newCursor(kv.Range{})
		deltas = append(deltas, frozen)
	}
	measure := func(name string, process func(frozenDelta)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for _, frozen := range deltas {
					process(frozen)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*mutationCount), "ns/mutation")
		})
	}
	measure("sort", func(frozen frozenDelta) {
		for _, held := range frozen.segments {
			sortCommits(held.data, 0)
		}
	})
	var copied []byte
	measure("merge", func(frozen frozenDelta) {
		cursor := frozen.newCursor(kv.Range{})
		for changes := cursor.nextBatch(make([]Change, changeBatchCount)); len(changes) > 0; changes = cursor.nextBatch(changes) {
			for _, change := range changes {
				copied = append(copied[:0], change.Value...)
			}
		}
	})
}
