package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

const (
	orphanPrefix = "orphan/"
	// orphanValue is written by the orphans. The contending transactions append to it.
	orphanValue     = "o"
	orphanBatchSize = 500
	contenderCount  = 128
	orphanLagLimit  = 100 * time.Second
	// resolutionTargetMs counts from the moment at which all shards have leaders.
	resolutionTargetMs = 1000
)

// runOrphanedPrepares prepares PreparedCount transactions, each with exclusive locks
// on two shards, and kills their coordinator. The coordinator stays down until
// they are resolved and the rate has been measured.
func runOrphanedPrepares(t *trial) {
	coordinator, count := t.selectNode(t.primarySite), t.options.PreparedCount
	observer, pairs := t.listPeers(coordinator)[0], t.listOrphanKeys(count)
	ctx, stopSending := context.WithCancel(t.ctx)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stopSending()

	t.setFaults(faults.Set{HeldCommitCount: math.MaxInt32}, coordinator)
	stream, err := pb.NewKeyValueClient(t.connections[coordinator].ClientConn).Batch(ctx)
	t.require(err)
	senders.Go(func() { sendOrphans(stream, pairs) })
	t.waitForMetric(float64(count), []kv.NodeID{coordinator}, "held_commits_total")
	contentionErrors := make([]error, contenderCount)
	for index := range contenderCount {
		senders.Go(func() { contentionErrors[index] = t.contendForKeys(ctx, pairs) })
	}
	heldCount := t.fetchMetric([]kv.NodeID{coordinator}, "held_commits_total")
	t.waitForStatus(observer, "two undecided prepares per held transaction", func(status *pb.SiteStatus) bool { return countInDoubt(status) >= 2*count })
	t.report.InDoubtCount = &heldCount

	start, loadOffset := t.getTime(), t.load.Elapsed()
	t.killNodes(coordinator)
	t.waitForStatus(observer, "new leaders", func(status *pb.SiteStatus) bool { return status.Available && countLedShards(status, coordinator) == 0 })
	elected := t.getTime()
	t.measureResolution(start, observer)
	t.report.addTarget("resolution_after_election_ms", toMilliseconds(t.getTime()-elected), resolutionTargetMs)
	t.sleep(t.options.FaultDuration)
	t.recordRecovery(loadOffset)

	stopSending()
	senders.Wait()
	if err := errors.Join(contentionErrors...); err != nil {
		t.addViolation(checker.Atomicity, "%v", err)
	}
	t.checkOrphans(pairs)
	t.startNodes(coordinator)
}

func countInDoubt(status *pb.SiteStatus) (count int) {
	for _, shard := range status.Shards {
		count += int(shard.InDoubtCount)
	}
	return count
}

// listOrphanKeys returns count pairs of keys that are on different shards.
func (t *trial) listOrphanKeys(count int) (pairs [][][]byte) {
	if t.database.ShardCount() < 2 {
		t.fail("the scenario needs at least 2 shards")
	}
	for index := 0; len(pairs) < count; index++ {
		first, second := fmt.Appendf(nil, "%s%d/a", orphanPrefix, index), fmt.Appendf(nil, "%s%d/b", orphanPrefix, index)
		if t.database.ShardOfKey(first) != t.database.ShardOfKey(second) {
			pairs = append(pairs, [][]byte{first, second})
		}
	}
	return pairs
}

// sendOrphans sends one commit per pair, and repeats those that are refused, until the stream ends.
// A held commit gets no response. The Go client would neither choose the node nor leave it unresolved.
func sendOrphans(stream pb.KeyValue_BatchClient, pairs [][][]byte) {
	unsent := make(chan uint64, len(pairs))
	for index := range pairs {
		unsent <- uint64(index)
	}
	var receiver sync.WaitGroup
	defer receiver.Wait()
	receiver.Go(func() {
		defer close(unsent)
		for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
			for _, response := range batch.Responses {
				if code := response.Error.GetCode(); code == pb.Error_THROTTLED || code == pb.Error_UNAVAILABLE {
					unsent <- response.Id
				}
			}
		}
	})
	var batch pb.BatchRequest
	for index := range unsent {
		commit := new(pb.CommitRequest)
		for _, key := range pairs[index] {
			commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: []byte(orphanValue)})
		}
		if batch.Requests = append(batch.Requests, &pb.Request{Id: index, Commit: commit}); len(batch.Requests) == orphanBatchSize || len(unsent) == 0 {
			if stream.Send(batch.CloneVT()) != nil {
				return
			}
			batch.Requests = nil
			time.Sleep(time.Millisecond)
		}
	}
}

// contendForKeys rewrites random pairs until ctx ends. It returns an error if it reads half of a transaction.
func (t *trial) contendForKeys(ctx context.Context, pairs [][][]byte) (violation error) {
	for ctx.Err() == nil && violation == nil {
		keys := pairs[rand.IntN(len(pairs))]
		// Any other error only means that this update did not happen, or may not have.
		_ = t.database.Update(ctx, func(txn *client.Txn) error {
			values, err := txn.GetMany(keys)
			if err != nil {
				return err
			}
			if !bytes.Equal(values[0].Data, values[1].Data) {
				violation = fmt.Errorf("keys %q hold %q and %q, expected equal values", keys, values[0].Data, values[1].Data)
			}
			for _, key := range keys {
				txn.Put(key, fmt.Appendf(nil, "%s+", values[0].Data))
			}
			return violation
		})
		time.Sleep(time.Duration(rand.Float64() * 2 * contenderCount / min(t.options.Rate, maxRecordedRate) * float64(time.Second)))
	}
	return violation
}

// checkOrphans checks that each pair is whole, and that the orphans committed, as their votes require.
func (t *trial) checkOrphans(pairs [][][]byte) {
	values := make(map[string]string)
	t.waitUntil("the orphans' rows", func(ctx context.Context) error {
		for row, err := range t.database.Scan(ctx, client.PrefixRange([]byte(orphanPrefix))) {
			if err != nil {
				return err
			}
			values[string(row.Key)] = string(row.Value)
		}
		return nil
	})
	committedCount := 0
	for _, keys := range pairs {
		first, second := values[string(keys[0])], values[string(keys[1])]
		if first != second {
			t.addViolation(checker.Atomicity, "keys %q end as %q and %q, expected equal values", keys, first, second)
			return
		}
		if bytes.HasPrefix([]byte(first), []byte(orphanValue)) {
			committedCount++
		}
	}
	t.report.Details["committed_orphan_count"] = float64(committedCount)
}
