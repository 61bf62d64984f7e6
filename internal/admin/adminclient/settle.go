package adminclient

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

// settlement divides one apply or dismiss of any number of entries into requests.
type settlement struct {
	*Connection
	request *pb.SettleLostTransactionsRequest
	// selection is nil for all pending entries.
	selection *reconcile.IDSet
	blockers  *reconcile.Blockers
	onResult  func(id, failure string)
	// previewed has the writes of a dry run's earlier requests.
	previewed reconcile.PreviewedRows
	// hasSentEntries means that the node has made the checks of a first request, which cover the whole log.
	hasSentEntries bool
}

// SettleEntries sends request for the entries of selection or, if that is nil, for every pending one.
// It passes each entry's ID to onResult, with an empty failure if the entry was settled.
func (c *Connection) SettleEntries(
	ctx context.Context, request *pb.SettleLostTransactionsRequest, selection *reconcile.IDSet, onResult func(id, failure string),
) error {
	if err := c.CheckSettleOptions(request); err != nil {
		return err
	}
	c = &Connection{AdminClient: retryingLogReader{c.AdminClient}, Status: c.Status}
	s := &settlement{Connection: c, request: request.CloneVT(), selection: selection, blockers: reconcile.NewBlockers(request), onResult: onResult}
	s.request.Timeline, s.previewed = c.Status.Timeline, reconcile.PreviewedRows{}
	if selection == nil {
		return s.settleInCommitOrder(ctx)
	}
	err := selection.Resolve(func(yield func([]*pb.LostTransaction, error) bool) {
		// This call joins the entries that are parts of one transaction.
		if _, err := c.SummarizeLostTransactions(ctx, &pb.SummarizeLostTransactionsRequest{}); yield(nil, err) {
			c.ListLostPages(ctx, newKeyListing())(yield)
		}
	})
	if err != nil {
		return err
	}
	// The node would scan the whole log for each request, and keep the commit order only within one.
	if s.isApplying() && selection.Len() > reconcile.MaxPageSize {
		return s.applyLargeSelection(ctx)
	}
	for ids := range selection.ListRemaining() {
		if _, err := s.sendRequest(ctx, ids); err != nil {
			return err
		}
	}
	return nil
}

// CheckSettleOptions returns an error if a node could ignore a field of request, and so apply what it must not.
// The node's own version proves nothing, because it can be rolled back between two requests.
func (c *Connection) CheckSettleOptions(request *pb.SettleLostTransactionsRequest) error {
	if (request.DryRun || request.OnlyUnaffected) && !c.knowsSettleOptions() {
		return fmt.Errorf("the checks for repeats and --dry-run need deployment version %d, and the deployment is at %d, whose nodes may apply entries that clients have repeated: "+
			"run `plimsoll upgrade finalize`, or pass the IDs of reviewed entries with --allow-affected", version.V5, c.Status.DeploymentVersion)
	}
	return nil
}

func (c *Connection) knowsSettleOptions() bool {
	return c.Status.DeploymentVersion >= uint32(version.V5)
}

func newKeyListing() *pb.ListLostTransactionsRequest {
	return &pb.ListLostTransactionsRequest{Limit: reconcile.MaxPageSize, OmitValues: true, OmitChangedKeys: true, IncludePurged: true}
}

func (s *settlement) isApplying() bool { return s.request.State == pb.LostTransaction_APPLIED }

func (s *settlement) applyLargeSelection(ctx context.Context) error {
	if err := s.settleInCommitOrder(ctx); err != nil {
		return err
	}
	for ids := range s.selection.ListRemaining() {
		for _, id := range ids {
			s.onResult(id, reconcile.ErrNoSuchEntry.Error())
		}
	}
	return nil
}

// settleInCommitOrder makes one pass over the log.
func (s *settlement) settleInCommitOrder(ctx context.Context) error {
	summary, err := s.SummarizeLostTransactions(ctx, &pb.SummarizeLostTransactionsRequest{})
	if err != nil {
		return err
	}
	// While entries can be merged into the pages that have been passed, each request checks those pages again.
	// So it does if the node may ignore the timeline, whose end can undo them.
	skipsPassedPages := summary.IncompleteReason == "" && s.knowsSettleOptions() || s.request.DryRun
	for page, err := range s.ListLostPagesInCommitOrder(ctx, newKeyListing(), summary) {
		if err != nil {
			return err
		}
		for entries := range slices.Chunk(page, reconcile.MaxPageSize) {
			if err := s.settlePage(ctx, entries); err != nil {
				return err
			}
			if skipsPassedPages && s.hasSentEntries {
				s.request.CheckedUpTo = entries[len(entries)-1].Id
			}
		}
	}
	// An empty request proves that all pages were of one timeline. It also waits for the standby, which may lack the dismissals of an earlier run.
	s.request.PreviewedRows = nil
	_, err = s.sendRequest(ctx, nil)
	return err
}

// settlePage settles the selected entries of page that no earlier entry blocks.
func (s *settlement) settlePage(ctx context.Context, page []*pb.LostTransaction) error {
	var sent []*pb.LostTransaction
	var ids []string
	for _, entry := range page {
		if s.admitEntry(entry) {
			sent, ids = append(sent, entry), append(ids, entry.Id)
		} else {
			s.recordState(entry, entry.State)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	s.request.PreviewedRows = s.previewed.Select(sent)
	failures, err := s.sendRequest(ctx, ids)
	for index, failure := range failures {
		state := sent[index].State
		if failure == "" {
			state = s.request.State
		}
		s.recordState(sent[index], state)
	}
	s.hasSentEntries = true
	return err
}

// admitEntry reports whether entry is selected and not blocked. It reports a blocked one to onResult.
func (s *settlement) admitEntry(entry *pb.LostTransaction) bool {
	isPending := entry.State == pb.LostTransaction_PENDING
	if isSelected := s.selection == nil && isPending || s.selection != nil && s.selection.Take(entry.Id); !isSelected {
		return false
	}
	if err := s.blockers.Check(entry); err != nil && isPending {
		s.onResult(entry.Id, err.Error())
		return false
	}
	return true
}

func (s *settlement) recordState(entry *pb.LostTransaction, state pb.LostTransaction_State) {
	if s.isApplying() {
		s.blockers.Add(entry, state)
	}
}

func (s *settlement) sendRequest(ctx context.Context, ids []string) (failures []string, _ error) {
	s.request.Ids = ids
	response, err := s.SettleLostTransactions(ctx, s.request)
	s.previewed.Add(response.GetPreviewedRows())
	for index, failure := range response.GetErrors() {
		s.onResult(ids[index], failure)
	}
	return response.GetErrors(), err
}
