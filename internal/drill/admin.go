package drill

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/checker"
	"github.com/jinhai-freight/plimsoll/internal/workload"
)

// checkReconciliationLog checks the log against the lost freight commits, and returns it for the checker.
func (t *trial) checkReconciliationLog(lostCommits []workload.CommitPoint) (entries []checker.LogEntry) {
	// Commits on different shards can share a timestamp.
	loggedCounts := make(map[workload.CommitPoint]int)
	for _, lost := range t.readReconciliationLog() {
		point := workload.CommitPoint{Timeline: client.TimelineID(lost.Timeline), Timestamp: client.Timestamp(lost.CommitTimestamp)}
		loggedCounts[point]++
		isAboveFork := slices.ContainsFunc(t.forks, func(f *fork) bool { return f.point.Timeline == point.Timeline && f.point.Timestamp < point.Timestamp })
		if !isAboveFork || !lost.Complete || lost.State != pb.LostTransaction_PENDING {
			t.addViolation(checker.Reconciliation, "log entry %s is above a fork: %t, complete: %t, in state %v; expected true, true and PENDING",
				lost.Id, isAboveFork, lost.Complete, lost.State)
			return entries
		}
		entry := checker.LogEntry{TransactionID: hex.EncodeToString(lost.TransactionId)}
		for _, mutation := range lost.Mutations {
			entry.Keys = append(entry.Keys, string(mutation.Key))
		}
		entries = append(entries, entry)
	}
	for _, point := range lostCommits {
		if loggedCounts[point]--; loggedCounts[point] < 0 {
			t.addViolation(checker.Reconciliation, "freight: the lost commit at timestamp %d is not in the reconciliation log", point.Timestamp)
			break
		}
	}
	return entries
}

func (t *trial) readReconciliationLog() (log []*pb.LostTransaction) {
	t.waitUntil("the reconciliation log", func(ctx context.Context) error {
		connection, err := adminclient.ConnectToReconciliationLog(ctx, t.clientConfig, func(uint64) {})
		if err != nil {
			return err
		}
		defer connection.Close()
		if count := connection.Status.UnmergedLostBatchCount; count > 0 {
			return fmt.Errorf("%d batches are not merged", count)
		}
		log = nil
		for page, err := range connection.ListLostPages(ctx, &pb.ListLostTransactionsRequest{OmitValues: true, OmitChangedKeys: true}) {
			if err != nil {
				return err
			}
			log = append(log, page...)
		}
		return nil
	})
	return log
}

// compareDigests checks that all replicas of both sites are equal. Reads reach only the leaders.
func (t *trial) compareDigests() {
	t.waitUntil("the digests of all replicas", func(ctx context.Context) error {
		result, err := adminclient.VerifyReplicas(ctx, t.clientConfig, []string{t.primarySite, t.standbySite})
		switch {
		case err != nil:
			return err
		case result.MismatchCount > 0:
			t.addViolation(checker.FaultTolerance, "%d replicas differ: %q", result.MismatchCount, result.Problems)
		case !result.IsVerified:
			return fmt.Errorf("%q", result.Problems)
		}
		return nil
	})
}
