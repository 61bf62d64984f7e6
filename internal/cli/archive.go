package cli

import (
	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func newDiscardArchiveCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "discard-archive --force",
		Short: "Free the disk space of the commits that the standby lacks",
		Long: `Free the disk space of the commits that the standby lacks.

While the lag limit is lifted, the primary archives those commits, so that they
can be exported whole after a failover. It refuses writes once the archive is full.
This command needs only the primary. It deletes the archive, and none is kept until
the limit returns. No row changes, and the standby can still catch up. If it is
promoted first, lost commits may be exported only as rows, which cannot be applied.`,
		Args: cobra.NoArgs,
	}
	p := newProcedureCommand(a, pb.ProcedureKind_DISCARD_COMMIT_ARCHIVE, command, findPrimarySite)
	command.Flags().StringVar(&p.site, "site", "", "`name` of the primary site (default: found by its role)")
	command.Flags().BoolVar(&p.request.Force, "force", false, "give up the export of lost commits as whole transactions")
	return command
}
