package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/reconcile"
)

// maxReportedFailures bounds the entries that a bulk apply or dismiss names.
const maxReportedFailures = 20

func newReconcileCommand(a *app) *cobra.Command {
	return newParentCommand("reconcile", "Review the transactions that a forced failover lost",
		newReconcileListCommand(a), newReconcileExportCommand(a), newReconcileApplyCommand(a), newReconcileDismissCommand(a))
}

// withReconciliationLog runs action on the primary, once it has merged the lost commits of both sites.
func (a *app) withReconciliationLog(ctx context.Context, action func(*adminclient.Connection) error) error {
	clientConfig, err := a.loadClientConfig()
	if err != nil {
		return err
	}
	lastProgress := time.Now()
	connection, err := adminclient.ConnectToReconciliationLog(ctx, clientConfig, func(batchCount uint64) {
		if time.Since(lastProgress) >= time.Second {
			lastProgress = time.Now()
			a.reportProgress("merging lost commits into the reconciliation log: %d batches remain", batchCount)
		}
	})
	if err != nil {
		return err
	}
	defer connection.Close()
	if batchCount := connection.Status.UnmergedLostBatchCount; batchCount > 0 {
		a.reportProgress("Warning: %d batches of lost commits are not in the log yet; see `plimsoll status`.", batchCount)
	}
	err = action(connection)
	if rpcStatus, isRPCError := status.FromError(err); err != nil && isRPCError {
		return errors.New(rpcStatus.Message())
	}
	return err
}

// reportLostTransactions writes the size of the log to stderr.
func (a *app) reportLostTransactions(ctx context.Context) {
	err := a.withReconciliationLog(ctx, func(connection *adminclient.Connection) error {
		summary, err := connection.SummarizeLostTransactions(ctx, &pb.SummarizeLostTransactionsRequest{})
		if err == nil {
			a.reportProgress("%s", describeLostSummary(summary))
		}
		return err
	})
	if err != nil {
		a.reportProgress("Cannot read the reconciliation log: %v", err)
	}
}

func newReconcileListCommand(a *app) *cobra.Command {
	request := &pb.ListLostTransactionsRequest{OmitValues: true}
	var limit uint
	var includesSettled bool
	command := &cobra.Command{
		Use:   "list",
		Short: "Count the lost transactions, and list the first pending ones in commit order",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			request.PendingOnly = !includesSettled
			return a.withReconciliationLog(ctx, func(connection *adminclient.Connection) error {
				summary, err := connection.SummarizeLostTransactions(ctx, &pb.SummarizeLostTransactionsRequest{})
				if err != nil {
					return err
				}
				listing := lostListing{Summary: newLostSummaryRecord(summary), Transactions: []lostRecord{}}
				for page, err := range connection.ListLostPages(ctx, request) {
					if err != nil {
						return err
					}
					for _, entry := range page[:min(uint(len(page)), limit-uint(len(listing.Transactions)))] {
						listing.Transactions = append(listing.Transactions, newLostRecord(entry, false))
					}
					if uint(len(listing.Transactions)) == limit {
						break
					}
				}
				return a.print(listing, func(w io.Writer) { listing.writeText(w, summary) })
			})
		},
	}
	command.Flags().UintVar(&limit, "limit", 50, "maximum number of entries to list; export has all of them")
	command.Flags().StringVar(&request.After, "after", "", "start after the entry with this `ID`")
	command.Flags().BoolVar(&includesSettled, "all", false, "include applied and dismissed entries")
	return command
}

func newReconcileExportCommand(a *app) *cobra.Command {
	request := &pb.ListLostTransactionsRequest{Limit: reconcile.MaxPageSize}
	command := &cobra.Command{
		Use:   "export",
		Short: "Write every entry to stdout as JSON Lines, with its values, in commit order",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return a.withReconciliationLog(command.Context(), func(connection *adminclient.Connection) error {
				for page, err := range connection.ListLostPages(command.Context(), request) {
					if err != nil {
						return err
					}
					if err := writeLostRecords(a.stdout, page); err != nil {
						return err
					}
				}
				return nil
			})
		},
	}
	command.Flags().StringVar(&request.After, "after", "", "start after the entry with this `ID`, to continue an interrupted export")
	command.Flags().BoolVar(&request.PendingOnly, "pending", false, "leave out applied and dismissed entries")
	return command
}

func newReconcileApplyCommand(a *app) *cobra.Command {
	s := &settleCommand{app: a, state: pb.LostTransaction_APPLIED}
	command := s.bind(&cobra.Command{
		Use:   "apply ID... | --all",
		Short: "Write lost transactions to the primary, each atomically and at most once",
		Long: `Write lost transactions to the primary, each atomically and at most once.

An ID is an entry's ID, or the transaction ID that a client was given. Incomplete
entries are refused. So is an entry that would replace or delete a value that was
written since the fork, or create a key that was deleted since then, unless you
pass --overwrite. The transaction's original reads and conditions are not checked
again.`,
	})
	command.Flags().BoolVar(&s.overwrite, "overwrite", false, "undo writes and deletions made since the fork")
	return command
}

func newReconcileDismissCommand(a *app) *cobra.Command {
	s := &settleCommand{app: a, state: pb.LostTransaction_DISMISSED}
	return s.bind(&cobra.Command{Use: "dismiss ID... | --all", Short: "Mark lost transactions as never to be applied"})
}

// settleCommand applies or dismisses entries.
type settleCommand struct {
	*app
	state            pb.LostTransaction_State
	isAll, overwrite bool
	result           settleResult
}

type settleResult struct {
	SettledCount int `json:"settled_count"`
	FailedCount  int `json:"failed_count"`
	// Failures has the first maxReportedFailures.
	Failures []string `json:"failures"`
}

func (s *settleCommand) bind(command *cobra.Command) *cobra.Command {
	command.Flags().BoolVar(&s.isAll, "all", false, "every pending entry, in commit order")
	command.RunE = func(command *cobra.Command, ids []string) error {
		if s.isAll == (len(ids) > 0) {
			return errors.New("pass either entry IDs or --all")
		}
		s.result.Failures = []string{}
		ctx := command.Context()
		err := s.withReconciliationLog(ctx, func(connection *adminclient.Connection) error {
			if s.isAll {
				return s.settleAll(ctx, connection)
			}
			if err := resolveTransactionIDs(ctx, connection, ids); err != nil {
				return err
			}
			return s.settle(ctx, connection, ids)
		})
		if err != nil {
			return err
		}
		return s.printResult()
	}
	return command
}

func (s *settleCommand) settleAll(ctx context.Context, connection *adminclient.Connection) error {
	request := &pb.ListLostTransactionsRequest{Limit: reconcile.MaxPageSize, PendingOnly: true, OmitValues: true, OmitChangedKeys: true}
	lastProgress := time.Now()
	for page, err := range connection.ListLostPages(ctx, request) {
		if err != nil {
			return err
		}
		ids := make([]string, len(page))
		for index, entry := range page {
			ids[index] = entry.Id
		}
		if err := s.settle(ctx, connection, ids); err != nil {
			return err
		}
		if time.Since(lastProgress) >= time.Second {
			lastProgress = time.Now()
			s.reportProgress("%d entries done, %d refused", s.result.SettledCount, s.result.FailedCount)
		}
	}
	return nil
}

func (s *settleCommand) settle(ctx context.Context, connection *adminclient.Connection, ids []string) error {
	for chunk := range slices.Chunk(ids, reconcile.MaxPageSize) {
		response, err := connection.SettleLostTransactions(ctx, &pb.SettleLostTransactionsRequest{Ids: chunk, State: s.state, Overwrite: s.overwrite})
		if err != nil {
			return err
		}
		for index, failure := range response.Errors {
			if failure == "" {
				s.result.SettledCount++
			} else if s.result.FailedCount++; s.result.FailedCount <= maxReportedFailures {
				s.result.Failures = append(s.result.Failures, chunk[index]+": "+failure)
			}
		}
	}
	return nil
}

func (s *settleCommand) printResult() error {
	verb := strings.ToLower(s.state.String())
	if err := s.printLine(s.result, "%d entries %s.", s.result.SettledCount, verb); err != nil || s.result.FailedCount == 0 {
		return err
	}
	return fmt.Errorf("%d entries were not %s:\n  %s", s.result.FailedCount, verb, strings.Join(s.result.Failures, "\n  "))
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
