package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func formatMutations(mutations []*pb.Mutation) string {
	var pairs []string
	for _, mutation := range mutations {
		pairs = append(pairs, string(mutation.Key)+"="+string(mutation.Value))
	}
	return strings.Join(pairs, " ")
}

func TestResetInBuildKeepsReadSet(t *testing.T) {
	cluster, db := startScriptedClient(t, failCommits(1, &pb.Error{Code: pb.Error_CONFLICT}))
	_, err := submitAndWait(newTestContext(t), db, []byte("sequence"), func(_ Value, writes *OneShot) error {
		writes.Reset()
		writes.Put([]byte("invoice/1"), nil)
		return nil
	})
	require.NoError(t, err)
	commits := cluster.listRequests(isCommit)
	require.Len(t, commits, 2)
	for _, request := range commits {
		requireEqual(t, "read keys", request.Commit.ReadKeys, [][]byte{[]byte("sequence")})
	}
}

func TestSubmitNeverModifiesAssignedOneShot(t *testing.T) {
	cluster, db := startScriptedClient(t, failCommits(2, &pb.Error{Code: pb.Error_CONFLICT}))
	var prebuilt OneShot
	prebuilt.Put([]byte("event"), []byte("inspected"))
	_, err := submitAndWait(newTestContext(t), db, []byte("shipment"), func(_ Value, writes *OneShot) error {
		*writes = prebuilt
		return nil
	})
	require.NoError(t, err)
	commits := cluster.listRequests(isCommit)
	require.Len(t, commits, 3)
	for _, request := range commits {
		requireEqual(t, "sent mutations", formatMutations(request.Commit.Mutations), "event=inspected")
	}
	_, err = submitAndWait(newTestContext(t), db, nil, buildCopy)
	require.NoError(t, err)
	requireEqual(t, "prebuilt mutations", formatMutations(prebuilt.mutations), "event=inspected")
}

func TestCopiesOfOneShotAreIndependent(t *testing.T) {
	var original OneShot
	original.Put([]byte("a"), []byte("1"))
	extended, emptied := original, original
	extended.Put([]byte("b"), []byte("2"))
	emptied.Reset()
	emptied.Put([]byte("c"), []byte("3"))
	original.Put([]byte("d"), []byte("4"))
	requireEqual(t, "original", formatMutations(original.mutations), "a=1 d=4")
	requireEqual(t, "extended copy", formatMutations(extended.mutations), "a=1 b=2")
	requireEqual(t, "emptied copy", formatMutations(emptied.mutations), "c=3")
}

func TestCopyOfOneShotIsRefusedAfterResetOfOriginal(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	var original OneShot
	original.Put([]byte("a"), []byte("1"))
	stale := original
	original.Reset()
	original.Put([]byte("b"), []byte("2"))
	_, err := db.Commit(newTestContext(t), &stale)
	require.ErrorIs(t, err, ErrInvalidArgument)
	_, err = submitAndWait(newTestContext(t), db, nil, func(_ Value, writes *OneShot) error {
		*writes = stale
		return nil
	})
	require.ErrorIs(t, err, ErrInvalidArgument)
	require.Empty(t, cluster.listRequests(isCommit))
}

func TestAppendToWatchedMutationChangesNoOther(t *testing.T) {
	sent := &pb.WatchResponse{Transactions: []*pb.Transaction{{Mutations: []*pb.Mutation{
		{Key: []byte("first"), Value: []byte("amount=1200")}, {Key: []byte("second"), Value: []byte("amount=700")},
	}}}}
	encoded, err := sent.MarshalVT()
	require.NoError(t, err)
	var received pb.WatchResponse
	require.NoError(t, received.UnmarshalVTUnsafe(encoded))
	mutations := convertWatchResponse(&received, 0).Transactions[0].Mutations
	mutations[0].Key = append(mutations[0].Key, "/cached"...)
	mutations[0].Value = append(mutations[0].Value, ",currency=EUR"...)
	requireEqual(t, "first value", string(mutations[0].Value), "amount=1200,currency=EUR")
	requireEqual(t, "second key", string(mutations[1].Key), "second")
}

func TestRangesAndWatchesCopyTheirBounds(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	cluster.modify(func() { cluster.rows = map[string]string{"a1": "", "a2": "", "a3": "", "a4": "", "b1": ""} })
	prefix := []byte("a")
	keyRange := PrefixRange(prefix)
	watch, _ := WatchOptions{Prefix: prefix, Resume: prefix}.toProto()
	prefix[0] = 'b'
	requireEqual(t, "prefix and token of the watch", string(watch.Prefix)+string(watch.ResumeToken), "aa")
	var keys []string
	for row, err := range db.Scan(newTestContext(t), keyRange) {
		require.NoError(t, err)
		keys, keyRange.End[0] = append(keys, string(row.Key)), 'z'
	}
	requireEqual(t, "scanned keys", keys, []string{"a1", "a2", "a3", "a4"})
}

func TestAssigningAnEarlierValueKeepsLaterCopies(t *testing.T) {
	var transaction OneShot
	transaction.Put([]byte("common"), nil)
	prefix := transaction
	var copies []OneShot
	for _, key := range []string{"a", "b"} {
		transaction.Put([]byte(key), nil)
		copies, transaction = append(copies, transaction), prefix
	}
	require.Equal(t, "common= a=", formatMutations(copies[0].mutations))
	require.Equal(t, "common= b=", formatMutations(copies[1].mutations))
}
