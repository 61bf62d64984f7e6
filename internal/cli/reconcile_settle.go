package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

// maxReportedFailures bounds the entries that the error of a bulk apply or dismiss names. The JSON output has all.
const maxReportedFailures = 100

func newReconcileApplyCommand(a *app) *cobra.Command {
	s := &settleCommand{app: a, state: pb.LostTransaction_APPLIED}
	command := s.bind(&cobra.Command{
		Use:   "apply ID... | --all",
		Short: "Write lost transactions to the primary, each atomically and at most once",
		Long: `Write lost transactions to the primary, each atomically and at most once.

An ID is an entry's ID, or the transaction ID that a client was given. Entries are
applied in commit order. These are refused and listed:

  - an incomplete entry;
  - an entry behind a pending one on the same key, unless both add to it;
  - likewise, an entry that reached the log after a later one was applied;
  - without --overwrite, an entry that would undo a client's write or deletion
    since the fork;
  - without its ID and --overwrite, a job's step that adds to a key, because
    running the job again repeats that step;
  - likewise, until the old primary has rejoined or been replaced, an entry from
    before the last failover, because that site may have dismissed it.

The original reads and conditions are not checked again. So --all --overwrite
still refuses a conflicting entry that had any, or may have: name it by its ID.`,
	})
	command.Flags().BoolVar(&s.overwrite, "overwrite", false, "undo writes and deletions made since the fork")
	return command
}

func newReconcileDismissCommand(a *app) *cobra.Command {
	s := &settleCommand{app: a, state: pb.LostTransaction_DISMISSED}
	return s.bind(&cobra.Command{Use: "dismiss ID... | --all", Short: "Mark lost transactions as never to be applied, and wait for the standby"})
}

// settleCommand applies or dismisses entries.
type settleCommand struct {
	*app
	state            pb.LostTransaction_State
	isAll, overwrite bool
	result           settleResult
}

type settleResult struct {
	SettledCount int      `json:"settled_count"`
	FailedCount  int      `json:"failed_count"`
	Failures     []string `json:"failures"`
}

func (s *settleCommand) bind(command *cobra.Command) *cobra.Command {
	command.Flags().BoolVar(&s.isAll, "all", false, "every pending entry, in commit order")
	command.RunE = func(command *cobra.Command, ids []string) error {
		if s.isAll == (len(ids) > 0) {
			return errors.New("pass either entry IDs or --all")
		}
		s.result.Failures = []string{}
		ctx := command.Context()
		err := s.withReconciliationLog(ctx, func(connection *adminclient.Connection) error { return s.settleEntries(ctx, connection, ids) })
		if err != nil {
			return err
		}
		return s.printResult()
	}
	return command
}

// recordOutcome counts the entry with the given ID. failure is empty if it was settled.
func (result *settleResult) recordOutcome(id, failure string) {
	if failure == "" {
		result.SettledCount++
		return
	}
	result.FailedCount++
	result.Failures = append(result.Failures, id+": "+failure)
}

func (s *settleCommand) settleEntries(ctx context.Context, connection *adminclient.Connection, ids []string) error {
	clientConfig, err := s.loadClientConfig()
	if err != nil {
		return err
	}
	if s.isAll {
		err = s.settleAll(ctx, connection)
	} else {
		err = s.settleByID(ctx, connection, ids)
	}
	if err != nil {
		return err
	}
	if err := job.CheckForFailover(ctx, clientConfig, client.TimelineID(connection.Status.Timeline)); err != nil {
		return fmt.Errorf("the command is incomplete, run it again: %w", err)
	}
	return nil
}

func (s *settleCommand) settleAll(ctx context.Context, connection *adminclient.Connection) error {
	listing := &pb.ListLostTransactionsRequest{Limit: reconcile.MaxPageSize, PendingOnly: true, OmitValues: true, OmitChangedKeys: true}
	request := &pb.SettleLostTransactionsRequest{State: s.state, OverwriteUnconditional: s.overwrite}
	blockers, lastProgress := reconcile.Blockers{}, time.Now()
	// Until the standby has caught up, entries can still be merged into the pages that have been passed.
	isLogComplete := !connection.Status.GetStandby().IsLimitLifted() && adminclient.DescribeMissingEntries(connection.Status) == ""
	summary, err := connection.SummarizeLostTransactions(ctx, &pb.SummarizeLostTransactionsRequest{})
	if err != nil {
		return err
	}
	for page, err := range connection.ListLostPagesInCommitOrder(ctx, listing, summary) {
		if err != nil {
			return err
		}
		for entries := range slices.Chunk(page, reconcile.MaxPageSize) {
			if err := s.settlePage(ctx, connection, request, entries, blockers); err != nil {
				return err
			}
			if isLogComplete {
				request.CheckedUpTo = entries[len(entries)-1].Id
			}
		}
		if time.Since(lastProgress) >= time.Second {
			lastProgress = time.Now()
			s.reportProgress("%d entries done, %d refused", s.result.SettledCount, s.result.FailedCount)
		}
	}
	if s.result.SettledCount == 0 && s.state == pb.LostTransaction_DISMISSED {
		// Even an empty request waits for the standby, which may lack the dismissals of an earlier run.
		return s.settlePage(ctx, connection, request, nil, blockers)
	}
	return nil
}

// settlePage sends request for the entries of page that no entry of an earlier page blocks, and adds those that stay pending to blockers.
func (s *settleCommand) settlePage(
	ctx context.Context, connection *adminclient.Connection, request *pb.SettleLostTransactionsRequest, page []*pb.LostTransaction, blockers reconcile.Blockers,
) error {
	recordOutcome := func(entry *pb.LostTransaction, failure string) {
		if s.result.recordOutcome(entry.Id, failure); failure != "" && s.state == pb.LostTransaction_APPLIED {
			blockers.Add(entry)
		}
	}
	var sent []*pb.LostTransaction
	request.Ids = nil
	for _, entry := range page {
		if err := blockers.Check(entry); err != nil {
			recordOutcome(entry, err.Error())
		} else {
			sent, request.Ids = append(sent, entry), append(request.Ids, entry.Id)
		}
	}
	response, err := connection.SettleLostTransactions(ctx, request)
	for index, failure := range response.GetErrors() {
		recordOutcome(sent[index], failure)
	}
	return err
}

func (s *settleCommand) settleByID(ctx context.Context, connection *adminclient.Connection, ids []string) error {
	if err := resolveTransactionIDs(ctx, connection, ids); err != nil {
		return err
	}
	slices.SortStableFunc(ids, reconcile.CompareIDs)
	for chunk := range slices.Chunk(slices.Compact(ids), reconcile.MaxPageSize) {
		response, err := connection.SettleLostTransactions(ctx, &pb.SettleLostTransactionsRequest{Ids: chunk, State: s.state, Overwrite: s.overwrite})
		if err != nil {
			return err
		}
		for index, failure := range response.Errors {
			s.result.recordOutcome(chunk[index], failure)
		}
	}
	return nil
}

func (s *settleCommand) printResult() error {
	verb := strings.ToLower(s.state.String())
	if err := s.printLine(s.result, "%d entries %s.", s.result.SettledCount, verb); err != nil || s.result.FailedCount == 0 {
		return err
	}
	failures := s.result.Failures
	if omittedCount := len(failures) - maxReportedFailures; omittedCount > 0 {
		failures = append(failures[:maxReportedFailures], fmt.Sprintf("and %d more, which --output json lists", omittedCount))
	}
	return fmt.Errorf("%d entries were not %s:\n  %s", s.result.FailedCount, verb, strings.Join(failures, "\n  "))
}

// resolveTransactionIDs replaces each bare transaction ID in ids by the ID of its entry.
func resolveTransactionIDs(ctx context.Context, connection *adminclient.Connection, ids []string) error {
	entryIDs := map[string][]string{}
	for _, id := range ids {
		if decoded, err := hex.DecodeString(id); err == nil && len(decoded) == kv.TxnIDBytes {
			entryIDs[strings.ToLower(id)] = nil
		}
	}
	if len(entryIDs) == 0 {
		return nil
	}
	// This call joins the entries that are parts of one transaction.
	if _, err := connection.SummarizeLostTransactions(ctx, &pb.SummarizeLostTransactionsRequest{}); err != nil {
		return err
	}
	for page, err := range connection.ListLostPages(ctx, &pb.ListLostTransactionsRequest{Limit: reconcile.MaxPageSize, OmitValues: true, OmitChangedKeys: true}) {
		if err != nil {
			return err
		}
		for _, entry := range page {
			id := hex.EncodeToString(entry.TransactionId)
			if matches, isRequested := entryIDs[id]; isRequested {
				entryIDs[id] = append(matches, entry.Id)
			}
		}
	}
	for index, id := range ids {
		switch matches, isTransactionID := entryIDs[strings.ToLower(id)]; {
		case !isTransactionID:
		case len(matches) == 0:
			return fmt.Errorf("the reconciliation log has no transaction %s", id)
		case len(matches) > 1:
			return fmt.Errorf("%d entries have the transaction ID %s: name one of %s", len(matches), id, strings.Join(matches, ", "))
		default:
			ids[index] = matches[0]
		}
	}
	return nil
}
