package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func newUpgradeCommand(a *app) *cobra.Command {
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Let the nodes use the formats and features of their new binary",
		Long: `Let the nodes use the formats and features of their new binary.

Run this once every node of both sites has been restarted with it. Until then a
node can return to the previous binary; afterwards it cannot.`,
		Args: cobra.NoArgs,
	}
	procedure := newProcedureCommand(a, pb.ProcedureKind_FINALIZE_UPGRADE, finalize, findUpgradedPrimary)
	finalize.Flags().BoolVar(&procedure.request.Force, "force", false, "do not wait for silent nodes, which can then return only with the new binary")
	return newParentCommand("upgrade", "Finish a rolling upgrade", finalize)
}

// findUpgradedPrimary names an old node, because an old control leader would only call the procedure unknown.
func findUpgradedPrimary(ctx context.Context, p *procedureCommand, _ []string) (string, error) {
	replies, err := p.fetchStatuses(ctx)
	if err != nil {
		return "", err
	}
	for _, reply := range replies {
		if reply.Err == nil && reply.Status.DeploymentVersion == 0 {
			return "", fmt.Errorf("node %d supports only deployment version 1: restart it with the new binary", reply.Status.NodeId)
		}
	}
	return findPrimarySite(ctx, p, nil)
}
