package cli

import (
	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

func newReconcilePurgeCommand(a *app) *cobra.Command {
	request := &pb.PurgeLostTransactionsRequest{}
	command := &cobra.Command{
		Use:   "purge",
		Short: "Delete the keys and values of all applied and dismissed entries",
		Long: `Delete the keys and values of all applied and dismissed entries.

Pending entries stay. Only the ID and the state of a purged entry are kept, so
that it can never be applied again. Run "reconcile export" first to keep a copy.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var purgedCount uint64
			err := a.withReconciliationLog(command.Context(), func(connection *adminclient.Connection) error {
				for request.Timeline = connection.Status.Timeline; ; {
					page, err := connection.PurgeLostTransactions(command.Context(), request)
					purgedCount += page.GetPurgedCount()
					if request.After = page.GetNext(); request.After == "" {
						return err
					}
				}
			})
			if err != nil {
				return err
			}
			format := "Purged %d entries."
			if request.DryRun {
				format = "%d entries would be purged."
			}
			return a.printLine(map[string]uint64{"purged_count": purgedCount}, format, purgedCount)
		},
	}
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "count the entries and delete nothing")
	return command
}
