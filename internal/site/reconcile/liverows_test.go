package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestDivergedRowGetsNoEntryOnlyIfThePrimaryHasItsVersionAndValue(t *testing.T) {
	const rowVersion = 20
	values := []*pb.Value{
		{Found: true, Version: rowVersion, Value: []byte("v")},
		{Found: true, Version: rowVersion, Value: []byte("other")},
		{Found: true, Version: rowVersion - 1, Value: []byte("v")},
		{Version: rowVersion},
	}
	var commits []byte
	for index := range values {
		commits = kv.AppendCommit(commits, kv.Commit{
			Timestamp: rowVersion, ID: kv.TxnID{High: rowVersion, Low: uint64(index) << 32}, Participants: kv.ShardList(nil).Append(kv.ControlGroup),
			Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Put, Key: []byte{'a' + byte(index)}, Payload: []byte("v")}),
		})
	}
	batches := []*wire.LostBatch{{ForkTimestamp: 10, Diverged: true, Batch: &wire.ChangeBatch{Timeline: 1, Commits: new(wire.Scratch).Compress(nil, commits)}}}
	rows, err := convertBatches(0, batches, []*wire.Timeline{{Id: 1}}, nil)
	require.NoError(t, err)
	require.Len(t, rows, len(values))
	expected := append([]*pb.Mutation(nil), rows[1:]...)

	filter := liveRowFilter{unchecked: listDivergedRows(batches)}
	// A read can fail, or return a prefix of its keys.
	for _, prefix := range [][]*pb.Value{nil, values[:1], values[1:]} {
		require.NotEmpty(t, filter.listNextKeys())
		rows = filter.compareValues(prefix, rows)
	}
	require.Empty(t, filter.unchecked)
	require.Equal(t, expected, rows)
}
