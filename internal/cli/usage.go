package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
)

// The rows of a prefix are counted up to these limits.
const (
	maxCountedRowCount = 100_000
	maxCountedBytes    = 32 << 20
)

type usageOutput struct {
	// TableBytes is the compressed size of one replica of each shard.
	TableBytes uint64 `json:"table_bytes"`
	// LargestShard has LargestShardBytes of that.
	LargestShard      uint32 `json:"largest_shard"`
	LargestShardBytes uint64 `json:"largest_shard_bytes"`
	// Counts has the rows and their uncompressed size. They are lower bounds unless IsCountComplete.
	bulk.Counts
	IsCountComplete bool `json:"count_complete"`
}

func newUsageCommand(a *app) *cobra.Command {
	var prefix string
	command := &cobra.Command{
		Use:   "usage [--prefix PREFIX]",
		Short: "Estimate the disk space of a key prefix",
		Long: `Estimate the disk space of a key prefix, for one replica of each shard.

The estimate comes from the tables' indexes. It lacks the writes of up to the last
minute, and includes old values that no merge has removed yet. The command also
counts the rows, up to 100,000 of them or 32 MiB.`,
		Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&prefix, "prefix", "", "measure only the keys that start with `prefix`")
	flags := new(dataFlags)
	return flags.bind(a, command, func(ctx context.Context, db *client.Client, _ [][]byte) error {
		decoded, err := flags.decodeAll(prefix)
		if err != nil {
			return err
		}
		var output usageOutput
		if err := output.countRows(ctx, db, decoded[0]); err != nil {
			return err
		}
		if err := output.estimateTables(ctx, a, decoded[0], db.ShardCount()); err != nil {
			return err
		}
		return a.print(output, output.writeText)
	})
}

func (output *usageOutput) countRows(ctx context.Context, db *client.Client, prefix []byte) error {
	return db.View(ctx, func(txn *client.Txn) error {
		output.Counts, output.IsCountComplete = bulk.Counts{}, false
		for row, err := range txn.Scan(client.PrefixRange(prefix)) {
			if err != nil || output.RowCount == maxCountedRowCount || output.ByteCount >= maxCountedBytes {
				return err
			}
			output.Counts = output.Add(bulk.CountRow(row.Key, row.Value))
		}
		output.IsCountComplete = true
		return nil
	})
}

func (output *usageOutput) estimateTables(ctx context.Context, a *app, prefix []byte, shardCount int) error {
	config, err := a.loadClientConfig()
	if err != nil {
		return err
	}
	config = adminclient.AddMissingNodes(ctx, config)
	tableBytesByShard, failures := adminclient.EstimateUsage(ctx, config, prefix)
	if err := a.reportSkippedNodes(config, failures, "tables"); err != nil {
		return err
	}
	for shard := range uint32(shardCount) {
		byteCount, isKnown := tableBytesByShard[shard]
		if !isKnown {
			return fmt.Errorf("no node with a replica of shard %d has answered", shard)
		}
		if output.TableBytes += byteCount; byteCount > output.LargestShardBytes {
			output.LargestShard, output.LargestShardBytes = shard, byteCount
		}
	}
	return nil
}

func (output *usageOutput) writeText(w io.Writer) {
	bound := "more than "
	if output.IsCountComplete {
		bound = ""
	}
	fmt.Fprintf(w, "Tables: about %s per copy, compressed; the most, %s, on shard %d\n",
		formatByteCount(output.TableBytes), formatByteCount(output.LargestShardBytes), output.LargestShard)
	fmt.Fprintf(w, "Rows:   %s%d, with %s%s of keys and values\n", bound, output.RowCount, bound, formatByteCount(uint64(output.ByteCount)))
}

// formatByteCount returns byteCount in a decimal unit.
func formatByteCount(byteCount uint64) string {
	if byteCount < 1000 {
		return fmt.Sprintf("%d B", byteCount)
	}
	scaled, units := float64(byteCount)/1000, []string{"kB", "MB", "GB", "TB"}
	for ; scaled >= 1000 && len(units) > 1; units = units[1:] {
		scaled /= 1000
	}
	return fmt.Sprintf("%.1f %s", scaled, units[0])
}
