package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

func newRestoreCommand(a *app) *cobra.Command {
	var dryRun, list bool
	options := backup.RestoreOptions{WriteReconciliationLog: a.writeReconciliationLog, WriteDeclarations: a.restoreDeclarations}
	command := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Load a backup into an empty deployment",
		Long: `Load a backup into a running, empty deployment. Keep applications away until it has
finished. It succeeds only once both sites have every row. After an interruption or a
failover, run it again: it resumes. It also finishes what "init --from-backup" has begun.` + locationHelp,
		Args: cobra.ExactArgs(1),
		RunE: a.runWithStore(func(command *cobra.Command, store objectstore.Store) error {
			switch {
			case list:
				return a.listWindows(command.Context(), store)
			case dryRun:
				return a.runBackupTransfer("verified", func(progress *bulk.Progress) (backup.Result, error) {
					return backup.Verify(command.Context(), store, options, progress)
				})
			}
			return a.withJobTarget(command.Context(), func(ctx context.Context, target job.Target) error {
				return a.runRestore(ctx, target, store, options)
			})
		}),
	}
	command.Flags().BoolVar(&options.OverwritesLaterWrites, "overwrite", false, "resume although clients have written since the interruption")
	registerStateFlags(command.Flags(), &options, "restore a continuous backup to this RFC 3339 time or timestamp:N@TIME (default: the latest)")
	command.Flags().Var(&options.Part, "part", "load only part I of N; after all parts, run the command without --part")
	addJobFlags(command)
	addStoreFlags(command.Flags())
	command.Flags().BoolVar(&dryRun, "dry-run", false, "only verify all files of the backup, or those that --to needs; needs no deployment")
	command.Flags().BoolVar(&list, "list", false, "only list the periods that a continuous backup covers; needs no deployment")
	command.MarkFlagsMutuallyExclusive("list", "dry-run", "part")
	command.MarkFlagsMutuallyExclusive("list", "to")
	return command
}

// registerStateFlags adds the flags that select a state of a continuous backup.
func registerStateFlags(flags *pflag.FlagSet, options *backup.RestoreOptions, pointUsage string) {
	flags.Var(pointFlag{&options.To}, "to", pointUsage)
	flags.BoolVar(&options.IncludesLostCommits, "include-lost-commits", false, "permit a state with commits that a promotion or restored disks have lost since")
}

func (a *app) runRestore(ctx context.Context, target job.Target, store objectstore.Store, options backup.RestoreOptions) error {
	restore := func(progress *bulk.Progress) (backup.Result, error) {
		return backup.Restore(ctx, target, store, options, progress)
	}
	if options.Part == (backup.Part{}) {
		return a.runBackupTransfer("restored", restore)
	}
	counts, err := a.trackProgress("loaded", func(progress *bulk.Progress) error {
		_, err := restore(progress)
		return err
	})
	if err != nil {
		return err
	}
	return a.printLine(counts, "loaded %s of part %s; after all parts, run the command without --part to finish the restore", formatCounts(counts), options.Part)
}

func (a *app) listWindows(ctx context.Context, store objectstore.Store) error {
	archive, err := backup.OpenArchive(ctx, store)
	if err != nil {
		return err
	}
	windows, err := archive.ListWindows(ctx)
	if err != nil {
		return err
	}
	for _, base := range archive.UnreadableBases {
		a.newLogger(slog.LevelWarn).Warn("a base cannot be restored", "error", base.Err)
	}
	return a.print(windows, func(w io.Writer) {
		for _, window := range windows {
			if window.LostAfter == 0 {
				fmt.Fprintln(w, window)
			} else {
				fmt.Fprintf(w, "%s (a state after %s needs --include-lost-commits)\n", window, changelog.Point{Timestamp: window.LostAfter})
			}
		}
	})
}

// writeReconciliationLog implements backup.ReconciliationWriter.
func (a *app) writeReconciliationLog(ctx context.Context, request *pb.RestoreLostTransactionsRequest) error {
	return a.withReconciliationLog(ctx, func(connection *adminclient.Connection) error {
		_, err := connection.RestoreLostTransactions(ctx, request)
		return err
	})
}
