package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/undo"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func newUndoCommand(a *app) *cobra.Command {
	var options undo.Options
	var prefix string
	var hasAllKeys bool
	memory := config.GiB
	command := &cobra.Command{
		Use:   "undo LOCATION",
		Short: "Revert the changes of a time window under a prefix",
		Long: `Bring the rows under a prefix back to their state before a time window, from the deployment's
running continuous backup. Rows that were changed again after the window are left alone and
listed. Applications may keep running. After an interruption, run it again: it resumes.

A transaction that has also written keys outside the prefix is listed as partial, and nothing
is reverted without --allow-partial-transactions.

With --output json, each listed row is one line, and the totals are the last.` + locationHelp,
		Example: "  plimsoll undo /backups/live --prefix shipment/ --from 2027-01-08T09:30Z --to 2027-01-08T09:32Z --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE: a.runWithStore(func(command *cobra.Command, store objectstore.Store) error {
			options.Prefix, options.PageBytes = []byte(prefix), int(memory)
			if err := checkUndoPrefix(options.Prefix, hasAllKeys); err != nil {
				return err
			}
			return a.withJobTarget(command.Context(), func(ctx context.Context, target job.Target) error {
				return a.runUndo(ctx, target, store, options)
			})
		}),
	}
	command.Flags().StringVar(&prefix, "prefix", "", "revert only keys with this prefix")
	command.Flags().BoolVar(&hasAllKeys, "all-keys", false, "revert all keys, in place of --prefix")
	command.Flags().Var(pointFlag{&options.From}, "from", "start of the window: an RFC 3339 time or timestamp:N@TIME")
	command.Flags().Var(pointFlag{&options.To}, "to", "end of the window, inclusive")
	addJobFlags(command)
	addStoreFlags(command.Flags())
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "write nothing, and also list the rows that would be reverted")
	command.Flags().BoolVar(&options.IgnoresGaps, "ignore-gaps", false, "restore a deleted row even if a gap of the log hides whether it was written and deleted again")
	command.Flags().BoolVar(&options.AllowsPartialTransactions, "allow-partial-transactions", false, "revert the rows under the prefix even if their transactions have written other keys too")
	command.Flags().Var(&memory, "memory", "size of the rows that one pass over the backup reverts")
	for _, name := range []string{"from", "to"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	command.MarkFlagsOneRequired("prefix", "all-keys")
	command.MarkFlagsMutuallyExclusive("prefix", "all-keys")
	return command
}

// checkUndoPrefix refuses an empty prefix, which is most likely a shell variable that is not set.
func checkUndoPrefix(prefix []byte, hasAllKeys bool) error {
	if len(prefix) == 0 && !hasAllKeys {
		return errors.New("--prefix is empty: pass --all-keys to revert all keys")
	}
	return nil
}

func (a *app) runUndo(ctx context.Context, target job.Target, store objectstore.Store, options undo.Options) error {
	type listedRow struct {
		Action undo.Action `json:"action"`
		jsonl.Record
	}
	counts := map[undo.Action]int{}
	options.Report = func(key []byte, action undo.Action) error {
		if counts[action]++; action == undo.Keep || action != undo.Skip && !options.DryRun {
			return nil
		}
		row := listedRow{Action: action}
		row.Key, row.KeyBase64 = jsonl.SplitField(key)
		return a.printLine(row, "%-7s %s", action, formatField(key))
	}
	partialCount := 0
	options.ReportPartial = func(transaction undo.PartialTransaction) error {
		partialCount++
		return a.printPartialTransaction(transaction)
	}
	verb := "reverted"
	if options.DryRun {
		verb = "would revert"
	}
	if _, err := a.trackProgress(verb, func(progress *bulk.Progress) error { return undo.Run(ctx, target, store, options, progress) }); err != nil {
		return err
	}
	totals := struct {
		DryRun        bool `json:"dry_run"`
		RestoredCount int  `json:"restored_count"`
		DeletedCount  int  `json:"deleted_count"`
		SkippedCount  int  `json:"skipped_count"`
		KeptCount     int  `json:"kept_count"`
		PartialCount  int  `json:"partial_transaction_count"`
	}{options.DryRun, counts[undo.Restore], counts[undo.Delete], counts[undo.Skip], counts[undo.Keep], partialCount}
	partialNote := ""
	if partialCount > 0 {
		partialNote = fmt.Sprintf("; %d transactions keep their writes outside the prefix (--allow-partial-transactions)", partialCount)
	}
	return a.printLine(totals, "%s %d rows (%d restored, %d deleted); skipped %d that changed after the window; %d already were as before it%s",
		verb, totals.RestoredCount+totals.DeletedCount, totals.RestoredCount, totals.DeletedCount, totals.SkippedCount, totals.KeptCount, partialNote)
}

func (a *app) printPartialTransaction(transaction undo.PartialTransaction) error {
	line := struct {
		Action          string           `json:"action"`
		CommitTimestamp client.Timestamp `json:"commit_timestamp,string"`
		TransactionID   string           `json:"transaction_id,omitempty"`
		Inside          jsonl.Record     `json:"inside"`
		Outside         jsonl.Record     `json:"outside"`
	}{Action: "partial", CommitTimestamp: transaction.Timestamp, TransactionID: transaction.ID}
	line.Inside.Key, line.Inside.KeyBase64 = jsonl.SplitField(transaction.InsideKey)
	line.Outside.Key, line.Outside.KeyBase64 = jsonl.SplitField(transaction.OutsideKey)
	return a.printLine(line, "partial %s at timestamp %d has written %s and also %s",
		cmp.Or(transaction.ID, "(ID unknown)"), transaction.Timestamp, formatField(transaction.InsideKey), formatField(transaction.OutsideKey))
}
