package demo

import (
	"context"
	"fmt"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

func (d *demo) readReconciliationLog(ctx context.Context) error {
	d.printDetail("$ plimsoll reconcile list")
	connection, err := adminclient.ConnectToReconciliationLog(ctx, d.clientConfig, nil)
	if err != nil {
		return err
	}
	defer connection.Close()
	for page, err := range connection.ListLostPages(ctx, &pb.ListLostTransactionsRequest{}) {
		if err != nil {
			return err
		}
		d.logEntries = append(d.logEntries, page...)
	}
	d.report.ReconciliationEntryCount = len(d.logEntries)
	d.printDetail("%s lost transactions wait for an operator to apply or dismiss them.", formatCount(len(d.logEntries)))
	if len(d.logEntries) > 0 {
		d.printDetail("The first one:")
		for _, mutation := range d.logEntries[0].GetMutations() {
			d.printDetail("  %s", describeMutation(mutation))
		}
	}
	return nil
}

func describeMutation(mutation *pb.Mutation) string {
	text := fmt.Sprintf("%s %q", strings.ToLower(mutation.GetKind().String()), mutation.GetKey())
	if mutation.GetKind() == pb.Mutation_ADD {
		return fmt.Sprintf("%s %+d", text, mutation.GetAmount())
	}
	return fmt.Sprintf("%s (%d bytes)", text, len(mutation.GetValue()))
}

func (d *demo) verify(ctx context.Context) error {
	verdict, err := d.session.Verify(ctx, workload.VerifyOptions{Forks: []workload.CommitPoint{d.fork}})
	if err != nil {
		return err
	}
	replicas, err := adminclient.VerifyReplicas(ctx, d.clientConfig, []string{localcluster.West, localcluster.East})
	if err != nil {
		return err
	}
	violations := append([]string{}, verdict.Violations...)
	violations = append(violations, replicas.Problems...)
	violations = append(violations, checkReconciliationLog(d.logEntries, verdict.LostCommits)...)
	d.report.LostCommitCount, d.report.Violations, d.report.Verified = len(verdict.LostCommits), violations, len(violations) == 0
	for _, violation := range violations {
		d.printDetail("VIOLATION: %s", violation)
	}
	if d.report.Verified {
		d.printDetail("The %s acknowledged commits that the failover lost are all in the log, whole.", formatCount(d.report.LostCommitCount))
		d.printDetail("Every other one is in the data once and whole, and the accounts sum to zero.")
		d.printDetail("All %d replicas in the two sites agree on %s rows.", replicas.ReplicaCount, formatCount(int(replicas.RowCount)))
	}
	return nil
}

// checkReconciliationLog requires a complete entry for each lost commit, and no
// transaction twice. Several transactions can share a commit timestamp.
func checkReconciliationLog(entries []*pb.LostTransaction, lostCommits []workload.CommitPoint) (violations []string) {
	transactionIDs := make(map[string]bool, len(entries))
	entryCounts := make(map[workload.CommitPoint]int, len(entries))
	for _, entry := range entries {
		transactionIDs[string(entry.GetTransactionId())] = true
		if entry.GetComplete() {
			entryCounts[workload.CommitPoint{Timeline: client.TimelineID(entry.GetTimeline()), Timestamp: client.Timestamp(entry.GetCommitTimestamp())}]++
		}
	}
	if duplicateCount := len(entries) - len(transactionIDs); duplicateCount > 0 {
		violations = append(violations, fmt.Sprintf("%d entries of the reconciliation log repeat a transaction", duplicateCount))
	}
	missingCount := 0
	for _, commit := range lostCommits {
		if entryCounts[commit]--; entryCounts[commit] < 0 {
			missingCount++
		}
	}
	if missingCount > 0 {
		violations = append(violations, fmt.Sprintf("%d lost commits have no complete entry in the reconciliation log", missingCount))
	}
	return violations
}
