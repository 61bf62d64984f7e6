package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newStandbyCommand(a *app) *cobra.Command {
	suspend := &cobra.Command{
		Use:   "suspend",
		Short: "Lift the lag limit, so that writes go on without the standby",
		Long: `Lift the lag limit, so that writes go on without the standby.

While it is lifted, a forced failover can lose any number of commits. The limit
returns by itself once the standby has fallen behind and caught up again.
With --node, it returns once those nodes have restarted or been removed, and the
standby has caught up.

The standby or the witness must agree first. Without a witness, the command can
also reach the standby on its own connection.`,
		Args: cobra.NoArgs,
	}
	nodes := suspend.Flags().StringSlice("node", nil, "`IDs` of the standby nodes that you will reboot or replace")
	prepareSuspension := func(ctx context.Context, p *procedureCommand, _ []string) (string, error) {
		if _, err := p.setRequestNodes(*nodes); err != nil {
			return "", err
		}
		return findPrimarySite(ctx, p, nil)
	}
	resume := &cobra.Command{Use: "resume", Short: "End a suspension as soon as the standby has caught up", Args: cobra.NoArgs}
	attach := &cobra.Command{
		Use:   "attach",
		Short: "Make the other site of the configuration file the standby",
		Long: `Make the other site of the configuration file the standby.

Use this for a deployment that had no standby, or to replace a standby that is
lost. The lag limit stays lifted until the standby has taken its first copy.`,
		Args: cobra.NoArgs,
	}
	for _, p := range []struct {
		kind       pb.ProcedureKind
		command    *cobra.Command
		chooseSite func(context.Context, *procedureCommand, []string) (string, error)
	}{
		{pb.ProcedureKind_SUSPEND_STANDBY, suspend, prepareSuspension},
		{pb.ProcedureKind_RESUME_STANDBY, resume, findPrimarySite},
		{pb.ProcedureKind_ATTACH_STANDBY, attach, prepareAttachment},
	} {
		procedure := newProcedureCommand(a, p.kind, p.command, p.chooseSite)
		p.command.Flags().StringVar(&procedure.site, "site", "", "`name` of the primary site (default: found by its role)")
		if p.kind == pb.ProcedureKind_SUSPEND_STANDBY {
			procedure.addUnreportedLossFlag(suspend)
		}
	}
	return newParentCommand("standby", "Suspend, resume or attach the standby site", suspend, resume, attach, newDiscardArchiveCommand(a))
}

func prepareAttachment(ctx context.Context, p *procedureCommand, _ []string) (string, error) {
	cfg, err := p.loadConfig()
	if err != nil {
		return "", err
	}
	primary, err := findPrimarySite(ctx, p, nil)
	if err != nil {
		return "", err
	}
	standby, exists := cfg.FindOtherSite(primary)
	if !exists {
		return "", fmt.Errorf("the configuration has no site other than %q: add the standby site and its nodes to it first", primary)
	}
	p.request.Nodes = adminclient.DescribeNodes(cfg.NodesOf(standby.Name))
	return primary, nil
}

func newSwitchoverCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "switchover",
		Short: "Exchange the roles of the sites without losing a commit",
		Long: `Exchange the roles of the sites without losing a commit.

The command first waits up to 5 s for the standby to catch up. Writes then pause
while the primary ships its last commits, and clients move to the new primary.
If that does not finish within seconds, the original primary resumes writes and
the command fails. If the link fails at the handover, the witness decides for one
site. Without one, no site accepts writes, and the command names the next steps.`,
		Args: cobra.NoArgs,
	}
	p := newProcedureCommand(a, pb.ProcedureKind_SWITCHOVER, command, func(ctx context.Context, p *procedureCommand, _ []string) (string, error) {
		isHandingOver := func(site *pb.SiteStatus) bool {
			return p.hasRun(pb.Procedure_RUNNING)(site) && site.Role != pb.SiteRole_PRIMARY
		}
		return p.findSite(ctx, "the primary", isHandingOver, hasRole(pb.SiteRole_PRIMARY))
	})
	command.Flags().StringVar(&p.site, "site", "", "`name` of the primary site; with it, a repeated command cannot switch back")
	command.Flags().BoolVar(&p.request.Force, "allow-fewer-replicas", false, "switch although the standby has fewer replicas per shard")
	return command
}

func newPromoteCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "promote --force",
		Short: "Make the standby the primary, although commits may be lost",
		Long: `Make the standby the primary, although commits may be lost.

The old primary is fenced if it answers. Commits that the standby does not have
whole are left out, and go to the reconciliation log. The result names the time
window that contains them. Run "plimsoll rejoin" when the old primary is back.
Unless the old primary or the witness answers, the command needs the override
below if that site may be running without a read lease. It refuses the override,
and a dry run warns, while it reaches that site as a working primary.

A site with fewer replicas per shard than the old primary serves only reads until
it has grown to that count. The command prints the window at once, and returns
when writes work, or as soon as it knows that the replicas do not fit the site.
If they do not, and the old primary works, it refuses beforehand.
--allow-fewer-replicas starts writes at once, also during that wait.`,
		Args: cobra.NoArgs,
	}
	p := newProcedureCommand(a, pb.ProcedureKind_PROMOTE, command, findSiteToPromote)
	command.Flags().StringVar(&p.site, "site", "", "`name` of the site to promote, which may be a fenced one (default: the standby)")
	command.Flags().BoolVar(&p.request.Force, "force", false, "accept the loss of acknowledged commits")
	p.addUnreportedLossFlag(command)
	command.Flags().BoolVar(&p.request.AllowFewerReplicas, "allow-fewer-replicas", false, "accept writes at once, even with fewer replicas per shard than the old primary")
	return command
}

func findSiteToPromote(ctx context.Context, p *procedureCommand, _ []string) (string, error) {
	if !p.request.Force && !p.request.DryRun {
		return "", errors.New("a promotion can lose acknowledged commits: pass --force, or use `plimsoll switchover` while both sites work")
	}
	if p.site == "" {
		// Unlike findSite, this does not wait for the nodes of a silent primary.
		if connection, err := p.connectToSite(ctx, adminclient.SiteSelector{Role: pb.SiteRole_STANDBY}); err == nil {
			if !connection.Status.PrimaryAwaitsRedundancy {
				p.connection = connection
				return connection.Status.Site, nil
			}
			// The command may be meant to end that wait, and must not reverse the promotion by default.
			_ = connection.Close()
			return "", fmt.Errorf("site %q has been promoted and waits for replicas, and site %q is its standby: choose one with --site",
				connection.Status.OtherSite, connection.Status.Site)
		}
	}
	isPromoted := func(site *pb.SiteStatus) bool {
		return (p.hasRun(pb.Procedure_SUCCEEDED)(site) || site.RedundancyWait != "") && site.Role == pb.SiteRole_PRIMARY
	}
	return p.findSite(ctx, "the standby", p.hasRun(pb.Procedure_RUNNING), hasRole(pb.SiteRole_STANDBY), isPromoted)
}

// checkPromotionKeepsWrites leaves the connection open for the procedure.
func (p *procedureCommand) checkPromotionKeepsWrites(ctx context.Context, config client.Config, site string) error {
	if p.connection == nil {
		// After an error, the procedure tries again.
		if p.connection, _ = adminclient.ConnectToSite(ctx, config, adminclient.SiteSelector{Name: site}); p.connection == nil {
			return nil
		}
	}
	err := adminclient.CheckPromotionKeepsWrites(ctx, config, p.connection.Status)
	if err != nil {
		_ = p.connection.Close()
	}
	return err
}

func newRejoinCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "rejoin",
		Short: "Make a fenced former primary the standby",
		Long: `Make a fenced former primary the standby.

Every shard rolls back to the fork and moves its later commits to the
reconciliation log. The command waits until the site has caught up; only what it
missed crosses the link, although a refill may read both copies.
See the lost commits with "plimsoll reconcile list".

If every replica of a shard is gone, name their nodes with --lost. That shard's
part of the lost commits is given up, and a transaction that only it could have
decided is exported as "outcome unknown". The shard is refilled once those nodes
have started with empty disks, or have been removed.`,
		Args: cobra.NoArgs,
	}
	var lost []string
	p := newProcedureCommand(a, pb.ProcedureKind_REJOIN, command, func(ctx context.Context, p *procedureCommand, _ []string) (string, error) {
		if _, err := p.setRequestNodes(lost); err != nil {
			return "", err
		}
		return p.findSite(ctx, "fenced", p.hasRun(pb.Procedure_RUNNING), hasRole(pb.SiteRole_FENCED), hasRole(pb.SiteRole_STANDBY))
	})
	command.Flags().StringVar(&p.site, "site", "", "`name` of the site that becomes the standby (default: the fenced one)")
	command.Flags().StringSliceVar(&lost, "lost", nil, "`IDs` of the site's nodes whose disks are gone")
	p.onSuccess = a.reportLostTransactions
	return command
}

// addUnreportedLossFlag adds the override of a command that needs the arbiters.
func (p *procedureCommand) addUnreportedLossFlag(command *cobra.Command) {
	command.Flags().BoolVar(&p.request.AllowUnreportedLoss, "allow-unreported-loss", false, wire.OverrideUsage)
}
