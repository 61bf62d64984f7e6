package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func newNodeCommand(a *app) *cobra.Command {
	add := &cobra.Command{
		Use:   "add ID...",
		Short: "Add running nodes to their site, and move replicas onto them",
		Long: `Add running nodes to their site, and move replicas onto them.

Each node must be in the configuration file with joins_later = true. The command
waits until the replicas are balanced; interrupting it does not stop the moves.`,
		Args: cobra.MinimumNArgs(1),
	}
	newProcedureCommand(a, pb.ProcedureKind_ADD_NODES, add, prepareNodeAddition)
	remove := &cobra.Command{
		Use:   "remove ID...",
		Short: "Move all replicas off nodes, which may be down, and remove them from their site",
		Long: `Move all replicas off nodes, which may be down, and remove them from their site.

If the standby cannot follow without the nodes, the command first lifts the lag
limit, which returns once the other nodes have been refilled from the primary.
It gives up the disks only of nodes that are down when it starts and stay down for
5 s. In a standby, only --force does so before their shards are refilled.
If a node fails for good during its removal, repeat the command. It
refuses a dead node that may hold the last copy of commits that a failover lost,
or of a shard while the primary cannot refill it.`,
		Args: cobra.MinimumNArgs(1),
	}
	p := newProcedureCommand(a, pb.ProcedureKind_REMOVE_NODES, remove, prepareNodeRemoval)
	remove.Flags().StringVar(&p.site, "site", "", "`name` of the nodes' site (default: found by membership)")
	remove.Flags().BoolVar(&p.request.Force, "force", false, "give up commits of which dead nodes may hold the last copy")
	p.addUnreportedLossFlag(remove)
	return newParentCommand("node", "Add or remove nodes, or recover from the loss of a majority", add, remove, newRecoverCommand(a))
}

func prepareNodeAddition(_ context.Context, p *procedureCommand, arguments []string) (string, error) {
	ids, err := parseNodeIDs(arguments)
	if err != nil {
		return "", err
	}
	cfg, err := p.loadConfig()
	if err != nil {
		return "", err
	}
	nodes := make([]config.Node, len(ids))
	for index, id := range ids {
		if nodes[index], err = cfg.FindNode(id); err != nil {
			return "", err
		}
	}
	p.request.Nodes = adminclient.DescribeNodes(nodes)
	return nodes[0].Site, nil
}

func prepareNodeRemoval(ctx context.Context, p *procedureCommand, arguments []string) (string, error) {
	site, err := findSiteOfNodes(ctx, p, arguments)
	if err != nil {
		return "", err
	}
	clientConfig, err := p.loadClientConfig()
	if err != nil {
		return "", err
	}
	prefix := ""
	if p.request.DryRun {
		prefix = "Dry run: "
	}
	return site, adminclient.PrepareRemoval(ctx, clientConfig, site, p.request, func(step string) { p.reportProgress("%s%s", prefix, step) })
}

// setRequestNodes parses arguments as node IDs, and puts them into the request.
func (p *procedureCommand) setRequestNodes(arguments []string) ([]kv.NodeID, error) {
	ids, err := parseNodeIDs(arguments)
	for _, id := range ids {
		p.request.Nodes = append(p.request.Nodes, &pb.NodeDescription{Id: uint32(id)})
	}
	return ids, err
}

func findSiteOfNodes(ctx context.Context, p *procedureCommand, arguments []string) (string, error) {
	ids, err := p.setRequestNodes(arguments)
	if err != nil {
		return "", err
	}
	if cfg, err := p.loadConfig(); err == nil && p.site == "" {
		if node, err := cfg.FindNode(ids[0]); err == nil {
			return node.Site, nil
		}
	}
	return p.findSite(ctx, fmt.Sprintf("the site of node %d", ids[0]), func(site *pb.SiteStatus) bool {
		return slices.ContainsFunc(site.Nodes, func(node *pb.NodeStatus) bool { return node.Id == uint32(ids[0]) })
	})
}

func parseNodeIDs(arguments []string) ([]kv.NodeID, error) {
	ids := make([]kv.NodeID, len(arguments))
	for index, argument := range arguments {
		id, err := strconv.ParseUint(argument, 10, 16)
		if err != nil || id == 0 {
			return nil, fmt.Errorf("node ID %q is not an integer from 1 to %d", argument, kv.MaxNodeID)
		}
		ids[index] = kv.NodeID(id)
	}
	return ids, nil
}

func newSiteCommand(a *app) *cobra.Command {
	setReplicas := &cobra.Command{
		Use:   "set-replicas COUNT",
		Short: "Change the number of replicas per shard, online",
		Args:  cobra.ExactArgs(1),
	}
	p := newProcedureCommand(a, pb.ProcedureKind_SET_REPLICA_COUNT, setReplicas, func(ctx context.Context, p *procedureCommand, arguments []string) (string, error) {
		count, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil {
			return "", fmt.Errorf("replica count %q is not a positive integer", arguments[0])
		}
		p.request.ReplicaCount = uint32(count)
		return findPrimarySite(ctx, p, nil)
	})
	setReplicas.Flags().StringVar(&p.site, "site", "", "`name` of the site (default: the primary)")
	return newParentCommand("site", "Change a site's settings, or detach it", setReplicas, newDetachCommand(a))
}
