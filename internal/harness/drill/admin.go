package drill

import (
	"context"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker/recorder"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// checkReconciliationLog checks the log against the lost freight commits, and returns it for the checker.
func (t *trial) checkReconciliationLog(lostCommits []workload.CommitPoint) []checker.LogEntry {
	var log []*pb.LostTransaction
	t.waitUntil("the reconciliation log", func(ctx context.Context) (err error) {
		log, err = recorder.ReadReconciliationLog(ctx, t.clientConfig)
		return err
	})
	entries, violations := recorder.CheckReconciliationLog(log, t.listForkPoints(), lostCommits)
	t.violations = append(t.violations, violations...)
	return entries
}

func (t *trial) listForkPoints() (points []workload.CommitPoint) {
	for _, f := range t.forks {
		points = append(points, f.point)
	}
	return points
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
