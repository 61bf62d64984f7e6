package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// recoverCommand recovers the groups of one site from their surviving replicas.
type recoverCommand struct {
	*app
	lostNodes            []uint32
	isForced, isDry      bool
	allowsUnreportedLoss bool
	clientConfig         client.Config
	// skippedShards are destroyed shards of a former primary, which only its rejoin can recover.
	skippedShards []uint32
}

func newRecoverCommand(a *app) *cobra.Command {
	r := &recoverCommand{app: a}
	var lost []string
	command := &cobra.Command{
		Use:   "recover [--lost ID,...] --force",
		Short: "Restart groups that have lost their majority for good, although commits may be lost",
		Long: `Restart groups that have lost their majority for good, although commits may be lost.

Each such group continues from its most current surviving replica. On a primary,
those replicas first fetch the commits that the standby has confirmed. All shards
then go back to their last whole cut, on a new timeline, and the later commits go
to the reconciliation log. If the survivors cannot reach the standby's cut, the
command refuses, and names "plimsoll promote --force" or "plimsoll site detach".

A lost node must never start with its old disk again. Wipe it, or remove it with
"plimsoll node remove", unless it has rejoined the site. Omit --lost if all nodes
are running, some of them with empty or rolled-back disks.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ids, err := parseNodeIDs(lost)
			if err != nil {
				return err
			}
			for _, id := range ids {
				r.lostNodes = append(r.lostNodes, uint32(id))
			}
			return r.run(command.Context())
		},
	}
	command.Flags().StringSliceVar(&lost, "lost", nil, "`IDs` of the nodes whose disks are gone")
	command.Flags().BoolVar(&r.isForced, "force", false, "accept the loss of acknowledged commits")
	command.Flags().BoolVar(&r.allowsUnreportedLoss, "allow-unreported-loss", false, wire.OverrideUsage)
	command.Flags().BoolVar(&r.isDry, "dry-run", false, "list the affected groups, but change nothing")
	return command
}

func (r *recoverCommand) run(ctx context.Context) (err error) {
	startTime := time.Now()
	if r.clientConfig, err = r.loadClientConfig(); err != nil {
		return err
	}
	survivors, err := adminclient.FindSurvivors(ctx, r.clientConfig, r.lostNodes)
	if err != nil {
		return err
	}
	if r.isForced && !r.isDry && slices.ContainsFunc(survivors, isWaitingForObservers) {
		if survivors, err = r.endStartWaits(ctx, survivors); err != nil {
			return err
		} else if slices.ContainsFunc(survivors, isAvailable) {
			return r.printLine(&pb.ReformGroupsResponse{}, "Done: site %q is available without its silent observers, and no group was re-formed.", survivors[0].Status.Site)
		}
	}
	site := survivors[0].Status
	if site.Role == pb.SiteRole_STANDBY {
		if later := findLaterStandby(site, adminclient.FetchAllStatuses(ctx, adminclient.AddMissingNodes(ctx, r.clientConfig))); later != nil {
			return fmt.Errorf("the survivors of site %q have missed its promotion and would continue as a second standby, and site %q has the later commits: "+
				"run `plimsoll promote --force --site %s`, and then repeat this command", site.Site, later.Site, later.Site)
		}
	}
	plan, err := r.fetchPlan(ctx, survivors[0].Endpoint)
	if err != nil {
		return err
	}
	outcome := fmt.Sprintf("site %q is available%s. Run `plimsoll verify`", site.Site, r.formatLostNodeAdvice())
	nextStep := "Use `plimsoll node remove` to replace the lost replicas"
	// A superseded site can only rejoin, which takes its shards back to the other site's fork.
	isSuperseded := site.Role != pb.SiteRole_STANDBY && r.isSuperseded(ctx, site)
	if len(plan.DestroyedShards) > 0 && site.Role != pb.SiteRole_STANDBY {
		if !isSuperseded {
			return fmt.Errorf("no replica of %s survives: promote the standby or restore a backup", health.FormatShardList(plan.DestroyedShards))
		}
		r.skippedShards = plan.DestroyedShards
		nextStep = fmt.Sprintf("No replica of %s survives: run `plimsoll rejoin --lost` with the same nodes", health.FormatShardList(plan.DestroyedShards))
		outcome = "the other groups have leaders. " + nextStep
	}
	description, continuesAsPrimary := r.describeRecovery(plan, site), site.Role != pb.SiteRole_STANDBY && !isSuperseded
	if description != "" && continuesAsPrimary {
		consequence, err := r.planCut(ctx, survivors, plan)
		if err != nil {
			return err
		}
		description += consequence
	}
	switch {
	case description == "":
		return r.printLine(plan, "Every group with a surviving replica has a majority. %s.", nextStep)
	case r.isDry:
		return r.printLine(plan, "Dry run: %s.", description)
	case !r.isForced:
		return fmt.Errorf("%s: pass --force to accept that", description)
	default:
		r.reportProgress("%s", description)
	}
	if err := adminclient.RecoverQuorums(ctx, r.clientConfig, r.newOrder(false), startTime.Add(timing.MaxShardStatusAge), r.isRecovered); err != nil {
		return err
	}
	if continuesAsPrimary {
		if outcome, err = r.waitForRecoveryCut(ctx, site, outcome); err != nil {
			return err
		}
	}
	if site.Role == pb.SiteRole_STANDBY {
		if err := r.waitForCut(ctx, site.Site); err != nil && !r.hasPrimaryReplied(ctx) {
			return fmt.Errorf("the groups have leaders again, but the surviving replicas cannot be promoted, and no primary has replied: %w", err)
		} else if err != nil {
			outcome = fmt.Sprintf("the groups of site %q have leaders, and it can be promoted once the primary has refilled it%s", site.Site, r.formatLostNodeAdvice())
		}
	}
	return r.printLine(plan, "Done: %s.", outcome)
}

// formatLostNodeAdvice returns a period and the sentences that follow it, or "" without lost nodes.
// A node that was only cut off can rejoin at any time, and is then a voter again.
func (r *recoverCommand) formatLostNodeAdvice() string {
	if len(r.lostNodes) == 0 {
		return ""
	}
	return fmt.Sprintf(". Wipe or remove node %s, but no node that `plimsoll status` has since shown as up: it has rejoined, and a majority may need its disk",
		health.FormatIDs(r.lostNodes))
}

// fetchPlan repeats a refused dry run, because the node may be about to hear from the other site.
func (r *recoverCommand) fetchPlan(ctx context.Context, endpoint string) (*pb.ReformGroupsResponse, error) {
	for deadline := time.Now().Add(timing.ProcedureReadinessTimeout); ; time.Sleep(timing.NodeRecoveryPollInterval) {
		plan, err := adminclient.SendQuorumRecoveryOrder(ctx, r.clientConfig, endpoint, r.newOrder(true))
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return plan, err
		}
	}
}

func (r *recoverCommand) newOrder(isDry bool) *pb.ReformGroupsRequest {
	return &pb.ReformGroupsRequest{LostNodes: r.lostNodes, DryRun: isDry, AllowUnreportedLoss: r.allowsUnreportedLoss}
}

// findLaterStandby returns the other site if it is the standby of a descendant of the timeline of site, and no node of site is on a descendant.
func findLaterStandby(site *pb.SiteStatus, replies []adminclient.Reply) (later *pb.SiteStatus) {
	for _, reply := range replies {
		switch {
		case !adminclient.IsSuperseded(site, []adminclient.Reply{reply}):
		case reply.Status.Site == site.Site || reply.Status.Role != pb.SiteRole_STANDBY:
			return nil
		default:
			later = reply.Status
		}
	}
	return later
}

// waitForCut returns the reason why the standby site cannot be promoted, or nil.
func (r *recoverCommand) waitForCut(ctx context.Context, site string) error {
	for deadline := time.Now().Add(timing.ProcedureReadinessTimeout); ; time.Sleep(timing.NodeRecoveryPollInterval) {
		_, err := adminclient.RunProcedure(ctx, r.clientConfig, site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, DryRun: true}, nil)
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (r *recoverCommand) hasPrimaryReplied(ctx context.Context) bool {
	return slices.ContainsFunc(adminclient.FetchAllStatuses(ctx, r.clientConfig), func(reply adminclient.Reply) bool {
		return reply.Status.GetRole() == pb.SiteRole_PRIMARY
	})
}

// isSuperseded reports whether the other site is the primary of a timeline that site does not have.
func (r *recoverCommand) isSuperseded(ctx context.Context, site *pb.SiteStatus) bool {
	return slices.ContainsFunc(adminclient.FetchAllStatuses(ctx, r.clientConfig), func(reply adminclient.Reply) bool {
		return reply.Status.GetRole() == pb.SiteRole_PRIMARY && reply.Status.Site != site.Site && !slices.Contains(site.Timelines, reply.Status.Timeline)
	})
}

func (r *recoverCommand) isRecovered(reply adminclient.Reply) bool {
	if len(r.skippedShards) == 0 {
		return reply.Status.Available && (reply.Status.Role != pb.SiteRole_PRIMARY || !slices.ContainsFunc(reply.Status.Shards, lacksCurrentMajority))
	}
	return reply.Status.ControlLeader != 0 && len(placement.Subtract(adminclient.FindLeaderlessShards(reply.Status), r.skippedShards)) == 0
}

// lacksCurrentMajority detects a leader that still reports, because the nodes of its lost followers have restarted at once.
func lacksCurrentMajority(shard *pb.ShardStatus) bool {
	laggingVoters := placement.Subtract(shard.Voters, append(slices.Clone(shard.Synchronized), shard.Leader))
	return len(laggingVoters) > 0 && 2*len(laggingVoters) >= len(shard.Voters)
}

// describeRecovery returns "" if no group has to be recovered.
func (r *recoverCommand) describeRecovery(plan *pb.ReformGroupsResponse, site *pb.SiteStatus) string {
	var groups []string
	if shards := slices.Concat(plan.MinorityShards, placement.Subtract(plan.DestroyedShards, r.skippedShards)); len(shards) > 0 {
		groups = append(groups, health.FormatShardList(shards))
	}
	if plan.ControlGroup {
		groups = append(groups, "the control group")
	}
	if len(r.lostNodes) == 0 {
		groups = append(groups, "each group that has no majority although all of its nodes answer")
	}
	if len(groups) == 0 && site.AwaitsRecoveryCut {
		return "the groups have been re-formed without the commits that only the lost nodes had"
	}
	if len(groups) == 0 {
		return ""
	}
	return "re-forming " + strings.Join(groups, " and ") + " loses the commits that only the lost nodes had"
}
