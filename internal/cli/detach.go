package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os/user"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server"
	"github.com/jinhai-freight/plimsoll/internal/server/detach"
)

// detachCommand is one run of `site detach`. It takes every step that the data directories on this machine allow.
type detachCommand struct {
	*app
	site      string
	workspace detachWorkspace
	lostNodes []uint
	// These are --force, --allow-unreported-loss, --allow-confirmed-loss and --allow-fewer-replicas.
	isForced, allowsUnreportedLoss, allowsConfirmedLoss, allowsFewerReplicas bool

	previous *config.Config
	// survivors is ascending. localNodes has those whose data directories are on this machine.
	survivors  []kv.NodeID
	localNodes map[kv.NodeID]*server.StoppedNode
}

func newDetachCommand(a *app) *cobra.Command {
	d := &detachCommand{app: a, localNodes: map[kv.NodeID]*server.StoppedNode{}}
	command := &cobra.Command{
		Use:   "detach SITE OUTPUT_DIRECTORY",
		Short: "Turn the surviving disks of a stopped site into a new deployment",
		Long: `Turn the data directories of a stopped site into a new deployment, whose configuration and
credentials go to OUTPUT_DIRECTORY. It needs no majority, and nothing can rejoin the result.

The deployment is writable if its shards have a common cut and the old one cannot accept writes.
Otherwise it is read-only, for export. Without --force, the command only reports which applies, and
what may be lost. The old files stay in each data directory, under before-detach-ID.

The command works on the data directories of this machine. If nodes are on others, it says where to
copy OUTPUT_DIRECTORY and repeat it. Repeat it after an interruption too.`,
		Example: "  plimsoll site detach east /etc/plimsoll-new --lost 2,3 --force --allow-unreported-loss",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			d.site, d.workspace.directory = arguments[0], arguments[1]
			return d.run(command.Context())
		},
	}
	flags := command.Flags()
	flags.UintSliceVar(&d.lostNodes, "lost", nil, "`IDs` of the site's nodes whose disks are gone or are not to be used")
	flags.BoolVar(&d.isForced, "force", false, "convert the data directories")
	flags.BoolVar(&d.allowsUnreportedLoss, "allow-unreported-loss", false, wire.OverrideUsage)
	flags.BoolVar(&d.allowsConfirmedLoss, "allow-confirmed-loss", false, "give up confirmed commits that are only in outage logs, or only on a diverged replica")
	flags.BoolVar(&d.allowsFewerReplicas, "allow-fewer-replicas", false, "accept writes at once, with one replica per shard until site set-replicas")
	return command
}

func (d *detachCommand) run(ctx context.Context) (err error) {
	if d.previous, err = d.loadConfig(); err != nil {
		return err
	}
	d.workspace.origin = detachOrigin{FormatVersion: detachFormatVersion, DeploymentID: d.previous.DeploymentID, Site: d.site}
	decision, err := d.workspace.loadDecision()
	if err != nil {
		return err
	}
	if decision != nil {
		d.survivors, err = slices.Sorted(maps.Keys(decision.Plan.LogPositions)), d.checkRepeat(decision)
	} else {
		d.survivors, err = d.listSurvivors()
	}
	if err != nil {
		return err
	}
	defer d.closeLocalNodes()
	if err := d.openLocalNodes(); err != nil {
		return err
	}
	if decision == nil {
		if decision, err = d.decide(ctx); decision == nil {
			return err
		}
	}
	return d.convertLocalNodes(decision)
}

// checkRepeat refuses flags that suggest another outcome than that of decision.
func (d *detachCommand) checkRepeat(decision *detachDecision) error {
	if !d.isForced {
		return fmt.Errorf("%s already has the plan for deployment %s: pass --force to convert this machine's nodes by it", d.workspace.directory, decision.DeploymentID)
	}
	if d.allowsUnreportedLoss && !decision.AllowsUnreportedLoss && decision.Plan.AuthorizationObstacle != "" {
		return fmt.Errorf("the plan in %s is final, and is read-only: finish it without --allow-unreported-loss, "+
			"and then detach that deployment with the flag, --config %s and a new output directory, if %s",
			d.workspace.directory, d.workspace.getConfigPath(), wire.OverrideCondition)
	}
	return nil
}

func (d *detachCommand) listSurvivors() (survivors []kv.NodeID, err error) {
	if _, err := d.previous.FindSite(d.site); err != nil {
		return nil, err
	}
	members := config.NodeIDs(d.previous.NodesOf(d.site))
	for _, id := range d.lostNodes {
		if !slices.ContainsFunc(members, func(member kv.NodeID) bool { return uint(member) == id }) {
			return nil, fmt.Errorf("--lost: the configuration has no node %d in site %q", id, d.site)
		}
	}
	survivors = slices.DeleteFunc(members, func(member kv.NodeID) bool { return slices.Contains(d.lostNodes, uint(member)) })
	if len(survivors) == 0 {
		return nil, fmt.Errorf("--lost names every node of site %q", d.site)
	}
	return slices.Sorted(slices.Values(survivors)), nil
}

func (d *detachCommand) openLocalNodes() error {
	// The plan reports damage once, and the storage engine would log it for every read.
	logger := slog.New(slog.DiscardHandler)
	for _, id := range d.survivors {
		settings, err := d.previous.FindNode(id)
		if err != nil {
			return err
		}
		if node, err := server.OpenStoppedNode(settings, logger); err == nil {
			d.localNodes[id] = node
		} else if !errors.Is(err, server.ErrNodeNotLocal) {
			return fmt.Errorf("node %d: %w", id, err)
		}
	}
	if len(d.localNodes) == 0 {
		return fmt.Errorf("this machine has no data directory of the nodes %v: run the command on their machines", d.survivors)
	}
	return nil
}

func (d *detachCommand) closeLocalNodes() {
	for _, node := range d.localNodes {
		node.Close()
	}
}

// decide inspects the local nodes, and stores the plan once all survivors have reported. Until then it prints the next step, and returns nil.
func (d *detachCommand) decide(ctx context.Context) (*detachDecision, error) {
	if err := d.workspace.prepareDirectory(); err != nil {
		return nil, err
	}
	reports, missingNodes, err := d.collectReports()
	if err != nil {
		return nil, err
	}
	if len(missingNodes) > 0 {
		return nil, d.printResult(detachResult{State: detachInspecting, RemainingNodes: missingNodes})
	}
	plan := detach.NewPlan(reports, d.previous.ShardCount, rand.Uint64())
	if d.isForced && !d.allowsConfirmedLoss && len(plan.ConfirmedLosses) > 0 {
		return nil, fmt.Errorf("no data has changed, because confirmed commits would not be live: %s. To give them up, pass --allow-confirmed-loss",
			strings.Join(plan.ConfirmedLosses, ". "))
	}
	if d.allowsFewerReplicas {
		plan.ReplicaCount = 1
	}
	// Only one machine decides, so that copies of the output directory do not become different deployments.
	mayDecide := d.localNodes[d.survivors[0]] != nil
	var original originalDeployment
	if plan.CutObstacle == "" {
		state := reports.FindNewestState()
		if original, err = d.findOriginalDeployment(state); err != nil {
			return nil, err
		}
		if plan.AuthorizationObstacle, err = d.authorize(ctx, state, original, !d.isForced || !mayDecide); err != nil {
			return nil, err
		}
	}
	if !d.isForced || !mayDecide {
		result := detachResult{State: detachPlanned, Plan: plan}
		if !mayDecide {
			result.RemainingNodes = d.survivors[:1]
		}
		return nil, d.printResult(result)
	}
	decision := &detachDecision{DeploymentID: config.NewDeploymentID(), Plan: plan, AllowsUnreportedLoss: d.allowsUnreportedLoss, Original: original}
	if err := d.workspace.saveDecision(decision); err != nil {
		return nil, err
	}
	return decision, nil
}

func (d *detachCommand) collectReports() (reports detach.Reports, missingNodes []kv.NodeID, _ error) {
	for _, id := range d.survivors {
		report, err := d.getReport(id)
		switch {
		case err != nil:
			return nil, nil, fmt.Errorf("node %d: %w", id, err)
		case report == nil:
			missingNodes = append(missingNodes, id)
		default:
			reports = append(reports, report)
		}
	}
	return reports, missingNodes, nil
}

// getReport returns nil for a node of another machine that has not been inspected.
func (d *detachCommand) getReport(id kv.NodeID) (*detach.Report, error) {
	node := d.localNodes[id]
	if node == nil {
		return d.workspace.loadReport(id)
	}
	report, err := node.Inspect(d.previous)
	if err != nil {
		return nil, err
	}
	return report, d.workspace.saveReport(report)
}

func (d *detachCommand) convertLocalNodes(decision *detachDecision) error {
	isDecider := d.localNodes[d.survivors[0]] != nil
	next, err := d.workspace.loadOrCreateConfig(decision.Plan.NewConfig(d.previous, d.site, decision.DeploymentID), isDecider)
	if err != nil {
		return err
	}
	result := detachResult{State: detachConverted, Plan: decision.Plan, DeploymentID: next.DeploymentID, ConfigPath: d.workspace.getConfigPath()}
	for _, id := range d.survivors {
		node := d.localNodes[id]
		if node == nil {
			result.RemainingNodes = append(result.RemainingNodes, id)
			continue
		}
		err := node.Convert(decision.Plan, d.previous, next, d.newAuditRecord(id, decision))
		if errors.Is(err, detach.ErrOutdatedReport) {
			err = fmt.Errorf("%w: undo any converted node, and start again with an empty output directory", err)
		}
		if err != nil {
			return fmt.Errorf("node %d: %w", id, err)
		}
		result.ConvertedNodes = append(result.ConvertedNodes, id)
		result.PreviousFiles = append(result.PreviousFiles, node.GetPreviousFilesPath(d.previous.DeploymentID))
	}
	return d.printResult(result)
}

// newAuditRecord names the operating system's user, because the command needs no credentials.
func (d *detachCommand) newAuditRecord(id kv.NodeID, decision *detachDecision) *pb.AuditRecord {
	record := &pb.AuditRecord{UnixNs: time.Now().UnixNano(), NodeId: uint32(id), Role: "admin", Address: "local", Command: "site detach"}
	if account, err := user.Current(); err == nil {
		record.Caller = account.Username
	}
	record.Arguments = fmt.Sprintf("site=%s from=%s to=%s nodes=%v cut=%v read_only=%t allow_unreported_loss=%t confirmed_losses=%d", d.site, d.previous.DeploymentID,
		decision.DeploymentID, d.survivors, decision.Plan.Cut, decision.Plan.GetReadOnlyCause() != 0, decision.AllowsUnreportedLoss, len(decision.Plan.ConfirmedLosses))
	return record
}
