package locks_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

// drawClaim returns a claim on keys of one byte, with the kinds of its accesses to each. A read has the kind zero.
func drawClaim(t *rapid.T) (claim locks.Claim, accesses map[byte][]kv.MutationKind) {
	keys, accesses := rapid.ByteRange(0, 11), map[byte][]kv.MutationKind{}
	for _, key := range rapid.SliceOfN(keys, 0, 6).Draw(t, "reads") {
		claim.ReadKeys, accesses[key] = append(claim.ReadKeys, []byte{key}), append(accesses[key], 0)
	}
	if rapid.Bool().Draw(t, "hasRange") {
		key := keys.Draw(t, "range")
		claim.ReadRanges, accesses[key] = kv.RangeSet{{Start: []byte{key}, End: []byte{key + 1}}}, append(accesses[key], 0)
	}
	for _, key := range rapid.SliceOfNDistinct(keys, 0, 3, rapid.ID).Draw(t, "writes") {
		kind := rapid.SampledFrom([]kv.MutationKind{kv.Put, kv.Delete, kv.Add}).Draw(t, "kind")
		claim.Mutations, accesses[key] = claim.Mutations.Append(kv.Mutation{Kind: kind, Key: []byte{key}, Payload: []byte{2}}), append(accesses[key], kind)
	}
	return claim, accesses
}

func TestClaimsConflictExactlyIfTheirAccessesDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		held, heldAccesses := drawClaim(t)
		requested, requestedAccesses := drawClaim(t)
		expected := false
		for key, kinds := range heldAccesses {
			for _, kind := range kinds {
				expected = expected || slices.ContainsFunc(requestedAccesses[key], func(other kv.MutationKind) bool {
					return other != kind || kind == kv.Put || kind == kv.Delete
				})
			}
		}
		table := locks.NewTable[*holder]()
		grant := table.Acquire(&holder{held})
		_, _, conflicts := table.FindConflict(&requested)
		require.Equal(t, expected, conflicts)
		table.Release(grant)
		_, _, conflicts = table.FindConflict(&requested)
		require.False(t, conflicts)
	})
}

func TestMutationsAddedAfterTheSearchAreLocked(t *testing.T) {
	table, writer := locks.NewTable[*holder](), &holder{locks.Claim{Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Delete, Key: []byte("row")})}}
	var keys locks.KeyTable
	keys.Fill(&writer.claim)
	writer.claim.Mutations = writer.claim.Mutations.Append(kv.Mutation{Kind: kv.Delete, Key: []byte("derived")})
	table.AcquireKeys(writer, &keys)
	_, isLocked := table.FindWriter([]byte("derived"), kv.MaxTimestamp)
	require.True(t, isLocked)
}
