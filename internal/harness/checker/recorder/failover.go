package recorder

import (
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// ConvertLossWindow returns window on the clock of the history. It relies on the
// old primary having this machine's wall clock.
func (r *Recorder) ConvertLossWindow(window *pb.LossWindow) checker.Interval {
	start := r.ConvertTime(time.UnixMilli(window.GetStartUnixMs()))
	switch window.GetBound() {
	case pb.LossWindow_EMPTY:
		return checker.Interval{Start: -1, End: -1}
	case pb.LossWindow_OPEN_ENDED:
		return checker.Interval{Start: start, End: math.MaxInt64}
	default:
		return checker.Interval{Start: start, End: r.ConvertTime(time.UnixMilli(window.GetEndUnixMs() + 1))}
	}
}

// ReadReconciliationLog returns the primary's whole log, without values. It fails while batches are not merged.
func ReadReconciliationLog(ctx context.Context, config client.Config) (log []*pb.LostTransaction, err error) {
	connection, err := adminclient.ConnectToReconciliationLog(ctx, config, nil)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if count := connection.Status.UnmergedLostBatchCount; count > 0 {
		return nil, fmt.Errorf("%d batches are not merged", count)
	}
	for page, err := range connection.ListLostPages(ctx, &pb.ListLostTransactionsRequest{OmitValues: true, OmitChangedKeys: true}) {
		if err != nil {
			return nil, err
		}
		log = append(log, page...)
	}
	return log, nil
}

// CheckReconciliationLog checks that log holds lostCommits, which are those of
// the freight workload, and only complete, pending entries above one of forks. It
// returns the entries for checker.History.
func CheckReconciliationLog(log []*pb.LostTransaction, forks, lostCommits []workload.CommitPoint) (entries []checker.LogEntry, violations []checker.Violation) {
	newViolation := func(format string, arguments ...any) []checker.Violation {
		return []checker.Violation{{Promise: checker.Reconciliation, Description: fmt.Sprintf(format, arguments...)}}
	}
	// Commits on different shards can share a timestamp.
	loggedCounts := make(map[workload.CommitPoint]int)
	for _, lost := range log {
		point := workload.CommitPoint{Timeline: client.TimelineID(lost.Timeline), Timestamp: client.Timestamp(lost.CommitTimestamp)}
		loggedCounts[point]++
		isAboveFork := slices.ContainsFunc(forks, func(fork workload.CommitPoint) bool {
			return fork.Timeline == point.Timeline && fork.Timestamp < point.Timestamp
		})
		if !isAboveFork || !lost.Complete || lost.State != pb.LostTransaction_PENDING {
			return entries, newViolation("log entry %s is above a fork: %t, complete: %t, in state %v; expected true, true and PENDING",
				lost.Id, isAboveFork, lost.Complete, lost.State)
		}
		entry := checker.LogEntry{TransactionID: hex.EncodeToString(lost.TransactionId)}
		for _, mutation := range lost.Mutations {
			entry.Keys = append(entry.Keys, string(mutation.Key))
		}
		entries = append(entries, entry)
	}
	for _, point := range lostCommits {
		if loggedCounts[point]--; loggedCounts[point] < 0 {
			return entries, newViolation("freight: the lost commit at timestamp %d is not in the reconciliation log", point.Timestamp)
		}
	}
	return entries, nil
}
