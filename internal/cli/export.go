package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

func formatCounts(counts bulk.Counts) string {
	if counts.RowCount == 0 && counts.ByteCount > 0 {
		return fmt.Sprintf("%.1f MB of tables", float64(counts.ByteCount)/1e6)
	}
	return fmt.Sprintf("%d rows (%.1f MB)", counts.RowCount, float64(counts.ByteCount)/1e6)
}

// trackProgress runs transfer, reports its progress every second, and returns the totals.
func (a *app) trackProgress(verb string, transfer func(*bulk.Progress) error) (bulk.Counts, error) {
	var progress bulk.Progress
	startTime := time.Now()
	stopReports := a.startProgressReports(func() string {
		report := fmt.Sprintf("%s %s so far", verb, formatCounts(progress.GetCounts()))
		if left, isKnown := progress.EstimateTimeLeft(time.Since(startTime)); isKnown {
			report += fmt.Sprintf(", about %s left", left.Round(time.Second))
		}
		return report
	})
	err := transfer(&progress)
	stopReports()
	if rowCount := progress.GetSkippedRowCount(); rowCount > 0 && err == nil {
		if verb == backedUpVerb {
			a.reportProgress("resumed: other runs had stored %d of the rows", rowCount)
		} else {
			a.reportProgress("resumed: an interrupted run had loaded %d of the rows, which keep any later changes", rowCount)
		}
	}
	return progress.GetCounts(), err
}

func newExportCommand(a *app) *cobra.Command {
	var prefix string
	var source sourceFlags
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write one snapshot as JSON Lines",
		Long: `Write the rows of one snapshot as JSON Lines, in key order, to a new file or to
standard output. The file appears only when it is complete.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			export := func(output io.Writer) (bulk.Counts, error) {
				return a.trackProgress("exported", func(progress *bulk.Progress) error {
					return a.exportRows(command.Context(), output, client.PrefixRange([]byte(prefix)), source, progress)
				})
			}
			if len(arguments) == 0 || arguments[0] == "-" {
				_, err := export(a.stdout)
				return err
			}
			counts, err := exportToNewFile(arguments[0], export)
			if err != nil {
				return err
			}
			return a.printLine(counts, "exported %s to %s", formatCounts(counts), arguments[0])
		},
	}
	command.Flags().StringVar(&prefix, "prefix", "", "export only the keys that start with `prefix`")
	source.register(command, "read from the standby site")
	return command
}

func (a *app) exportRows(ctx context.Context, output io.Writer, keyRange client.Range, source sourceFlags, progress *bulk.Progress) error {
	return a.withSource(ctx, source, func(ctx context.Context, db *client.Client, options client.SnapshotOptions) error {
		options.Label = "export"
		snapshot, err := db.OpenSnapshot(ctx, options)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		if options.Standby {
			a.reportStandbyAge(snapshot.ReadPoint().Age)
		}
		return jsonl.Write(output, job.OmitRows(snapshot.Scan(ctx, keyRange)), progress)
	})
}

func exportToNewFile(path string, export func(io.Writer) (bulk.Counts, error)) (counts bulk.Counts, err error) {
	err = fsutil.WriteNewFile(path, 0o600, func(file io.Writer) (err error) {
		counts, err = export(file)
		return err
	})
	if errors.Is(err, fs.ErrExist) {
		err = fmt.Errorf("%s exists: remove it or choose another name", path)
	}
	return counts, err
}
