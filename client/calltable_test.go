package client

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCallTableAgreesWithMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table callTable
	expected := map[uint64]*call{}
	for id := range uint64(50_000) {
		expected[id] = &call{id: id}
		table.add(expected[id])
		// Most calls end at once, and the others outlast several wraparounds of the ring.
		for _, removed := range []uint64{id + uint64(random.IntN(100)/99), random.Uint64N(id + 1)} {
			requireEqual(t, "the removed call", table.remove(removed), expected[removed])
			delete(expected, removed)
		}
	}
	requireEqual(t, "some calls are displaced", len(table.displaced) > 0, true)
	requireEqual(t, "counts", []int{table.count, len(slices.Collect(table.listCalls))}, []int{len(expected), len(expected)})
}
