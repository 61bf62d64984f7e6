package cli

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

func newReconcileCommand(a *app) *cobra.Command {
	return newParentCommand("reconcile", "Review the transactions that a forced failover lost",
		newReconcileListCommand(a), newReconcileShowCommand(a), newReconcileExportCommand(a),
		newReconcileApplyCommand(a), newReconcileDismissCommand(a), newReconcilePurgeCommand(a))
}

// withReconciliationLog runs action on the primary, once it has merged the lost commits of both sites.
func (a *app) withReconciliationLog(ctx context.Context, action func(*adminclient.Connection) error) error {
	clientConfig, err := a.loadClientConfig()
	if err != nil {
		return err
	}
	connection, err := adminclient.ConnectToReconciliationLog(ctx, clientConfig, a.newMergeReporter())
	if err != nil {
		return err
	}
	defer connection.Close()
	if cause := adminclient.DescribeMissingEntries(connection.Status); cause != "" {
		a.reportProgress("Warning: %s; see `plimsoll status`.", cause)
	}
	return unwrapRPCError(action(connection))
}

// newMergeReporter returns a function that reports the remaining batches of a merge, at most once a second.
func (a *app) newMergeReporter() func(batchCount uint64) {
	lastProgress := time.Now()
	return func(batchCount uint64) {
		if time.Since(lastProgress) >= time.Second {
			lastProgress = time.Now()
			a.reportProgress("merging lost commits into the reconciliation log: %d batches remain", batchCount)
		}
	}
}

// summarizeLog also warns of entries that the summary's read repair could not join.
func (a *app) summarizeLog(ctx context.Context, connection *adminclient.Connection) (*pb.LostTransactionSummary, error) {
	summary, err := connection.SummarizeLostTransactions(ctx, &pb.SummarizeLostTransactionsRequest{})
	if reason := summary.GetIncompleteReason(); strings.HasPrefix(reason, reconcile.UnjoinedReason) {
		a.reportProgress("Warning: %s.", reason)
	}
	return summary, err
}

// reportLostTransactions writes the size of the log to stderr.
func (a *app) reportLostTransactions(ctx context.Context) {
	err := a.withReconciliationLog(ctx, func(connection *adminclient.Connection) error {
		summary, err := connection.SummarizeLostTransactions(ctx, &pb.SummarizeLostTransactionsRequest{})
		switch {
		case err != nil:
		case adminclient.DescribeMissingEntries(connection.Status) != "":
			a.reportProgress("The reconciliation log is incomplete, with %d pending entries so far. Run `plimsoll reconcile list` later.", summary.PendingCount)
		default:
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
				summary, err := a.summarizeLog(ctx, connection)
				if err != nil {
					return err
				}
				listing := lostListing{Summary: newLostSummaryRecord(summary), Transactions: []lostRecord{}}
				for page, err := range connection.ListLostPagesInCommitOrder(ctx, request, summary) {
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
				summary, err := a.summarizeLog(command.Context(), connection)
				if err != nil {
					return err
				}
				for page, err := range connection.ListLostPagesInCommitOrder(command.Context(), request, summary) {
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
