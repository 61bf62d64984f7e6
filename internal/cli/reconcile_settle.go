package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

func newReconcileApplyCommand(a *app) *cobra.Command {
	s := &settleCommand{app: a, state: pb.LostTransaction_APPLIED}
	command := s.bind(&cobra.Command{
		Use:   "apply ID... | --ids-from FILE | --all",
		Short: "Write lost transactions to the primary, each atomically and at most once",
		Long: `Write lost transactions to the primary, each atomically and at most once.

Entries are applied in commit order. The command lists those that it refuses, and
then exits with an error. It always refuses:

  - an incomplete entry;
  - an entry behind a pending one on the same key, unless both add to it;
  - likewise, an entry that reached the log after a later one was applied.

--all applies only the entries that are provably unaffected. These need their ID:

  - an entry that creates a row, because its client may have repeated it under
    other keys. --include-inserts applies these too, and keeps the other checks;
  - an entry with a key that a client has written or deleted since the fork, even
    as part of a range, because the client may have repeated the transaction;
  - an entry with a key that a commit with writes may have read or checked since
    the fork, for that reason. Ranges and large reads count by hash tag or prefix;
  - an entry from a fork before deployment version 5, which records those reads;
  - an entry whose conditions or reads may no longer hold: they were on keys that
    it does not write, or an earlier entry on one of its keys has been dismissed;
  - an entry that may repeat an applied entry of another failover;
  - an entry behind a pending one on the same key, even if both add to it.

An ID states that you have reviewed the entry. These need --overwrite as well:

  - an entry that would undo a client's write or deletion. --all --overwrite is
    enough for one without adds, conditions and reads;
  - a job's step that adds to a key, because running the job again repeats it;
  - until the old primary has rejoined or been replaced, an entry from before the
    last failover, because that site may have dismissed it.

An ID is an entry's ID, or the transaction ID that a client was given. FILE has up
to 10 million: as a list, as one column of a table, or as lines of "reconcile export".`,
	})
	command.Flags().BoolVar(&s.overwrite, "overwrite", false, "undo writes and deletions made since the fork")
	command.Flags().BoolVar(&s.includesInserts, "include-inserts", false, "with --all: also apply entries that create rows")
	command.Flags().BoolVar(&s.isDryRun, "dry-run", false, "write nothing, and list the entries that would be refused")
	return command
}

func newReconcileDismissCommand(a *app) *cobra.Command {
	s := &settleCommand{app: a, state: pb.LostTransaction_DISMISSED}
	return s.bind(&cobra.Command{
		Use:   "dismiss ID... | --ids-from FILE | --all",
		Short: "Mark lost transactions as never to be applied, and wait for the standby",
	})
}

// settleCommand applies or dismisses entries.
type settleCommand struct {
	*app
	state                      pb.LostTransaction_State
	isAll, overwrite, isDryRun bool
	includesInserts            bool
	idPaths                    []string
}

func (s *settleCommand) bind(command *cobra.Command) *cobra.Command {
	command.Flags().BoolVar(&s.isAll, "all", false, "every pending entry, in commit order")
	addIDsFromFlag(command, &s.idPaths)
	command.RunE = func(command *cobra.Command, ids []string) error {
		selection, err := s.readSelection(ids)
		if err != nil {
			return err
		}
		ctx, report := command.Context(), newSettleReport(s.app, s.state, s.isDryRun)
		return report.finish(s.withReconciliationLog(ctx, func(connection *adminclient.Connection) error {
			return s.settleEntries(ctx, connection, selection, report)
		}))
	}
	return command
}

// readSelection returns nil for --all.
func (s *settleCommand) readSelection(ids []string) (selection *reconcile.IDSet, err error) {
	if s.isAll == (len(ids)+len(s.idPaths) > 0) {
		return nil, errors.New("pass either entry IDs or --all")
	}
	if s.includesInserts && !s.isAll {
		return nil, errors.New("--include-inserts needs --all; an ID applies an entry that creates rows without it")
	}
	if !s.isAll {
		selection = &reconcile.IDSet{}
		err = s.collectIDs(ids, s.idPaths, selection.Add)
	}
	return selection, err
}

// collectIDs passes ids, and the IDs in the files at paths, to addID.
func (a *app) collectIDs(ids, paths []string, addID func(string) error) error {
	for _, id := range ids {
		if err := addID(id); err != nil {
			return err
		}
	}
	for _, path := range paths {
		input, err := a.openInput(path)
		if err != nil {
			return err
		}
		if err := errors.Join(readIDs(input, addID), input.Close()); err != nil {
			return fmt.Errorf("--ids-from %s: %w", path, err)
		}
	}
	return nil
}

func (s *settleCommand) settleEntries(ctx context.Context, connection *adminclient.Connection, selection *reconcile.IDSet, report *settleReport) error {
	clientConfig, err := s.loadClientConfig()
	if err != nil {
		return err
	}
	request := &pb.SettleLostTransactionsRequest{
		State: s.state, DryRun: s.isDryRun, OnlyUnaffected: s.isAll && s.state == pb.LostTransaction_APPLIED,
		Overwrite: s.overwrite && !s.isAll, OverwriteUnconditional: s.overwrite && s.isAll, IncludeInserts: s.includesInserts,
	}
	if err := connection.SettleEntries(ctx, request, selection, report.recordResult); err != nil {
		return err
	}
	if err := job.CheckForFailover(ctx, clientConfig, client.TimelineID(connection.Status.Timeline)); err != nil {
		return fmt.Errorf("the command is incomplete, run it again: %w", err)
	}
	if s.isAll {
		report.incompleteReason = adminclient.DescribeMissingEntries(connection.Status)
	}
	return nil
}
