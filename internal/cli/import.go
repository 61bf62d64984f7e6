package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
)

// importNameBytes is how much of an input names its job. The name must not depend on a path, since the input may be a pipe.
const importNameBytes = 1 << 20

func newImportCommand(a *app) *cobra.Command {
	var dryRun bool
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Load rows from JSON Lines",
		Long: `Load rows from a JSON Lines file, or from standard input for -.

Each line is {"key":"...","value":"..."}, with key_base64 or value_base64 for binary
data. Existing keys are overwritten, and the last line of a key wins. The import is
not one transaction, and succeeds only once both sites have every row. After an
interruption or a failover, run it again: with the same input, it resumes. It
skips the rows that it had loaded, and keeps those that others have written since.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			input, err := a.openInput(arguments[0])
			if err != nil {
				return err
			}
			defer input.Close()
			verb := "imported"
			if dryRun {
				verb = "checked"
			}
			return a.runRowJob(verb, func(progress *bulk.Progress) error {
				if dryRun {
					return checkRows(command.Context(), input, progress)
				}
				return a.withJobTarget(command.Context(), func(ctx context.Context, target job.Target) error {
					return importRows(ctx, target, arguments[0], bufio.NewReaderSize(input, importNameBytes), progress)
				})
			})
		},
	}
	addJobFlags(command)
	command.Flags().BoolVar(&dryRun, "dry-run", false, "check the file and write nothing")
	return command
}

func checkRows(ctx context.Context, input io.Reader, progress *bulk.Progress) error {
	return jsonl.Read(input, func(key, value []byte) error {
		progress.Add(bulk.CountRow(key, value))
		return ctx.Err()
	})
}

func importRows(ctx context.Context, target job.Target, path string, input *bufio.Reader, progress *bulk.Progress) error {
	start, err := input.Peek(importNameBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	definition := job.Definition{
		Name: fmt.Sprintf("import-%016x", xxhash.Sum64(start)), Description: fmt.Sprintf("import %s, started at %s", path, time.Now().UTC().Format(time.RFC3339)),
	}
	running, err := job.Start(ctx, target, definition, nil)
	if err != nil {
		return err
	}
	loader := bulk.NewLoader(ctx, running, 0, progress)
	readErr := jsonl.Read(input, loader.Put)
	// An invalid line ends the job, because the same input would only fail again.
	lineErr, isLineError := errors.AsType[*jsonl.LineError](readErr)
	if isLineError {
		readErr = nil
	}
	if err = cmp.Or(readErr, loader.Flush()); err == nil {
		err = running.Finish(ctx, nil)
	}
	switch {
	case errors.Is(err, bulk.ErrInputChanged):
		return cmp.Or(job.Discard(ctx, target.DB, definition.Name), fmt.Errorf("the import is incomplete, run it again to start from the first line, which overwrites later changes of its rows: %w", err))
	case err != nil:
		return job.DescribeFailure("import", err)
	case isLineError:
		return fmt.Errorf("%w; rows imported before that line: %d", lineErr, progress.GetCounts().RowCount)
	default:
		return nil
	}
}
