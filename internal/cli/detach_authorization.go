package cli

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

const detachOverrideAdvice = "; " + wire.OverrideAdvice

// authorize returns why the old deployment may accept writes beside the new one, or "". state is the newest on the disks.
// Unless isDryRun is set, a running other site records that it must not be promoted.
func (d *detachCommand) authorize(ctx context.Context, state *wire.SiteState, original originalDeployment, isDryRun bool) (obstacle string, err error) {
	clientConfig, err := d.loadClientConfig()
	if err != nil {
		return "", fmt.Errorf("load the credentials for the old deployment, which is asked whether it still runs: %w", err)
	}
	for _, member := range state.Members {
		if !slices.Contains(clientConfig.Endpoints, member.ClientAddress) {
			clientConfig.Endpoints = append(clientConfig.Endpoints, member.ClientAddress)
		}
	}
	if original.IsOtherSiteDetached {
		return "the other site has been detached as a writable deployment", nil
	}
	// The override speaks only for those that do not answer.
	var otherSite string
	replies := adminclient.FetchAllStatuses(ctx, clientConfig)
	for _, reply := range replies {
		switch status := reply.Status; {
		case status == nil || adminclient.IsFromNonMember(status):
		case status.Site == d.site:
			return "", fmt.Errorf("node %d is running: stop all nodes of site %q first", status.NodeId, d.site)
		case status.Role == pb.SiteRole_PRIMARY:
			return fmt.Sprintf("site %q is running as the primary", status.Site), nil
		default:
			otherSite = status.Site
		}
	}
	if obstacle = d.findUnprovenStop(state); obstacle != "" && !d.allowsUnreportedLoss {
		return obstacle + detachOverrideAdvice, ctx.Err()
	}
	silentAddresses := slices.Clone(original.SiteAddresses)
	// A majority of lost nodes that boots again would get its leases from a witness that has kept running.
	isLost := func(node kv.NodeID) bool { return !slices.Contains(d.survivors, node) }
	if otherSite == "" || placement.IsMajority(state.Control, isLost) {
		silentAddresses = append(silentAddresses, original.ArbiterAddresses...)
	}
	silentAddresses = slices.DeleteFunc(silentAddresses, func(address string) bool {
		return slices.ContainsFunc(replies, func(reply adminclient.Reply) bool { return reply.Endpoint == address && reply.Status != nil })
	})
	if running := findRunningProcesses(ctx, silentAddresses); running != "" {
		return running, ctx.Err()
	}
	if otherSite != "" {
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_RECORD_OTHER_SITE_DETACHED, DryRun: isDryRun}
		if _, err := adminclient.RunProcedure(ctx, clientConfig, otherSite, request, func(*pb.Procedure) {}); err != nil {
			// It may be promoting itself at this moment.
			return fmt.Sprintf("site %q is running, and has not agreed (%v)", otherSite, err), ctx.Err()
		}
	} else if state.HasOtherSite() || len(d.previous.Sites) > 1 {
		// The disks may precede `standby attach`, and that standby may have been promoted since.
		obstacle = "the other site does not answer"
	}
	// After an interruption, silence proves nothing.
	if obstacle == "" || d.allowsUnreportedLoss {
		return "", ctx.Err()
	}
	return obstacle + detachOverrideAdvice, ctx.Err()
}

// findUnprovenStop returns what may be running although the other site agrees, or "".
func (d *detachCommand) findUnprovenStop(state *wire.SiteState) string {
	if state.ReadOnlyCause == wire.ReadOnlyCause_READ_ONLY_NOT_AUTHORIZED {
		return "the deployment from which the site was first detached cannot be asked"
	}
	nodes := state.ListLocalNodes()
	for _, id := range d.lostNodes {
		// The disks may precede `node add`.
		if !slices.Contains(nodes, kv.NodeID(id)) && !slices.Contains(state.RemovedNodes, uint32(id)) {
			nodes = append(nodes, kv.NodeID(id))
		}
	}
	lostNodes := slices.DeleteFunc(nodes, func(id kv.NodeID) bool { return slices.Contains(d.survivors, id) })
	if len(lostNodes) > 0 {
		return fmt.Sprintf("the nodes %v may be running", lostNodes)
	}
	return ""
}
