package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
)

func newBackupCommand(a *app) *cobra.Command {
	var options client.SnapshotOptions
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Write a consistent backup of all shards",
		Long:  "Write a consistent, compressed and checksummed backup to a new or empty directory. Writes continue meanwhile.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.withClient(command.Context(), func(ctx context.Context, db *client.Client) error {
				return a.runBackupTransfer("backed up", func(progress *bulk.Progress) (backup.Summary, error) {
					return backup.Create(ctx, db, arguments[0], options, progress)
				})
			})
		},
	}
	command.Flags().BoolVar(&options.Standby, "standby", false, "read from the standby site")
	return command
}

func newRestoreCommand(a *app) *cobra.Command {
	var dryRun bool
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Load a backup into an empty deployment",
		Long: `Verify a backup, then load it into a running, empty deployment. Keep applications
away until it has finished. It succeeds only once both sites have every row. After
an interruption or a failover, run it again: it resumes.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if dryRun {
				return a.runBackupTransfer("verified", func(progress *bulk.Progress) (backup.Summary, error) {
					return backup.Verify(command.Context(), arguments[0], progress)
				})
			}
			return a.withJobTarget(command.Context(), func(ctx context.Context, target job.Target) error {
				return a.runBackupTransfer("restored", func(progress *bulk.Progress) (backup.Summary, error) {
					return backup.Restore(ctx, target, a.writeLogRows, arguments[0], progress)
				})
			})
		},
	}
	command.Flags().BoolVar(&dryRun, "dry-run", false, "only verify the backup; needs no deployment")
	return command
}

// writeLogRows implements backup.LogWriter.
func (a *app) writeLogRows(ctx context.Context, rows []*pb.Row) error {
	return a.withReconciliationLog(ctx, func(connection *adminclient.Connection) error {
		_, err := connection.RestoreLostTransactions(ctx, &pb.RestoreLostTransactionsRequest{Rows: rows})
		return err
	})
}

func (a *app) runBackupTransfer(verb string, transfer func(*bulk.Progress) (backup.Summary, error)) error {
	var summary backup.Summary
	_, err := a.trackProgress(verb, func(progress *bulk.Progress) (err error) {
		summary, err = transfer(progress)
		return err
	})
	if err != nil {
		return err
	}
	return a.printLine(summary, "%s %s as of %s (timestamp %d); %.1f MB compressed", verb, formatCounts(summary.Counts),
		summary.SnapshotTime.Format(time.RFC3339), summary.Timestamp, float64(summary.CompressedBytes)/1e6)
}
