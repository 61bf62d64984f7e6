package locks

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// keyWriter holds the lock of one key of one byte.
type keyWriter struct {
	key   byte
	vote  kv.Timestamp
	claim Claim
	grant *Grant[*keyWriter]
}

func (w *keyWriter) GetVote() kv.Timestamp { return w.vote }
func (w *keyWriter) GetClaim() *Claim      { return &w.claim }

func acquireKey(table *Table[*keyWriter], key byte, vote kv.Timestamp) *keyWriter {
	w := &keyWriter{key: key, vote: vote}
	w.claim.Mutations = w.claim.Mutations.Append(kv.Mutation{Kind: kv.Add, Key: []byte{key}, Payload: []byte{2}})
	w.grant = table.Acquire(w)
	return w
}

func TestRangeSearchFindsIndexedAndUnindexedWriters(t *testing.T) {
	table, random := NewTable[*keyWriter](), rand.New(rand.NewPCG(1, 2))
	var writers []*keyWriter
	for step := 100; step < 20_000; step++ {
		// Some votes are below earlier ones.
		writers = append(writers, acquireKey(table, byte(random.IntN(200)), kv.Timestamp(step-random.IntN(3))))
		if index := random.IntN(40); index < len(writers) && len(writers) > 20 {
			table.Release(writers[index].grant)
			writers = slices.Delete(writers, index, index+1)
		}
		start, at := byte(random.IntN(200)), kv.Timestamp(step-random.IntN(20))
		isMatch := func(w *keyWriter) bool { return w.key >= start && w.key < start+10 && w.vote <= at }
		writer, found := table.FindRangeWriter(kv.RangeSet{{Start: []byte{start}, End: []byte{start + 10}}}, at)
		if found != slices.ContainsFunc(writers, isMatch) || found && (!isMatch(writer) || !slices.Contains(writers, writer)) {
			t.Fatalf("step %d: the search from key %d at %v returned %v, %v", step, start, at, writer, found)
		}
	}
}

func TestWaitingScanIndexesNoLaterVote(t *testing.T) {
	table := NewTable[*keyWriter]()
	later := acquireKey(table, 1, 11)
	table.FindRangeWriter(kv.RangeSet{{}}, 10)
	if len(later.grant.writes) > 0 {
		t.Error("a holder with a vote above the scan's timestamp was indexed")
	}
}
