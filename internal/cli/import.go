package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
	"github.com/jinhai-freight/plimsoll/internal/admin/rowinput"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// importNameBytes is how much of an input names its job. The name must not depend on a path, since the input may be a pipe.
	importNameBytes = 1 << 20
	ifAbsentFlag    = "if-absent"
)

type importCommand struct {
	app              *app
	options          rowinput.Options
	ifAbsent, dryRun bool
	paths            []string
	// first is the input of paths[0].
	first *bufio.Reader
	meter inputMeter
}

func newImportCommand(a *app) *cobra.Command {
	c := &importCommand{app: a, options: rowinput.Options{Format: rowinput.JSONLines}}
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load rows from JSON Lines or CSV",
		Long: `Load rows from files, or from standard input for -. They may be compressed.

Each line is {"key":"...","value":"..."}, with key_base64 or value_base64 for binary
data, or {"key":"...","delete":true}. With --key, each line is any JSON object or a
record of a table, and is stored as a JSON object.

Existing keys are overwritten, and the last line of a key wins. The import is
not one transaction, and succeeds only once both sites have every row. After an
interruption or a failover, run it again: with the same input, it resumes. It
skips the rows that it had loaded, and keeps those that others have written since.`,
		Example: `  plimsoll import --format csv --key 'shipment/{$tracking}' --json-columns weight shipments.csv.gz`,
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(command *cobra.Command, paths []string) error { return c.run(command.Context(), paths) },
	}
	flags := command.Flags()
	flags.Var(&c.options.Format, "format", "jsonl, csv, or copy for the text format of PostgreSQL's COPY")
	flags.Var(&c.options.Key, "key", "the key of each object or record, in which $NAME or ${NAME} stands for a field")
	flags.StringSliceVar(&c.options.Columns, "columns", nil, "`names` of the columns of a table without a header")
	flags.StringSliceVar(&c.options.JSONColumns, "json-columns", nil, "`names` of the columns to store as numbers, booleans or other JSON values instead of strings")
	flags.BoolVar(&c.options.DeletesRows, "delete", false, "delete the key of every line")
	flags.BoolVar(&c.ifAbsent, ifAbsentFlag, false, "leave existing keys as they are, and list them on standard error")
	flags.BoolVar(&c.dryRun, "dry-run", false, "check the files and write nothing")
	addJobFlags(command)
	command.MarkFlagsMutuallyExclusive("delete", ifAbsentFlag)
	return command
}

func (c *importCommand) run(ctx context.Context, paths []string) error {
	if err := c.options.Validate(); err != nil {
		return err
	}
	for index, path := range paths {
		// A mistyped name must not end the import after hours.
		if err := c.meter.addInput(path); err != nil {
			return err
		}
		if slices.Contains(paths[:index], path) {
			return fmt.Errorf("the input %s is named twice", path)
		}
	}
	input, err := c.app.openInput(paths[0])
	if err != nil {
		return err
	}
	defer input.Close()
	c.paths, c.first = paths, bufio.NewReaderSize(io.TeeReader(input, &c.meter), importNameBytes)
	verb, keptRows := "imported", laterWritesDescription
	if c.options.DeletesRows {
		verb = "deleted"
	}
	if c.ifAbsent {
		keptRows = "rows that existed"
	}
	if c.dryRun {
		return c.app.runRowJob("checked", keptRows, func(progress *bulk.Progress) error {
			return c.readRows(progress, func(row kv.Mutation) error {
				progress.Add(bulk.CountRow(row.Key, row.Payload))
				return ctx.Err()
			})
		})
	}
	return c.app.runRowJob(verb, keptRows, func(progress *bulk.Progress) error {
		return c.app.withJobTarget(ctx, func(ctx context.Context, target job.Target) error { return c.importRows(ctx, target, progress) })
	})
}

var errDeletionIfAbsent = errors.New("a line deletes its key, which --" + ifAbsentFlag + " does not permit")

// readRows passes the rows of all inputs to consume.
func (c *importCommand) readRows(progress *bulk.Progress, consume func(kv.Mutation) error) error {
	checkAndConsume := func(row kv.Mutation) error {
		if c.ifAbsent && row.Kind == kv.Delete {
			return errDeletionIfAbsent
		}
		c.meter.addRow(row, progress)
		return consume(row)
	}
	var headerCount atomic.Int64
	c.options.OnSkippedHeader = func() { headerCount.Add(1) }
	defer func() {
		if count := headerCount.Load(); count > 0 {
			c.app.reportProgress("records skipped because they repeat the header: %d; to import such a row, omit the header and pass --columns", count)
		}
	}()
	readInput := func(index int) error {
		if index == 0 {
			return rowinput.Read(c.first, &c.options, checkAndConsume)
		}
		input, err := c.app.openInput(c.paths[index])
		if err != nil {
			return err
		}
		defer input.Close()
		return rowinput.Read(io.TeeReader(input, &c.meter), &c.options, checkAndConsume)
	}
	for index, path := range c.paths {
		if err := readInput(index); err != nil && len(c.paths) > 1 {
			return fmt.Errorf("%s: %w", path, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// defineJob gives runs that make other rows of one input different jobs.
func (c *importCommand) defineJob() (job.Definition, error) {
	start, err := c.first.Peek(importNameBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return job.Definition{}, err
	}
	hash := xxhash.Sum64(start)
	if options := &c.options; options.Key.String() != "" || options.DeletesRows || c.ifAbsent {
		hash = xxhash.Sum64String(fmt.Sprintln(hash, options.Format, &options.Key, options.Columns, options.JSONColumns, options.DeletesRows, c.ifAbsent))
	}
	return job.Definition{
		Name:        fmt.Sprintf("import-%016x", hash),
		Description: fmt.Sprintf("import %.1000s, started at %s", strings.Join(c.paths, " "), time.Now().UTC().Format(time.RFC3339)),
	}, nil
}

func (c *importCommand) importRows(ctx context.Context, target job.Target, progress *bulk.Progress) error {
	definition, err := c.defineJob()
	if err != nil {
		return err
	}
	running, err := job.Start(ctx, target, definition, nil)
	if err != nil {
		return err
	}
	if err := running.WaitForStartOnStandby(ctx); err != nil {
		return fmt.Errorf("this run has written no row, because the standby lacks the start of its job: %w", err)
	}
	loader := bulk.NewLoader(ctx, running, 0, progress)
	if c.ifAbsent {
		var mutex sync.Mutex
		loader.KeepExistingRows(func(key []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			c.app.reportProgress("exists: %s", formatField(key))
		})
	}
	// An invalid line ends the job, because the same input would only fail again.
	readErr, lineErr := c.readRows(progress, loader.Write), error(nil)
	if _, isLineError := errors.AsType[*jsonl.LineError](readErr); isLineError || errors.Is(readErr, errDeletionIfAbsent) {
		readErr, lineErr = nil, readErr
	}
	if err = cmp.Or(readErr, loader.Flush()); err == nil {
		err = running.Finish(ctx, nil)
	}
	switch {
	case errors.Is(err, bulk.ErrInputChanged):
		return cmp.Or(job.Discard(ctx, target.DB, definition.Name), fmt.Errorf("the import is incomplete, run it again to start from the first line, which overwrites later changes of its rows: %w", err))
	case err != nil:
		return job.DescribeFailure("import", err)
	case lineErr != nil:
		return fmt.Errorf("%w; rows imported before that line: %d", lineErr, progress.GetCounts().RowCount)
	default:
		return nil
	}
}
