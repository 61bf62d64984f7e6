package cli

import (
	"context"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// waitForMerge returns the primary's status once the site that a backup reads has every lost commit in its reconciliation log,
// or merging has stalled. After a failover or a detachment, those commits are in no snapshot until they are merged.
// If the node fails meanwhile, it asks another. With an error, it returns the last status, or nil if the primary has never answered.
func (a *app) waitForMerge(ctx context.Context, isStandby bool, onProgress func(batchCount uint64)) (status *pb.SiteStatus, _ error) {
	config, err := a.loadClientConfig()
	if err != nil {
		return nil, err
	}
	var lastReplyTime time.Time
	for {
		connection, err := adminclient.ConnectToSite(ctx, config, adminclient.SiteSelector{Role: pb.SiteRole_PRIMARY})
		if err == nil {
			firstStatus := connection.Status
			err = connection.WaitForMerge(ctx, isStandby, onProgress)
			connection.Close()
			if status == nil || connection.Status != firstStatus {
				lastReplyTime = time.Now()
			}
			status = connection.Status
		}
		if err == nil || status == nil || ctx.Err() != nil || time.Since(lastReplyTime) > timing.MergeStallTimeout {
			return status, err
		}
		time.Sleep(timing.MergePollInterval)
	}
}

// countBatchesOutsideBackup waits for the merge, and returns the number of lost batches that a snapshot with options would still lack.
func (a *app) countBatchesOutsideBackup(ctx context.Context, db *client.Client, options client.SnapshotOptions) (uint64, error) {
	status, err := a.waitForMerge(ctx, options.Standby, a.newMergeReporter())
	if err != nil && !options.Standby {
		// The client waits for a primary that is starting, and repeats its request on another node.
		snapshot, pinErr := db.OpenSnapshot(ctx, options)
		if pinErr != nil {
			return 0, fmt.Errorf("pin a snapshot: %w", pinErr)
		}
		snapshot.Close()
		if status, err = a.waitForMerge(ctx, false, a.newMergeReporter()); err != nil {
			return 0, err
		}
	}
	// A standby's backup must work without the primary.
	cause := "the primary does not answer, so it is unknown whether all lost commits are merged"
	if err == nil {
		cause = adminclient.DescribeMissingEntries(status)
	}
	if cause != "" {
		a.reportProgress("Warning: the backup may lack reconciliation entries: %s; see `plimsoll status`.", cause)
	}
	if options.Standby {
		return status.GetLostBatchCount(), nil
	}
	return status.UnmergedLostBatchCount, nil
}
