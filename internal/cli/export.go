package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

func formatCounts(counts bulk.Counts) string {
	return fmt.Sprintf("%d rows (%.1f MB)", counts.RowCount, float64(counts.ByteCount)/1e6)
}

// trackProgress runs transfer, reports its progress every second, and returns the totals.
func (a *app) trackProgress(verb string, transfer func(*bulk.Progress) error) (bulk.Counts, error) {
	var progress bulk.Progress
	var reporter sync.WaitGroup
	done := make(chan struct{})
	reporter.Go(func() {
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-done:
				return
			case <-ticks:
				a.reportProgress("%s %s so far", verb, formatCounts(progress.GetCounts()))
			}
		}
	})
	err := transfer(&progress)
	close(done)
	reporter.Wait()
	if rowCount := progress.GetSkippedRowCount(); rowCount > 0 && err == nil {
		a.reportProgress("resumed: an interrupted run had loaded %d of the rows", rowCount)
	}
	return progress.GetCounts(), err
}

func newExportCommand(a *app) *cobra.Command {
	var prefix string
	// An export must also work while the standby is stalled.
	options := client.SnapshotOptions{Unconfirmed: true}
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write one snapshot as JSON Lines",
		Long: `Write the rows of one snapshot as JSON Lines, in key order, to a new file or to
standard output. The file appears only when it is complete.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			export := func(output io.Writer) (bulk.Counts, error) {
				return a.trackProgress("exported", func(progress *bulk.Progress) error {
					return a.exportRows(command.Context(), output, client.PrefixRange([]byte(prefix)), options, progress)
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
	command.Flags().BoolVar(&options.Standby, "standby", false, "read from the standby site")
	return command
}

func (a *app) exportRows(ctx context.Context, output io.Writer, keyRange client.Range, options client.SnapshotOptions, progress *bulk.Progress) error {
	return a.withAuditedClient(ctx, func(ctx context.Context, db *client.Client) error {
		options.Label = "export"
		snapshot, err := db.OpenSnapshot(ctx, options)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return jsonl.Write(output, job.OmitRows(snapshot.Scan(ctx, keyRange)), progress)
	})
}

func exportToNewFile(path string, export func(io.Writer) (bulk.Counts, error)) (bulk.Counts, error) {
	existsErr := fmt.Errorf("%s exists: remove it or choose another name", path)
	if _, err := os.Lstat(path); err == nil {
		return bulk.Counts{}, existsErr
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return bulk.Counts{}, err
	}
	defer func() { _ = file.Cleanup() }()
	counts, err := export(file)
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		return bulk.Counts{}, err
	}
	if err := fsutil.PublishFile(file.Name(), path); errors.Is(err, fs.ErrExist) {
		return bulk.Counts{}, existsErr
	} else if err != nil {
		return bulk.Counts{}, err
	}
	return counts, fsutil.SyncDirectory(vfs.Default, filepath.Dir(path))
}
