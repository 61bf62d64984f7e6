package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/continuous"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

const (
	continuousFlag = "continuous"
	backedUpVerb   = "backed up"
)

const locationHelp = `

LOCATION is a directory or s3://BUCKET/PREFIX, optionally with ?endpoint=URL&region=NAME.`

func newBackupCommand(a *app) *cobra.Command {
	var isContinuous, copiesTables bool
	var metrics metricsFlags
	var source sourceFlags
	var part backup.Part
	options := continuous.Options{BaseInterval: 24 * time.Hour, SegmentInterval: 3 * time.Second}
	continuousFlags := pflag.NewFlagSet("", pflag.ContinueOnError)
	continuousFlags.Var((*model.Duration)(&options.Retention), "retention", "how far back a restore must be able to go (default: what the location stores, or 1w for a new one)")
	continuousFlags.BoolVar(&options.ShortensRetention, "shorten-retention", false, "permit a --retention below the stored one, which deletes the older history")
	continuousFlags.Var((*model.Duration)(&options.BaseInterval), "base-interval", "time between full copies")
	continuousFlags.Var((*model.Duration)(&options.SegmentInterval), "segment-interval", "longest time between writes to the log")
	continuousFlags.StringVar(&metrics.address, "metrics-address", "", "`host:port` at which to serve /metrics")
	continuousFlags.StringVar(&metrics.certificatePath, "metrics-cert", "", "`file` from \"cert issue --host\", to serve /metrics with TLS to the role monitor")
	command := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Write a consistent backup of all shards, once or continuously",
		Long: `Write a consistent, compressed and checksummed backup to a new or empty location. Writes
continue meanwhile. After an interruption, run it again within 15 minutes: it resumes.
With --continuous, keep running and store every commit too, for "restore --to" and
"undo". After a restart, it continues where it stopped.` + locationHelp,
		Args: cobra.ExactArgs(1),
		RunE: a.runWithStore(func(command *cobra.Command, store objectstore.Store) error {
			if copiesTables {
				var err error
				if options.ReadImage, err = a.newImageReader(); err != nil {
					return err
				}
			}
			if isContinuous {
				if command.Flags().Changed(maxAgeFlag) {
					return errors.New("--max-age and --continuous cannot be combined")
				}
				if (command.Flags().Changed("retention") || options.ShortensRetention) && options.Retention == 0 {
					return errors.New("expected a positive --retention")
				}
				options.Standby = source.usesStandby || !command.Flags().Changed("standby")
				return a.backUpContinuously(command.Context(), store, options, metrics)
			}
			if name := findChangedFlag(continuousFlags); name != "" {
				return fmt.Errorf("--%s needs --continuous", name)
			}
			return a.withSource(command.Context(), source, func(ctx context.Context, db *client.Client, snapshotOptions client.SnapshotOptions) error {
				return a.backUpOnce(ctx, db, store, backup.CreateOptions{SnapshotOptions: snapshotOptions, Part: part, ReadImage: options.ReadImage})
			})
		}),
	}
	command.Flags().BoolVar(&isContinuous, continuousFlag, false, "keep the backup current until interrupted")
	source.register(command, "read from the standby site (the default with --continuous, which falls back to the primary)")
	command.Flags().Var(&part, "part", "copy only part I of N; the last part to finish completes the backup")
	command.Flags().BoolVar(&copiesTables, "tables", false, "copy the nodes' table files, which is faster but needs the role admin, \"init --from-backup\" to restore, and rules out undo")
	addStoreFlags(command.Flags())
	command.Flags().AddFlagSet(continuousFlags)
	command.MarkFlagsMutuallyExclusive(continuousFlag, "part")
	return command
}

func (a *app) newImageReader() (backup.ImageReader, error) {
	config, err := a.loadClientConfig()
	return func(ctx context.Context, token []byte, shard, attempt int, consume func([]byte) error) error {
		// A continuous backup outlasts changes of the nodes.
		return adminclient.ReadImage(ctx, adminclient.AddMissingNodes(ctx, config), token, shard, attempt, consume)
	}, err
}

// backUpOnce writes the backup even if a merge has stalled, because the rows may be about to be lost too.
func (a *app) backUpOnce(ctx context.Context, db *client.Client, store objectstore.Store, options backup.CreateOptions) error {
	options.OnRetry = a.reportRetry
	options.CountMissingBatches = func(ctx context.Context) (uint64, error) {
		return a.countBatchesOutsideBackup(ctx, db, options.SnapshotOptions)
	}
	var result backup.CreateResult
	counts, err := a.trackProgress(backedUpVerb, func(progress *bulk.Progress) (err error) {
		result, err = backup.Create(ctx, db, store, options, progress)
		return err
	})
	if err != nil {
		return err
	}
	if !result.IsComplete {
		if result.HasRestarted {
			a.reportProgress("The backup has started over, because its snapshot was lost. Repeat each missing part that is not running, even if it had succeeded.")
		}
		return a.printLine(counts, "backed up %s of part %s; the backup is complete once the parts %d have finished", formatCounts(counts), options.Part, result.MissingParts)
	}
	if err = a.printBackupResult(backedUpVerb, backup.Result{Summary: result.Summary}); err == nil && result.MissingBatchCount > 0 {
		return fmt.Errorf("the backup has all rows, but may lack the reconciliation entries of %d batches of lost commits, whose merge has stalled; "+
			"see `plimsoll status`, and back up again once they are merged", result.MissingBatchCount)
	}
	return err
}

func (a *app) backUpContinuously(ctx context.Context, store objectstore.Store, options continuous.Options, metrics metricsFlags) error {
	if metrics.certificatePath != "" && metrics.address == "" {
		return errors.New("--metrics-cert needs --metrics-address")
	}
	a.enterServiceMode()
	options.Logger = a.newLogger(slog.LevelInfo)
	// After a stall or an error, the later segments have the entries that the base lacks.
	options.WaitForMerge = func(ctx context.Context, isStandby bool) { _, _ = a.waitForMerge(ctx, isStandby, nil) }
	if metrics.address != "" {
		registry := prometheus.NewRegistry()
		options.Metrics = registry
		server, err := a.serveMetrics(metrics, registry, options.Logger)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	err := a.withAuditedClient(ctx, func(ctx context.Context, db *client.Client) error { return continuous.Run(ctx, db, store, options) })
	if ctx.Err() != nil {
		// A signal is the normal end.
		return nil
	}
	return err
}

func (a *app) runBackupTransfer(verb string, transfer func(*bulk.Progress) (backup.Result, error)) error {
	var result backup.Result
	_, err := a.trackProgress(verb, func(progress *bulk.Progress) (err error) {
		result, err = transfer(progress)
		return err
	})
	if err != nil {
		return err
	}
	return a.printBackupResult(verb, result)
}

func (a *app) printBackupResult(verb string, result backup.Result) error {
	return a.printLine(result, "%s %s as of %s (timestamp %d)", verb, describeBackup(result), result.SnapshotTime.Format(time.RFC3339Nano), result.Timestamp)
}

// describeBackup attributes the counts to the base if there is a log, which adds and deletes rows.
func describeBackup(result backup.Result) string {
	contents := formatCounts(result.Counts)
	if result.RowCount > 0 || result.ByteCount == 0 {
		contents += fmt.Sprintf(", %.1f MB compressed,", float64(result.CompressedBytes)/1e6)
	}
	if result.LogSegmentCount == 0 {
		return contents
	}
	return fmt.Sprintf("a base of %s and the changes in %d log segments,", contents, result.LogSegmentCount)
}
