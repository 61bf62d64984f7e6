package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/server/detach"
)

// detachState says how far a run of `site detach` has got.
type detachState string

const (
	detachInspecting detachState = "inspecting"
	detachPlanned    detachState = "planned"
	detachConverted  detachState = "converted"
)

type detachResult struct {
	State detachState  `json:"state"`
	Plan  *detach.Plan `json:"plan,omitempty"`
	// IsWritable is set with Plan.
	IsWritable     *bool       `json:"writable,omitempty"`
	DeploymentID   string      `json:"deployment_id,omitempty"`
	ConfigPath     string      `json:"config_path,omitempty"`
	ConvertedNodes []kv.NodeID `json:"converted_nodes,omitempty"`
	PreviousFiles  []string    `json:"previous_files,omitempty"`
	// RemainingNodes are on other machines, where the command must run too.
	RemainingNodes []kv.NodeID `json:"remaining_nodes,omitempty"`
}

// printResult returns an error if --force has converted nothing, so that a script does not go on to start the nodes.
func (d *detachCommand) printResult(result detachResult) error {
	if result.Plan != nil {
		result.IsWritable = new(result.Plan.GetReadOnlyCause() == wire.ReadOnlyCause_READ_ONLY_NONE)
	}
	err := d.print(result, func(w io.Writer) {
		if result.Plan != nil {
			d.writePlan(w, result.Plan)
		}
		d.writeNextStep(w, result)
	})
	if err == nil && d.isForced && result.State != detachConverted {
		return fmt.Errorf("nothing has been converted yet, because the nodes %v are not on this machine", result.RemainingNodes)
	}
	return err
}

func formatDetachTime(unixNanoseconds int64) string {
	if unixNanoseconds == 0 {
		return "an unknown time"
	}
	return time.Unix(0, unixNanoseconds).UTC().Format("2006-01-02T15:04:05.000Z")
}

func (d *detachCommand) writePlan(w io.Writer, plan *detach.Plan) {
	var rows [][]string
	for index, shard := range plan.Shards {
		row := []string{strconv.Itoa(index), "none", "-", "-"}
		if shard.Node != 0 {
			row = []string{row[0], fmt.Sprint(shard.Node), shard.CompleteUpTo.String(), formatDetachTime(shard.WallTime)}
		}
		rows = append(rows, row)
	}
	writeTable(w, []string{"SHARD", "FROM NODE", "COMPLETE UP TO", "TIME"}, rows)
	fmt.Fprintln(w)
	for _, warning := range plan.Warnings {
		fmt.Fprintf(w, "Warning: %s.\n", warning)
	}
	if len(plan.ConfirmedLosses) > 0 && !d.allowsConfirmedLoss {
		fmt.Fprintln(w, "This plan gives up confirmed commits, which needs --allow-confirmed-loss.")
	}
	if plan.CutObstacle != "" {
		fmt.Fprintf(w, "The new deployment is read-only, because the shards have no common cut: %s.\n", plan.CutObstacle)
		fmt.Fprintln(w, "Each shard keeps all of its commits, so a transaction may be on only some of its shards.")
	} else {
		fmt.Fprintf(w, "The shards keep the commits up to their common cut at timestamp %v, and move later ones to the reconciliation log.\n", plan.Cut)
	}
	fmt.Fprintf(w, "Commits from %s on may be lost. Those that another site has stay there.\n", formatDetachTime(plan.LossWallTime))
	switch {
	case plan.CutObstacle != "":
	case plan.AuthorizationObstacle != "":
		fmt.Fprintf(w, "The new deployment is read-only, because the old one may accept writes: %s.\n", plan.AuthorizationObstacle)
	case int(plan.ReplicaCount) > len(plan.LogPositions):
		fmt.Fprintf(w, "The new deployment is writable once `plimsoll node add` has given it %d replicas per shard, or after `%s`.\n",
			plan.ReplicaCount, wire.FormatFewerReplicasCommand(d.site))
	case plan.ReplicaCount > 1:
		fmt.Fprintf(w, "The new deployment is writable once it has copied each shard to %d replicas.\n", plan.ReplicaCount)
	default:
		fmt.Fprintln(w, "The new deployment is writable, with one replica per shard until `plimsoll site set-replicas`.")
	}
}

func (d *detachCommand) writeNextStep(w io.Writer, result detachResult) {
	directory := d.workspace.directory
	switch {
	case result.State == detachInspecting:
		fmt.Fprintf(w, "The nodes %v have not been inspected. Copy %s to the machine of one of them and repeat the command there, "+
			"or name those whose disks are gone in --lost.\n", result.RemainingNodes, directory)
	case result.State == detachPlanned && len(result.RemainingNodes) > 0:
		fmt.Fprintf(w, "\nNo data has changed. To go on, copy %s to the machine of node %d, and repeat the command there with --force.\n",
			directory, result.RemainingNodes[0])
	case result.State == detachPlanned:
		fmt.Fprintln(w, "\nNo data has changed. To go on, repeat the command with --force.")
	default:
		fmt.Fprintf(w, "\nThe nodes %v belong to the new deployment %s. Start each with `plimsoll start --config %s --node ID`.\n",
			result.ConvertedNodes, result.DeploymentID, result.ConfigPath)
		fmt.Fprintf(w, "Their old files take disk space until you delete %s.\n", strings.Join(result.PreviousFiles, ", "))
		if len(result.RemainingNodes) > 0 {
			fmt.Fprintf(w, "Unless you have done so, copy %s to the machines of the nodes %v, and repeat the command there.\n", directory, result.RemainingNodes)
		}
	}
}
