package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// Verify reads and checks all that a restore with options would load. Without options.To, it also checks all that a restore to any other point would.
func Verify(ctx context.Context, store objectstore.Store, options RestoreOptions, progress *bulk.Progress) (Result, error) {
	state, err := findState(ctx, store, options.To, "")
	if err == nil {
		err = state.checkRequest(ctx, options)
	}
	if err != nil {
		return Result{}, err
	}
	progress.SetTotalBytes(state.Base.ByteCount)
	state, damage := state.findPassingState(ctx, func(state *State) error { return state.verifyFiles(ctx, progress) })
	if state == nil {
		return Result{}, damage
	}
	if options.To.IsZero() && state.archive != nil {
		if err := errors.Join(damage, state.archive.verifyOlderFiles(ctx, progress)); err != nil {
			return Result{}, fmt.Errorf("the latest state is intact, but the backup is damaged: %w", err)
		}
	}
	return state.summarize(), nil
}

func (s *State) verifyFiles(ctx context.Context, progress *bulk.Progress) error {
	if err := s.Base.verifyFiles(ctx, progress); err != nil {
		return err
	}
	return s.log.Read(ctx, s.Span, recordfile.KeyRange{}, func(record recordfile.Record) {
		progress.Add(bulk.CountRow(record.Key, record.Payload))
	})
}

// verifyOlderFiles checks each base but the newest, with the log up to its successor. It returns the first error of each.
func (a *Archive) verifyOlderFiles(ctx context.Context, progress *bulk.Progress) error {
	result := a.joinBaseErrors(0)
	for index, base := range slices.Backward(a.Bases[:len(a.Bases)-1]) {
		// The successor's own segment shows that the two parts of the log belong together.
		err := a.newState(base, changelog.Position{}, a.Bases[index+1].LogStart.Sequence).verifyFiles(ctx, progress)
		if err == nil {
			continue
		}
		if _, openErr := openSnapshot(ctx, base.store); errors.Is(openErr, fs.ErrNotExist) {
			// The running backup has pruned it, and the older ones before it.
			break
		}
		result = errors.Join(result, err)
	}
	return result
}
