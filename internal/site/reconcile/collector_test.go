package reconcile

import (
	"bytes"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

func TestCollectorStartsOverWithNewLeaderAndNamesMergedBatches(t *testing.T) {
	const timeline = 7
	env := actortest.NewEnv(1)
	collector := NewCollector(env, 1, gateway.New(env, gateway.Config{NodeID: 1, ShardCount: 1}))
	collector.Receive(1, &wire.SiteState{Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: timeline}})
	assignLeader := func(leader uint32) {
		collector.Receive(1, &wire.LostSources{Timeline: timeline, Sources: []*wire.LostSource{{Leader: leader, BatchCount: 9}}})
		collector.Tick()
	}
	requireFetch := func(expectedSequence uint64, expectedDigests ...uint64) *wire.FetchLost {
		t.Helper()
		env.Flush(collector)
		fetches := actortest.Take[*wire.FetchLost](env)
		if len(fetches) != 1 || fetches[0].Message.Timeline != timeline || fetches[0].Message.AfterSequence != expectedSequence {
			t.Fatalf("the collector sent %v, expected one fetch on timeline %d after sequence %d", fetches, timeline, expectedSequence)
		}
		if digests := fetches[0].Message.MergedDigests; !slices.Equal(digests, expectedDigests) {
			t.Fatalf("the fetch has merged_digests %v, expected %v", digests, expectedDigests)
		}
		return fetches[0].Message
	}

	assignLeader(2)
	request := requireFetch(0)
	// The commit is below the fork, so merging it needs no gateway call.
	commits := new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, kv.Commit{Timestamp: 1}))
	lost := &wire.LostBatch{Sequence: 3, ForkTimestamp: 2, Batch: &wire.ChangeBatch{Commits: commits}}
	collector.Receive(2, &wire.FetchLostResult{RequestId: request.RequestId, Lost: []*wire.LostBatch{lost}})
	requireFetch(3)
	assignLeader(3)
	requireFetch(0, lost.ComputeDigest())

	// A new control leader of the other site lists no source at first.
	collector.Receive(1, &wire.LostSources{Timeline: timeline})
	assignLeader(3)
	requireFetch(0, lost.ComputeDigest())

	collector.Receive(1, &wire.SiteState{Mode: &wire.Mode{Version: 2, Role: wire.Role_ROLE_PRIMARY, Timeline: timeline}})
	assignLeader(3)
	requireFetch(0)
}

func TestSweeperFindsPendingEntryAtAnyPageBoundary(t *testing.T) {
	const entryCount = 3
	for pendingIndex := range entryCount + 1 {
		var rows []*pb.Row
		for index := range entryCount {
			id := entryID{timestamp: kv.Timestamp(index + 1)}
			for shard := range byte(2) {
				rows = append(rows, &pb.Row{Key: append(id.getPrefix(), 0, shard, 0, 0)})
			}
			if index != pendingIndex {
				rows = append(rows, &pb.Row{Key: id.getMarkKey(), Value: []byte{byte(pb.LostTransaction_APPLIED)}})
			}
		}
		for boundary := 1; boundary < len(rows); boundary++ {
			s := &sweeper{}
			isSettled := s.skipSettledEntries(&pb.ScanResponse{Rows: rows[:boundary], NextKey: rows[boundary].Key}) &&
				s.skipSettledEntries(&pb.ScanResponse{Rows: rows[boundary:]})
			pendingPrefix := entryID{timestamp: kv.Timestamp(pendingIndex + 1)}.getPrefix()
			if isSettled != (pendingIndex == entryCount) || !isSettled && !bytes.HasPrefix(s.remaining.Start, pendingPrefix) {
				t.Fatalf("with entry %d pending and a page of %d rows, the log is settled: %t, and the search resumes at %q",
					pendingIndex, boundary, isSettled, s.remaining.Start)
			}
		}
	}
}

func TestEmptyLogIsCountedOncePerControlTerm(t *testing.T) {
	collector, now := &Collector{}, time.Duration(0)
	var scannedTerms []uint64
	for _, term := range []uint64{1, 1, 3, 3} {
		now += minCountInterval
		collector.assignCount(&wire.LostSources{ControlTerm: term})
		if collector.counter.getNextScan(now) != nil {
			scannedTerms = append(scannedTerms, term)
			collector.counter.handleScan(&pb.ScanResponse{}, now)
		}
	}
	if expected := []uint64{1, 3}; !slices.Equal(scannedTerms, expected) {
		t.Errorf("the log was scanned in the terms %v, expected %v", scannedTerms, expected)
	}
}

// The link delivers one result with batches per second.
func TestSlowLinkCarriesEachLostBatchOnce(t *testing.T) {
	const shardCount = 16
	env := actortest.NewEnv(1)
	collector := NewCollector(env, 1, gateway.New(env, gateway.Config{NodeID: 1, ShardCount: shardCount}))
	collector.Receive(1, &wire.SiteState{Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: 7}})
	assignment := &wire.LostSources{Timeline: 7}
	for shard := range uint32(shardCount) {
		assignment.Sources = append(assignment.Sources, &wire.LostSource{Shard: shard, Leader: 2, BatchCount: 1})
	}
	commits := new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, kv.Commit{Timestamp: 1}))
	lost := &wire.LostBatch{Sequence: 1, ForkTimestamp: 2, Batch: &wire.ChangeBatch{Commits: commits}}
	var requestIDs []uint64
	for index := range shardCount {
		collector.Receive(1, assignment)
		collector.Tick()
		env.Flush(collector)
		for _, fetch := range actortest.Take[*wire.FetchLost](env) {
			if fetch.Message.AfterSequence == 0 {
				requestIDs = append(requestIDs, fetch.Message.RequestId)
			}
		}
		env.Clock += time.Second
		collector.Receive(2, &wire.FetchLostResult{RequestId: requestIDs[index], Lost: []*wire.LostBatch{lost}})
	}
	if len(requestIDs) != shardCount {
		t.Errorf("the first batches of %d shards were requested %d times", shardCount, len(requestIDs))
	}
}
