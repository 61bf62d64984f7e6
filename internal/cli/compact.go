package cli

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

// compactionOutput is the sum over all nodes.
type compactionOutput struct {
	NodeCount        int    `json:"node_count"`
	MergedBytes      uint64 `json:"merged_bytes"`
	TableBytesBefore uint64 `json:"table_bytes_before"`
	TableBytesAfter  uint64 `json:"table_bytes_after"`
}

// compactionTracker holds the last report of each node. It is safe for concurrent use.
type compactionTracker struct {
	mutex            sync.Mutex
	byNode           map[uint32]*pb.CompactionProgress
	tableBytesBefore uint64
}

func (tracker *compactionTracker) recordProgress(nodeID uint32, progress *pb.CompactionProgress) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.byNode[nodeID] == nil {
		tracker.tableBytesBefore += progress.TableBytes
	}
	tracker.byNode[nodeID] = progress
}

func (tracker *compactionTracker) sumProgress() *pb.CompactionProgress {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	sum := new(pb.CompactionProgress)
	for _, progress := range tracker.byNode {
		sum.DoneBytes += progress.DoneBytes
		sum.RemainingBytes += progress.RemainingBytes
		sum.TableBytes += progress.TableBytes
		sum.CheckpointingCount += progress.CheckpointingCount
		sum.LackingSpaceCount += progress.LackingSpaceCount
		sum.ReleasingCount += progress.ReleasingCount
	}
	return sum
}

func describeCompaction(sum *pb.CompactionProgress) string {
	parts := []string{fmt.Sprintf("merged %.1f of %.1f MB", float64(sum.DoneBytes)/1e6, float64(sum.DoneBytes+sum.RemainingBytes)/1e6)}
	addWaiting := func(replicaCount uint32, awaited string) {
		if replicaCount > 0 {
			parts = append(parts, fmt.Sprintf("%d replicas wait for %s", replicaCount, awaited))
		}
	}
	addWaiting(sum.CheckpointingCount, "a checkpoint")
	addWaiting(sum.LackingSpaceCount, "free disk space")
	addWaiting(sum.ReleasingCount, "reads or pinned snapshots to release their old tables")
	return strings.Join(parts, "; ")
}

func newCompactCommand(a *app) *cobra.Command {
	var flags dataFlags
	var prefix string
	var isAll bool
	command := &cobra.Command{
		Use:   "compact --prefix PREFIX | --all",
		Short: "Remove deleted and overwritten values from the tables of all nodes",
		Long: `Remove deleted and overwritten values from the tables of all nodes.

When the command succeeds, no table file in either site has a value of the prefix
that was deleted or overwritten before the command began. Logs and backups may
still have it. Writes go on meanwhile. The command waits for pinned snapshots,
and fails if a node is down. An interruption stops it after the running merges.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if (prefix != "") == isAll {
				return errors.New("expected either a --prefix that is not empty, or --all")
			}
			decoded, err := flags.decodeAll(prefix)
			if err != nil {
				return err
			}
			config, err := a.loadClientConfig()
			if err != nil {
				return err
			}
			tracker := compactionTracker{byNode: map[uint32]*pb.CompactionProgress{}}
			stopReports := a.startProgressReports(func() string { return describeCompaction(tracker.sumProgress()) })
			err = adminclient.CompactTables(command.Context(), config, decoded[0], tracker.recordProgress)
			if stopReports(); err != nil {
				return err
			}
			sum := tracker.sumProgress()
			output := compactionOutput{len(tracker.byNode), sum.DoneBytes, tracker.tableBytesBefore, sum.TableBytes}
			return a.printLine(output, "Merged %.1f MB on %d nodes. Their tables went from %.1f to %.1f MB.",
				float64(output.MergedBytes)/1e6, output.NodeCount, float64(output.TableBytesBefore)/1e6, float64(output.TableBytesAfter)/1e6)
		},
	}
	command.Flags().StringVar(&prefix, "prefix", "", "compact the keys that start with `prefix`")
	command.Flags().BoolVar(&isAll, "all", false, "compact all keys")
	command.Flags().BoolVar(&flags.isBase64, "base64", false, "the prefix is in base64")
	return command
}
