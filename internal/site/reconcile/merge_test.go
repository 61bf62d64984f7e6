package reconcile

import (
	"bytes"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestLostDismissalIsMergedAndLostApplyIsNot(t *testing.T) {
	var encoded []byte
	for _, state := range []pb.LostTransaction_State{pb.LostTransaction_APPLIED, pb.LostTransaction_DISMISSED} {
		mark := kv.Mutation{Kind: kv.Put, Key: entryID{timestamp: kv.Timestamp(state)}.getMarkKey(), Payload: []byte{byte(state)}}
		encoded = kv.AppendCommit(encoded, kv.Commit{Timestamp: 101, ID: kv.NewReservedTxnID(1, uint32(state)), Mutations: kv.Mutations(nil).Append(mark)})
	}
	expectedKey := entryID{timestamp: kv.Timestamp(pb.LostTransaction_DISMISSED)}.getMarkKey()
	for _, isDiverged := range []bool{false, true} {
		lost := &wire.LostBatch{ForkTimestamp: 100, Diverged: isDiverged, Batch: &wire.ChangeBatch{Timeline: 1, Commits: new(wire.Scratch).Compress(nil, encoded)}}
		rows, err := convertBatches(0, []*wire.LostBatch{lost}, []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 100}}, nil)
		if err != nil || len(rows) != 1 || !bytes.Equal(rows[0].Key, expectedKey) {
			t.Fatalf("with diverged %t, got the rows %v and error %v, expected only the dismissal", isDiverged, rows, err)
		}
		// The entry may have been applied on the current timeline meanwhile.
		if _, conditions := planMerge(rows, nil); len(conditions) != 1 || conditions[0].Kind != pb.Condition_ABSENT || !bytes.Equal(conditions[0].Key, expectedKey) {
			t.Errorf("the merge has the conditions %v, expected an absent mark", conditions)
		}
		if mutations, _ := planMerge(rows, settledEntries{string(expectedKey): []byte("chunk")}); len(mutations) > 0 {
			t.Errorf("the merge into a settled entry writes %v, expected nothing", mutations)
		}
	}
}
