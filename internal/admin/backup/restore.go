package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// To selects a state of a continuous backup. Zero means the latest, or that of the interrupted restore.
	To changelog.Point
	// IncludesLostCommits permits a state with commits that the deployment has lost since.
	IncludesLostCommits bool
	// OverwritesLaterWrites resumes a restore although clients have written since its interruption.
	OverwritesLaterWrites bool
	// Part, unless zero, loads only some shards and leaves the restore unfinished.
	Part Part
	// WriteReconciliationLog is called only if the reconciliation log has entries.
	WriteReconciliationLog ReconciliationWriter
	// WriteDeclarations is called only if the backup has a catalog.
	WriteDeclarations DeclarationWriter
}

// Restore loads a backup into target, which may have any shard count. The deployment must be
// empty, or hold an unfinished restore of the same state, which is resumed. The rows get new versions.
func Restore(ctx context.Context, target job.Target, store objectstore.Store, options RestoreOptions, progress *bulk.Progress) (Result, error) {
	unfinished, err := job.Find(func(keys [][]byte) ([]client.Value, error) { return target.DB.GetMany(ctx, keys) }, job.RestoreName)
	if err != nil {
		return Result{}, err
	}
	state, err := findRestoredState(ctx, store, options, unfinished)
	if err != nil {
		return Result{}, err
	}
	// The log may have recorded the loss only after an unfinished restore had started.
	if err := state.checkRequest(ctx, options); err != nil {
		return Result{}, err
	}
	if options.Part != (Part{}) && options.To.IsZero() && state.hasLog() {
		return Result{}, fmt.Errorf("the parts of a restore must agree on its end: pass --to, at most %s", changelog.Point{Time: state.Position.Time})
	}
	restore, err := state.startJob(ctx, target)
	if errors.Is(err, errOtherRestore) && unfinished == nil {
		// Another part has started meanwhile, and may have chosen another base or timestamp for the same options.To.
		return Restore(ctx, target, store, options, progress)
	} else if err != nil {
		return Result{}, err
	}
	if err := requireNoLaterWrite(ctx, restore, options); err != nil {
		return Result{}, err
	}
	if err := state.runRestore(ctx, restore, target.Config, options, progress); err != nil {
		return Result{}, job.DescribeFailure("restore", err)
	}
	return state.summarize(), nil
}

// checkRequest returns an error if the state may not be the one that options means.
func (s *State) checkRequest(ctx context.Context, options RestoreOptions) error {
	if err := s.checkNotLost(options); err != nil {
		return err
	}
	return s.CheckCommitTime(ctx, options.To)
}

func (s *Snapshot) checkBeforeRestore(ctx context.Context) error {
	if s.hasStreamFiles() {
		// Their checksums follow the last row.
		return s.verifyFiles(ctx, new(bulk.Progress))
	}
	return s.checkFileSizes(ctx)
}

func (s *State) runRestore(ctx context.Context, restore *job.Job, config client.Config, options RestoreOptions, progress *bulk.Progress) error {
	clients := []*client.Client{restore.DB()}
	for len(clients) < min(s.Base.ShardCount, concurrentShardCount)/shardsPerClient {
		db, err := client.Open(ctx, config)
		if err != nil {
			return err
		}
		defer db.Close()
		clients = append(clients, db)
	}
	loader := newLoader(s, restore, clients, options.Part, progress)
	if options.Part != (Part{}) {
		return loader.run(ctx)
	}
	// The reconciliation log comes first, because it needs a higher role.
	verify := func() error { return nil }
	if err := s.readReconciliationLog(ctx, func(ctx context.Context, rows []*pb.Row) error {
		verify = func() error { return s.checkReconciliationLog(ctx, restore.DB()) }
		return options.WriteReconciliationLog(ctx, &pb.RestoreLostTransactionsRequest{Rows: rows, Condition: restore.GetCondition()})
	}); err != nil {
		return fmt.Errorf("load the reconciliation log: %w", err)
	}
	declarations, err := s.readDeclarations(ctx)
	if err == nil && declarations != nil {
		err = options.WriteDeclarations(ctx, nil)
	}
	if err != nil {
		return fmt.Errorf("prepare to declare the backup's policies: %w", err)
	}
	if err := loader.run(ctx); err != nil {
		return err
	}
	if declarations == nil {
		return restore.Finish(ctx, verify)
	}
	// The declarations come last, so that none applies to the replay.
	if err := options.WriteDeclarations(ctx, declarations); err != nil {
		return fmt.Errorf("declare the backup's policies: %w", err)
	}
	return restore.Finish(ctx, func() error { return cmp.Or(verify(), checkDeclarations(ctx, restore.DB(), declarations)) })
}
