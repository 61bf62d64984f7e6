package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
)

// loadMeasures has the values of --sort.
var loadMeasures = map[string]func(*pb.LoadTotals) uint64{
	"requests": (*pb.LoadTotals).GetRequestCount, "bytes": (*pb.LoadTotals).GetByteCount,
	"conflicts": (*pb.LoadTotals).GetConflictCount, "lock-waits": (*pb.LoadTotals).GetLockWaitUs,
}

// loadRow is one key, shard or caller in the output of top.
type loadRow struct {
	Key       *string `json:"key,omitempty"`
	KeyBase64 []byte  `json:"key_base64,omitempty"`
	Shard     *uint32 `json:"shard,omitempty"`
	Caller    *string `json:"caller,omitempty"`

	ReadsPerSecond     float64 `json:"reads_per_second"`
	WritesPerSecond    float64 `json:"writes_per_second"`
	BytesPerSecond     float64 `json:"bytes_per_second"`
	ConflictsPerSecond float64 `json:"conflicts_per_second"`
	// LockWaiterCount is the average number of requests that were waiting for a lock.
	LockWaiterCount float64 `json:"lock_waiter_count"`

	label  string
	totals *pb.LoadTotals
}

// loadTable sums the nodes' totals by label.
type loadTable map[string]*loadRow

func (table loadTable) addTotals(row loadRow, totals *pb.LoadTotals) {
	if table[row.label] == nil {
		row.totals = &pb.LoadTotals{}
		table[row.label] = &row
	}
	table[row.label].totals.Add(totals)
}

type topOutput struct {
	DurationMs int64 `json:"duration_ms"`
	NodeCount  int   `json:"node_count"`
	// SamplingInterval is the highest of any node. With 1, every request has been counted.
	SamplingInterval uint64     `json:"sampling_interval"`
	Keys             []*loadRow `json:"keys,omitzero"`
	Shards           []*loadRow `json:"shards,omitzero"`
	Callers          []*loadRow `json:"callers,omitzero"`
	HasHiddenKeys    bool       `json:"has_hidden_keys"`
}

type topCommand struct {
	showsKeys, showsShards, showsCallers bool
	duration                             time.Duration
	measure                              string
	rowLimit                             int
}

func newTopCommand(a *app) *cobra.Command {
	top := &topCommand{}
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the keys, shards and callers with the most load",
		Long: `Show the keys, shards and callers with the most load.

All nodes sample their clients' requests for --duration, retries included. A scan
counts for the start of its range. WAITERS is the average number of requests that
were waiting for a lock. A key is shown only if the caller may read it.`,
		Example: "  plimsoll top --keys --sort conflicts",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return top.run(command.Context(), a) },
	}
	command.Flags().BoolVar(&top.showsKeys, "keys", false, "list keys; without this flag, --shards or --callers, list all three")
	command.Flags().BoolVar(&top.showsShards, "shards", false, "list shards")
	command.Flags().BoolVar(&top.showsCallers, "callers", false, "list callers")
	command.Flags().DurationVar(&top.duration, "duration", 3*time.Second, "length of the sample, up to 1m")
	command.Flags().StringVar(&top.measure, "sort", "requests", "order by this `measure`: requests, bytes, conflicts or lock-waits")
	command.Flags().IntVar(&top.rowLimit, "limit", 10, "length of each list")
	return command
}

func (top *topCommand) run(ctx context.Context, a *app) error {
	switch {
	case loadMeasures[top.measure] == nil:
		return fmt.Errorf("--sort is %q, expected one of %s", top.measure, strings.Join(slices.Sorted(maps.Keys(loadMeasures)), ", "))
	case top.duration < time.Millisecond || top.duration > time.Minute:
		return fmt.Errorf("--duration is %s, expected 1ms to 1m", top.duration)
	case top.rowLimit < 1:
		return fmt.Errorf("--limit is %d, expected a positive number", top.rowLimit)
	}
	config, err := a.loadClientConfig()
	if err != nil {
		return err
	}
	config = adminclient.AddMissingNodes(ctx, config)
	samples, failures := adminclient.SampleLoad(ctx, config, top.duration)
	if err := a.reportSkippedNodes(config, failures, "load"); err != nil {
		return err
	}
	output := top.mergeSamples(samples)
	return a.print(output, output.writeText)
}

func (top *topCommand) mergeSamples(samples []*pb.SampleLoadResponse) *topOutput {
	output := &topOutput{DurationMs: top.duration.Milliseconds(), NodeCount: len(samples)}
	keys, shards, callers := loadTable{}, loadTable{}, loadTable{}
	for _, sample := range samples {
		output.SamplingInterval, output.HasHiddenKeys = max(output.SamplingInterval, sample.SamplingInterval), output.HasHiddenKeys || sample.HasHiddenKeys
		for _, load := range sample.Keys {
			row := loadRow{label: formatPrefix(load.Key), Shard: &load.Shard}
			row.Key, row.KeyBase64 = jsonl.SplitField(load.Key)
			keys.addTotals(row, load.Totals)
		}
		for _, load := range sample.Shards {
			shards.addTotals(loadRow{label: fmt.Sprint(load.Shard), Shard: &load.Shard}, load.Totals)
		}
		for _, load := range sample.Callers {
			callers.addTotals(loadRow{label: formatField([]byte(cmp.Or(load.Name, "(anonymous)"))), Caller: &load.Name}, load.Totals)
		}
	}
	showsAll := !top.showsKeys && !top.showsShards && !top.showsCallers
	output.Keys = top.selectRows(keys, top.showsKeys || showsAll)
	output.Shards = top.selectRows(shards, top.showsShards || showsAll)
	output.Callers = top.selectRows(callers, top.showsCallers || showsAll)
	return output
}

// selectRows returns the highest rows of table with their rates, or nil unless isShown.
func (top *topCommand) selectRows(table loadTable, isShown bool) []*loadRow {
	if !isShown {
		return nil
	}
	getMeasure, rows := loadMeasures[top.measure], slices.AppendSeq([]*loadRow{}, maps.Values(table))
	slices.SortFunc(rows, func(left, right *loadRow) int {
		return cmp.Or(cmp.Compare(getMeasure(right.totals), getMeasure(left.totals)),
			cmp.Compare(right.totals.GetRequestCount(), left.totals.GetRequestCount()), cmp.Compare(left.label, right.label))
	})
	rows = rows[:min(len(rows), top.rowLimit)]
	computeRate := func(count uint64) float64 { return float64(count) / top.duration.Seconds() }
	for _, row := range rows {
		row.ReadsPerSecond, row.WritesPerSecond = computeRate(row.totals.ReadCount), computeRate(row.totals.WriteCount)
		row.BytesPerSecond, row.ConflictsPerSecond = computeRate(row.totals.ByteCount), computeRate(row.totals.ConflictCount)
		row.LockWaiterCount = computeRate(row.totals.LockWaitUs) / 1e6
	}
	return rows
}

func (output *topOutput) writeText(w io.Writer) {
	fmt.Fprintf(w, "%d nodes sampled at least 1 in %d requests for %s.\n", output.NodeCount, output.SamplingInterval, time.Duration(output.DurationMs)*time.Millisecond)
	writeLoadRows(w, "KEY", output.Keys)
	if output.Keys != nil && output.HasHiddenKeys {
		fmt.Fprintln(w, "The keys that these credentials may not read are left out.")
	}
	writeLoadRows(w, "SHARD", output.Shards)
	writeLoadRows(w, "CALLER", output.Callers)
}

func writeLoadRows(w io.Writer, title string, rows []*loadRow) {
	if rows == nil {
		return
	}
	var cells [][]string
	for _, row := range rows {
		cells = append(cells, []string{
			row.label, fmt.Sprintf("%.1f", row.ReadsPerSecond), fmt.Sprintf("%.1f", row.WritesPerSecond), formatByteCount(uint64(row.BytesPerSecond)),
			fmt.Sprintf("%.1f", row.ConflictsPerSecond), fmt.Sprintf("%.2f", row.LockWaiterCount),
		})
	}
	fmt.Fprintln(w)
	writeTable(w, []string{title, "READS/S", "WRITES/S", "BYTES/S", "CONFLICTS/S", "WAITERS"}, cells)
}
