package cli

import (
	"context"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

// waitForMerge returns the primary's status once the site that a backup reads has every lost commit in its reconciliation log,
// or merging has stalled. After a failover or a detachment, those commits are in no snapshot until they are merged.
func (a *app) waitForMerge(ctx context.Context, isStandby bool, onProgress func(batchCount uint64)) (*pb.SiteStatus, error) {
	config, err := a.loadClientConfig()
	if err != nil {
		return nil, err
	}
	connection, err := adminclient.ConnectToSite(ctx, config, adminclient.SiteSelector{Role: pb.SiteRole_PRIMARY})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	err = connection.WaitForMerge(ctx, isStandby, onProgress)
	return connection.Status, err
}

// countBatchesOutsideBackup waits for the merge, and returns the number of lost batches that a snapshot with options would still lack.
func (a *app) countBatchesOutsideBackup(ctx context.Context, db *client.Client, options client.SnapshotOptions) (uint64, error) {
	status, err := a.waitForMerge(ctx, options.Standby, a.newMergeReporter())
	if options.Standby {
		// A standby's backup must work without the primary, and then nothing is being merged.
		return status.GetLostBatchCount(), nil
	}
	if err != nil {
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
	if cause := adminclient.DescribeMissingEntries(status); cause != "" {
		a.reportProgress("Warning: the backup may lack reconciliation entries: %s; see `plimsoll status`.", cause)
	}
	return status.UnmergedLostBatchCount, nil
}
