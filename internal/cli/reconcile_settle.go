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

A client may have repeated a lost transaction, and no check can recognize every repeat.
So --all is refused once a client has committed since the fork. "--all --dry-run" still
classifies the entries. Review them, and pass the IDs of those that nobody has repeated.

With --all and with IDs, an entry that creates a row needs --include-inserts, because
its client may have repeated it under other keys. These need --allow-affected:

  - an entry with a key that a client has written or deleted since the fork, even
    as part of a range, because the client may have repeated the transaction;
  - an entry with a key that a commit with writes may have read or checked since
    the fork, for that reason. Ranges and large reads count by hash tag or prefix;
  - an entry from a fork before deployment version 5, which records those reads;
  - an entry whose conditions or reads may no longer hold: they were on keys that
    it does not write, or an earlier entry on one of its keys has been dismissed;
  - an entry that may repeat an applied entry of another failover;
  - an entry behind a pending one on the same key, even if both add to it.

These need --overwrite as well:

  - an entry that would undo a client's write or deletion. --overwrite alone is
    enough for one without adds, conditions and reads;
  - a job's step that adds to a key, because running the job again repeats it;
  - until the old primary has rejoined or been replaced, an entry from before the
    last failover, because that site may have dismissed it.

An ID is an entry's ID, or the transaction ID that a client was given. FILE has up
to 10 million: as a list, as one column of a table, or as lines of "reconcile export".`,
	})
	command.Flags().BoolVar(&s.overwrite, "overwrite", false, "undo writes and deletions made since the fork")
	command.Flags().BoolVar(&s.includesInserts, "include-inserts", false, "also apply entries that create rows")
	command.Flags().BoolVar(&s.allowsAffected, "allow-affected", false, "with IDs: also apply entries that may have been repeated, or whose conditions may no longer hold; includes inserts")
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
	state                           pb.LostTransaction_State
	isAll, overwrite, isDryRun      bool
	includesInserts, allowsAffected bool
	idPaths                         []string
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
	if s.allowsAffected && s.isAll {
		return nil, errors.New("--allow-affected needs the IDs of reviewed entries, in place of --all")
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

const reviewAdvice = `Review the entries, and apply those that no client has repeated:
  plimsoll reconcile apply --all --dry-run             # names those that show signs of a repeat
  plimsoll reconcile export --pending > review.jsonl   # keep only the lines to apply
  plimsoll reconcile apply --ids-from review.jsonl`

// requireNoCommitSinceFork guards --all (P8). A commit that follows this check could as well follow the command.
func (s *settleCommand) requireNoCommitSinceFork(ctx context.Context, connection *adminclient.Connection, request *pb.SettleLostTransactionsRequest) error {
	if err := connection.CheckSettleOptions(request); err != nil {
		return err
	}
	reason, err := connection.FindPossibleRepeat(ctx, s.openClient)
	if err == nil && reason != "" {
		err = fmt.Errorf("--all has applied nothing, because %s, and may have repeated any lost transaction. %s", reason, reviewAdvice)
	}
	return err
}

func (s *settleCommand) settleEntries(ctx context.Context, connection *adminclient.Connection, selection *reconcile.IDSet, report *settleReport) error {
	clientConfig, err := s.loadClientConfig()
	if err != nil {
		return err
	}
	isApplying := s.state == pb.LostTransaction_APPLIED
	request := &pb.SettleLostTransactionsRequest{
		State: s.state, DryRun: s.isDryRun, OnlyUnaffected: isApplying && !s.allowsAffected,
		Overwrite: s.overwrite && s.allowsAffected, OverwriteUnconditional: s.overwrite && !s.allowsAffected, IncludeInserts: s.includesInserts,
	}
	if isApplying && s.isAll && !s.isDryRun {
		if err := s.requireNoCommitSinceFork(ctx, connection, request); err != nil {
			return err
		}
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
