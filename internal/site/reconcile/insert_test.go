package reconcile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// deleteRange writes the tombstones of a range that has no rows, as each shard does.
func (s *memorySite) deleteRange(keys kv.Range) {
	s.version++
	for shard := range kv.ShardID(memoryShardCount) {
		for mutation := range kv.Mutations(nil).WithRangeTombstones([]kv.Range{keys}, shard, memoryShardCount).All() {
			require.Equal(s.t, shard, kv.ShardOfKey(mutation.Key, memoryShardCount))
			s.setRow(string(mutation.Key), string(mutation.Payload), s.version)
		}
	}
}

func TestEntryThatCreatesRowNeedsConsent(t *testing.T) {
	for _, overwrites := range []bool{false, true} {
		s := newMemorySite(t)
		s.setRow("old", "1", 50)
		var ids []string
		for index, script := range []string{"put old 2", "put a 1", "add b 1", "delete c", "delete old", "put old 3"} {
			ids = append(ids, s.mergeScript(kv.Timestamp(110+index), kv.Unconditional, script))
		}
		request := &pb.SettleLostTransactionsRequest{Ids: ids, OnlyUnaffected: true, OverwriteUnconditional: overwrites}
		s.requireResults(request, "", `creates key "a"`, `creates key "b"`, "", "", `creates key "old"`)
		s.requireResults(newUnaffectedRequest(ids[1], ids[5]), "", "")
		s.requireResults(&pb.SettleLostTransactionsRequest{Ids: ids[2:3]}, "")
	}
}

func TestOverwriteDoesNotRecreateRowThatIsDeletedDuringApply(t *testing.T) {
	s := newMemorySite(t)
	s.setRow("k", "1", 500)
	request := &pb.SettleLostTransactionsRequest{
		Ids: []string{s.mergeScript(110, kv.Unconditional, "put k 2")}, State: pb.LostTransaction_APPLIED, OnlyUnaffected: true, OverwriteUnconditional: true,
	}
	s.beforeCommit = func() { s.writeAsClient(pb.Mutation_DELETE, "k") }
	response, err := s.log.Settle(t.Context(), request)
	require.NoError(t, err)
	require.Contains(t, response.Errors[0], "creates key")
}

func TestKeyInDeletedRangeCountsAsChanged(t *testing.T) {
	// Many keys replace the scans of their buckets by one scan of all.
	for _, keyCount := range []int{1, 2 * maxScannedBucketCount} {
		for _, prefix := range []string{"shipment/7/", "shipment/{7}/"} {
			s, script := newMemorySite(t), "put "+prefix+"event 1"
			for index := range keyCount - 1 {
				script += fmt.Sprintf("; put other/%d 1", index)
			}
			covered, adjacent := s.mergeScript(110, kv.Unconditional, script), s.mergeScript(120, kv.Unconditional, "put "+prefix+"f 1")
			s.deleteRange(kv.Range{Start: []byte(prefix + "event"), End: []byte(prefix + "f")})
			require.Equal(t, [][]byte{[]byte(prefix + "event")}, s.getFirstEntry().ChangedKeys)
			s.requireResults(newUnaffectedRequest(covered, adjacent), "has been deleted since the fork", "")
			s.requireApply("has been deleted since the fork", false, covered)
			s.requireApply("", true, covered)
		}
	}
}

func TestRangeDeletionBeforeForkIsNoChange(t *testing.T) {
	s := newMemorySite(t)
	s.version = firstFork
	s.deleteRange(kv.PrefixRange([]byte("k")))
	s.version = 1000
	s.requireResults(newUnaffectedRequest(s.mergeScript(210, kv.Unconditional, "put k 1")), "")
}

func TestRangeDeletionDuringApplyIsNoticed(t *testing.T) {
	s := newMemorySite(t)
	request := newUnaffectedRequest(s.mergeScript(110, kv.Unconditional, "put k 1"))
	request.State, s.beforeCommit = pb.LostTransaction_APPLIED, func() { s.deleteRange(kv.PrefixRange([]byte("k"))) }
	response, err := s.log.Settle(t.Context(), request)
	require.NoError(t, err)
	require.Contains(t, response.Errors[0], "has been deleted since the fork")
}

func TestInsertNeedsItsIDIfRangesWereNotRecorded(t *testing.T) {
	s := newMemorySite(t)
	s.timelines[1].HasRangeTombstones = false
	id := s.mergeScript(110, kv.Unconditional, "put k 1")
	s.requireResults(newUnaffectedRequest(id), "precedes deployment version 5")
	s.requireApply("", false, id)
}

func TestEndOfRecordingOverridesInheritedState(t *testing.T) {
	s := newMemorySite(t)
	s.setRow(kv.RecordingEndKey, "", firstFork+50)
	ids := []string{s.mergeScript(110, kv.Unconditional, "put a 1"), s.mergeScript(210, kv.Unconditional, "put b 1")}
	require.Equal(t, [][]byte{[]byte("a")}, s.getFirstEntry().ChangedKeys)
	s.requireResults(newUnaffectedRequest(ids...), "does not reach back to the fork", "")
}
