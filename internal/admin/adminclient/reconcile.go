package adminclient

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

// ConnectToReconciliationLog connects to the primary and waits until its
// reconciliation log has every lost commit that the reachable shards hold.
// onProgress, which may be nil, gets the number of batches that remain. If
// merging stalls, it returns a connection for whose Status DescribeMissingEntries is not empty.
func ConnectToReconciliationLog(ctx context.Context, config client.Config, onProgress func(batchCount uint64)) (*Connection, error) {
	connection, err := ConnectToSite(ctx, config, SiteSelector{Role: plimsollv1.SiteRole_PRIMARY})
	if err != nil {
		return nil, err
	}
	if err := connection.WaitForMerge(ctx, false, onProgress); err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

// WaitForMerge updates c.Status, which is the primary's, until its reconciliation log has every lost commit that the reachable
// shards hold, or merging stalls. With includesStandby, it waits until the standby has the merged entries. onProgress may be nil.
// After an error, c.Status is the last one that was received.
func (c *Connection) WaitForMerge(ctx context.Context, includesStandby bool, onProgress func(batchCount uint64)) error {
	for lastProgress := time.Now(); time.Since(lastProgress) < timing.MergeStallTimeout; {
		previous := c.Status
		if DescribeMissingEntries(previous) == "" && (!includesStandby || previous.LostBatchCount == 0) {
			break
		}
		if onProgress != nil {
			onProgress(previous.UnmergedLostBatchCount)
		}
		time.Sleep(timing.MergePollInterval)
		status, err := c.GetStatus(ctx, &plimsollv1.GetStatusRequest{})
		if err != nil {
			return fmt.Errorf("wait for the reconciliation log: %w", err)
		}
		c.Status = status
		if c.Status.UnmergedLostBatchCount != previous.UnmergedLostBatchCount || c.Status.LostBatchCount < previous.LostBatchCount {
			lastProgress = time.Now()
		}
	}
	return nil
}

// DescribeMissingEntries returns why the primary's log may lack lost commits that its site or its standby holds, or "".
func DescribeMissingEntries(status *plimsollv1.SiteStatus) string {
	switch {
	case status.UnmergedLostBatchCount > 0:
		return fmt.Sprintf("%d batches of lost commits are not in the log yet", status.UnmergedLostBatchCount)
	case status.UnreportedShardCount > 0:
		return fmt.Sprintf("%d shards have not reported whether they hold lost commits", status.UnreportedShardCount)
	case !status.Available:
		return "the primary is unavailable, so it may hold lost commits that are not in the log yet"
	default:
		return ""
	}
}

// ListLostPages iterates over the pages of the reconciliation log, from request.After to its end.
func (c *Connection) ListLostPages(ctx context.Context, request *plimsollv1.ListLostTransactionsRequest) iter.Seq2[[]*plimsollv1.LostTransaction, error] {
	return func(yield func([]*plimsollv1.LostTransaction, error) bool) {
		for request := request.CloneVT(); ; {
			page, err := c.ListLostTransactions(ctx, request)
			if !yield(page.GetTransactions(), err) || page.GetNext() == "" {
				return
			}
			request.After = page.Next
		}
	}
}

func (c *Connection) listOrderGroups(ctx context.Context) ([]reconcile.OrderGroup, error) {
	var index reconcile.OrderIndex
	for page, err := range c.ListLostPages(ctx, newKeyListing()) {
		if err != nil {
			return nil, err
		}
		index.AddPage(page)
	}
	return index.Groups, nil
}

// ListLostPagesInCommitOrder is like ListLostPages, for a log with the given summary. If the order of the IDs
// is not the commit order, it reads the whole log at least twice, and a page may exceed request.Limit.
func (c *Connection) ListLostPagesInCommitOrder(
	ctx context.Context, request *plimsollv1.ListLostTransactionsRequest, summary *plimsollv1.LostTransactionSummary,
) iter.Seq2[[]*plimsollv1.LostTransaction, error] {
	if !summary.NeedsSorting {
		return c.ListLostPages(ctx, request)
	}
	return func(yield func([]*plimsollv1.LostTransaction, error) bool) {
		unfiltered, after := request.CloneVT(), request.After
		unfiltered.After, unfiltered.PendingOnly = "", false
		yieldPage := func(page []*plimsollv1.LostTransaction) bool {
			for ; after != "" && len(page) > 0; page = page[1:] {
				if page[0].Id == after {
					after = ""
				}
			}
			return yield(slices.DeleteFunc(page, func(entry *plimsollv1.LostTransaction) bool {
				return request.PendingOnly && entry.State != plimsollv1.LostTransaction_PENDING
			}), nil)
		}
		groups, err := c.listOrderGroups(ctx)
		if err != nil {
			yield(nil, err)
			return
		}
		for _, group := range groups {
			sorter := reconcile.Sorter{Group: group.Number}
			unfiltered.After = group.After
			for page, err := range c.ListLostPages(ctx, unfiltered) {
				if err != nil {
					yield(nil, err)
					return
				}
				if !yieldPage(sorter.AddPage(page)) {
					return
				}
				if len(page) > 0 && reconcile.CompareIDs(page[len(page)-1].Id, group.Last) > 0 {
					break
				}
			}
			if !yieldPage(sorter.Flush()) {
				return
			}
		}
		if after != "" {
			yield(nil, fmt.Errorf("the reconciliation log has no entry %s to start after", after))
		}
	}
}
