package cli

import (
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

func newDeleteCommand(a *app) *cobra.Command {
	var flags dataFlags
	var prefix string
	var dryRun bool
	command := &cobra.Command{
		Use:   "delete KEY... | --prefix PREFIX",
		Short: "Delete keys in one transaction, or all keys with a prefix",
		Long: `Delete keys in one transaction. An absent key is not an error.

With --prefix, delete all keys that start with it, in many transactions and without
a time limit. Rows that are written meanwhile may stay. The command succeeds only
once both sites lack the rows. After an interruption, run it again to resume it.`,
		Args: func(command *cobra.Command, keys []string) error {
			switch hasPrefix := command.Flags().Changed("prefix"); {
			case hasPrefix == (len(keys) > 0):
				return errors.New("expected either keys or --prefix")
			case hasPrefix && command.Flags().Changed("timeout"), !hasPrefix && dryRun:
				return errors.New("--dry-run needs --prefix, and --timeout needs keys")
			}
			return nil
		},
	}
	command.Flags().StringVar(&prefix, "prefix", "", "delete all keys that start with `prefix`")
	addJobFlags(command)
	command.Flags().BoolVar(&dryRun, "dry-run", false, "with --prefix, count the rows and delete nothing")
	deleteKeys := flags.bind(a, command, func(ctx context.Context, db *client.Client, keys [][]byte) error {
		var transaction client.OneShot
		for _, key := range keys {
			transaction.Delete(key)
		}
		return a.commitAndPrint(ctx, db, &transaction)
	}).RunE
	command.RunE = func(command *cobra.Command, keys []string) error {
		if len(keys) > 0 {
			return deleteKeys(command, keys)
		}
		decoded, err := flags.decodeAll(prefix)
		if err != nil {
			return err
		}
		return a.deletePrefix(command.Context(), decoded[0], dryRun)
	}
	return command
}

func (a *app) deletePrefix(ctx context.Context, prefix []byte, dryRun bool) error {
	// An empty prefix is most likely a shell variable that is not set.
	if len(prefix) == 0 || kv.IsSystemKey(prefix) {
		return fmt.Errorf("--prefix is %q, and must be neither empty nor that of system keys", prefix)
	}
	verb := "deleted"
	if dryRun {
		verb = "would delete"
	}
	counts, err := a.trackProgress(verb, func(progress *bulk.Progress) error {
		return a.withJobTarget(ctx, func(ctx context.Context, target job.Target) error {
			if dryRun {
				return bulk.CountRange(ctx, target.DB, client.PrefixRange(prefix), progress)
			}
			return runDeletionJob(ctx, target, prefix, progress)
		})
	})
	if err != nil {
		return err
	}
	return a.printLine(counts, "%s %s", verb, formatCounts(counts))
}

func runDeletionJob(ctx context.Context, target job.Target, prefix []byte, progress *bulk.Progress) error {
	running, err := job.Start(ctx, target, job.Definition{
		Name:        fmt.Sprintf("delete-%016x", xxhash.Sum64(prefix)),
		Description: fmt.Sprintf("delete --prefix %s, started at %s", formatField(prefix), time.Now().UTC().Format(time.RFC3339)),
	}, nil)
	if err != nil {
		return err
	}
	if err = bulk.DeleteRange(ctx, running, client.PrefixRange(prefix), progress); err == nil {
		err = running.Finish(ctx, nil)
	}
	return job.DescribeFailure("deletion", err)
}
