package cli

import (
	"context"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func newUpgradeCommand(a *app) *cobra.Command {
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Let the nodes use the formats and features of their new binary",
		Long: `Let the nodes use the formats and features of their new binary.

Run this once every node of both sites and the witness have been restarted with it.
Until then, in a rolling upgrade, a node that has kept its disk can return to the
previous binary; afterwards it cannot.`,
		Args: cobra.NoArgs,
	}
	procedure := newProcedureCommand(a, pb.ProcedureKind_FINALIZE_UPGRADE, finalize, findSiteToFinalize)
	finalize.Flags().BoolVar(&procedure.request.Force, "force", false, "do not wait for a lagging standby, a silent witness, or silent nodes, which then need the new binary")
	finalize.Flags().StringVar(&procedure.site, "site", "", "`name` of the site that raises the version, which the other one follows (default: the primary)")
	return newParentCommand("upgrade", "Finish a rolling upgrade", finalize)
}

func findSiteToFinalize(ctx context.Context, p *procedureCommand, _ []string) (string, error) {
	return p.findSite(ctx, "running", hasRole(pb.SiteRole_PRIMARY), hasRole(pb.SiteRole_STANDBY), hasRole(pb.SiteRole_FENCED))
}
