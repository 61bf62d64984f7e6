package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

// snapshotOutput is one snapshot in the output of the snapshot commands.
type snapshotOutput struct {
	ID              string   `json:"id"`
	Site            string   `json:"site"`
	Timestamp       uint64   `json:"timestamp,string"`
	Holder          string   `json:"holder"`
	HolderIsAdmin   bool     `json:"holder_is_admin"`
	Label           string   `json:"label"`
	AgeMilliseconds uint64   `json:"age_ms"`
	TTLMilliseconds uint64   `json:"ttl_ms"`
	Nodes           []uint32 `json:"nodes"`
}

func newSnapshotCommand(a *app) *cobra.Command {
	list := &cobra.Command{
		Use:   "list",
		Short: "List the pinned snapshots of both sites, and who holds them",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, snapshots, err := a.listSnapshots(command.Context())
			if err != nil {
				return err
			}
			return a.printSnapshots("snapshots", snapshots)
		},
	}
	return newParentCommand("snapshot", "List and release pinned snapshots", list, newSnapshotReleaseCommand(a))
}

func newSnapshotReleaseCommand(a *app) *cobra.Command {
	var holder string
	command := &cobra.Command{
		Use:   "release [ID...]",
		Short: "Release pinned snapshots, and free their disk space",
		Long: `Release pinned snapshots, and free their disk space.

Their holders' reads fail as expired. A node that is down keeps a snapshot for one
more TTL after its restart, or for as long as the holder renews it.`,
		RunE: func(command *cobra.Command, ids []string) error {
			if len(ids) == 0 == (holder == "") {
				return errors.New("give either IDs from `plimsoll snapshot list` or --holder")
			}
			return a.releaseSnapshots(command.Context(), ids, holder)
		},
	}
	command.Flags().StringVar(&holder, "holder", "", "release all snapshots of the holder with this `name`")
	return command
}

func formatSnapshotID(snapshot *adminclient.Snapshot) string {
	return fmt.Sprintf("%016x", snapshot.Id)
}

func (a *app) listSnapshots(ctx context.Context) (client.Config, []*adminclient.Snapshot, error) {
	config, err := a.loadClientConfig()
	if err != nil {
		return config, nil, err
	}
	config = adminclient.AddMissingNodes(ctx, config)
	snapshots, failures := adminclient.ListSnapshots(ctx, config)
	return config, snapshots, a.reportSkippedNodes(config, failures, "snapshots")
}

// reportSkippedNodes reports the nodes that have not listed subject, and fails if those are all.
func (a *app) reportSkippedNodes(config client.Config, failures []error, subject string) error {
	if len(failures) == len(config.Endpoints) {
		return fmt.Errorf("no node listed its %s: %w", subject, errors.Join(failures...))
	}
	for _, failure := range failures {
		a.reportProgress("skipping %v", failure)
	}
	return nil
}

func (a *app) releaseSnapshots(ctx context.Context, ids []string, holder string) error {
	config, snapshots, err := a.listSnapshots(ctx)
	if err != nil {
		return err
	}
	var selected []*adminclient.Snapshot
	var pinIDs []uint64
	for _, snapshot := range snapshots {
		hasID := func(id string) bool { return strings.EqualFold(id, formatSnapshotID(snapshot)) }
		if slices.ContainsFunc(ids, hasID) || holder != "" && snapshot.Holder == holder {
			selected, pinIDs, ids = append(selected, snapshot), append(pinIDs, snapshot.Id), slices.DeleteFunc(ids, hasID)
		}
	}
	switch {
	case len(ids) > 0:
		return fmt.Errorf("no pinned snapshot has the ID %q; see `plimsoll snapshot list`", ids[0])
	case len(selected) == 0:
		return fmt.Errorf("no pinned snapshot has the holder %q; see `plimsoll snapshot list`", holder)
	}
	failures := adminclient.ReleaseSnapshots(ctx, config, pinIDs)
	remaining, _ := adminclient.ListSnapshots(ctx, config)
	if len(failures) == len(config.Endpoints) || slices.ContainsFunc(remaining, func(left *adminclient.Snapshot) bool { return slices.Contains(pinIDs, left.Id) }) {
		return errors.Join(errors.New("some nodes have not released the snapshots"), errors.Join(failures...))
	}
	return a.printSnapshots("released", selected)
}

// printSnapshots prints snapshots as a table, or as the JSON field with the given name.
func (a *app) printSnapshots(field string, snapshots []*adminclient.Snapshot) error {
	outputs := []snapshotOutput{}
	var rows [][]string
	formatSeconds := func(milliseconds uint64) string { return (time.Duration(milliseconds/1000) * time.Second).String() }
	for _, s := range snapshots {
		outputs = append(outputs, snapshotOutput{formatSnapshotID(s), s.Site, s.Timestamp, s.Holder, s.HolderIsAdmin, s.Label, s.AgeMs, s.TtlMs, s.Nodes})
		rows = append(rows, []string{
			formatSnapshotID(s), s.Site, formatField([]byte(s.Holder)), formatField([]byte(s.Label)), formatSeconds(s.AgeMs), formatSeconds(s.TtlMs),
		})
	}
	return a.print(map[string][]snapshotOutput{field: outputs}, func(w io.Writer) {
		if len(rows) == 0 {
			fmt.Fprintln(w, "No snapshot is pinned.")
			return
		}
		writeTable(w, []string{strings.ToUpper(field), "SITE", "HOLDER", "LABEL", "AGE", "TTL"}, rows)
	})
}
