package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

type deleteCommand struct {
	dataFlags
	app                *app
	prefix, start, end string
	atomic, dryRun     bool
	durability         durabilityFlag
}

func newDeleteCommand(a *app) *cobra.Command {
	d := &deleteCommand{app: a}
	command := &cobra.Command{
		Use:   "delete KEY... | --prefix PREFIX | --start KEY --end KEY",
		Short: "Delete keys, or all keys of a prefix or range",
		Long: `Delete keys in one transaction. An absent key is not an error.

A prefix or range is deleted in many transactions and without a time limit. Rows
that are written meanwhile may stay. The command succeeds only once both sites
lack the rows. After an interruption, run it again to resume it. It then keeps
the rows that were written after its first start, and fails if there are any.

With --atomic, it is one transaction, which fails if the rows exceed its limits.`,
		Args: d.checkArguments,
	}
	command.Flags().StringVar(&d.prefix, "prefix", "", "delete all keys that start with `prefix`")
	command.Flags().StringVar(&d.start, "start", "", "first `key` of the range, inclusive")
	command.Flags().StringVar(&d.end, "end", "", "last `key` of the range, exclusive")
	command.Flags().BoolVar(&d.atomic, "atomic", false, "delete the prefix or range in one transaction")
	d.durability.register(command)
	addJobFlags(command)
	command.Flags().BoolVar(&d.dryRun, "dry-run", false, "count the rows of the prefix or range, and delete nothing")
	deleteAtomically := d.bind(a, command, d.commitDeletion).RunE
	command.RunE = func(command *cobra.Command, keys []string) error {
		if len(keys) > 0 || d.atomic {
			return deleteAtomically(command, keys)
		}
		return d.runJob(command.Context())
	}
	return command
}

func (d *deleteCommand) checkArguments(command *cobra.Command, keys []string) error {
	isSet := command.Flags().Changed
	hasKeys, hasBounds := len(keys) > 0, isSet("start") || isSet("end")
	switch hasRange := isSet("prefix") || hasBounds; {
	case hasRange == hasKeys, isSet("prefix") && hasBounds:
		return errors.New("expected either keys or --prefix, or --start with --end")
	case d.dryRun && (hasKeys || d.atomic):
		return errors.New("--dry-run needs --prefix or a range, without --atomic")
	case isSet("durability") && !hasKeys && !d.atomic:
		return errors.New("--durability needs keys or --atomic; the deletion of a prefix or range always waits for the standby")
	case isSet("timeout") && !hasKeys && !d.atomic:
		return errors.New("--timeout needs keys or --atomic")
	case hasBounds && (d.start == "" || d.end == ""):
		// An empty value is most likely a shell variable that is not set.
		return errors.New("a range needs both --start and --end, and neither may be empty")
	}
	return nil
}

// deletion is the range to delete, with the arguments that name it and the bytes that identify its job.
type deletion struct {
	keyRange  client.Range
	arguments string
	identity  []byte
}

func (d *deleteCommand) buildDeletion() (deletion, error) {
	decoded, err := d.decodeAll(d.prefix, d.start, d.end)
	if err != nil {
		return deletion{}, err
	}
	prefix, start, end := decoded[0], decoded[1], decoded[2]
	if d.start == "" {
		if len(prefix) == 0 || kv.IsSystemKey(prefix) {
			return deletion{}, fmt.Errorf("--prefix is %q, and must be neither empty nor that of system keys", prefix)
		}
		return deletion{client.PrefixRange(prefix), "--prefix " + formatField(prefix), prefix}, nil
	}
	if bytes.Compare(start, end) >= 0 || kv.IsSystemKey(start) {
		return deletion{}, fmt.Errorf("--start is %q, and must be below both --end %q and the system keys", start, end)
	}
	// No prefix has this identity, because none starts with kv.SystemKeyPrefix.
	identity := kv.AppendField(kv.AppendField([]byte(kv.SystemKeyPrefix), start), end)
	return deletion{client.Range{Start: start, End: end}, fmt.Sprintf("--start %s --end %s", formatField(start), formatField(end)), identity}, nil
}

func (d *deleteCommand) commitDeletion(ctx context.Context, db *client.Client, keys [][]byte) error {
	var transaction client.OneShot
	transaction.SetDurability(d.durability.value)
	for _, key := range keys {
		transaction.Delete(key)
	}
	if len(keys) == 0 {
		selected, err := d.buildDeletion()
		if err != nil {
			return err
		}
		transaction.DeleteRange(selected.keyRange)
	}
	return d.app.commitAndPrint(ctx, db, &transaction)
}

func (d *deleteCommand) runJob(ctx context.Context) error {
	selected, err := d.buildDeletion()
	if err != nil {
		return err
	}
	verb := "deleted"
	if d.dryRun {
		verb = "would delete"
	}
	return d.app.runRowJob(verb, laterWritesDescription, func(progress *bulk.Progress) error {
		return d.app.withJobTarget(ctx, func(ctx context.Context, target job.Target) error {
			if d.dryRun {
				return bulk.CountRange(ctx, target.DB, selected.keyRange, progress)
			}
			return runDeletionJob(ctx, target, selected, progress)
		})
	})
}

func runDeletionJob(ctx context.Context, target job.Target, selected deletion, progress *bulk.Progress) error {
	running, err := job.Start(ctx, target, job.Definition{
		Name:        fmt.Sprintf("delete-%016x", xxhash.Sum64(selected.identity)),
		Description: fmt.Sprintf("delete %s, started at %s", selected.arguments, time.Now().UTC().Format(time.RFC3339)),
	}, nil)
	if err != nil {
		return err
	}
	if err = bulk.DeleteRange(ctx, running, selected.keyRange, progress); err == nil {
		err = running.Finish(ctx, nil)
	}
	if keptCount := progress.GetKeptRowCount(); err == nil && keptCount > 0 {
		// The caller may not know of the interrupted run, and would take a success for an empty range.
		return fmt.Errorf("finished an interrupted deletion with %s, and kept %d rows that were written after its start; run the command again only to delete those too",
			formatCounts(progress.GetCounts()), keptCount)
	}
	return job.DescribeFailure("deletion", err)
}
