package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

const (
	// unfinishedMarkerName is the first object of a base, and is removed once that is complete. It sorts after the other names.
	unfinishedMarkerName = "unfinished"
	unfinishedMarkerText = "This base is incomplete unless it has a " + manifestName + ".\n"
)

// MaxClockOffset is how far the times of a log may be ahead of the local clock before they count as those of a wrong clock.
const MaxClockOffset = time.Minute

func isInFuture(instant time.Time) bool { return time.Until(instant) > MaxClockOffset }

// listRetentionStarts returns the indexes of the bases from which every time within retention can be restored, in
// ascending order. The retention ends with the segment last, so nothing expires while the log stands still.
// It ends earlier if the local clock says so, because one jump of the primary's would otherwise expire every base.
func (a *Archive) listRetentionStarts(last changelog.Header, retention time.Duration) (indexes []int) {
	cutoff := last.End.Time.Add(-retention)
	if isInFuture(last.End.Time) {
		cutoff = time.Now().Add(-retention)
	}
	var latest time.Time
	for index, base := range a.Bases {
		switch {
		case isInFuture(base.SnapshotTime) || base.SnapshotTime.Before(latest):
			// A wrong clock has dated it, so it expires with its neighbors.
		case base.SnapshotTime.After(cutoff):
			return indexes
		default:
			indexes, latest = append(indexes, index), base.SnapshotTime
		}
	}
	return indexes
}

// CountExpiredBases returns how many bases no time within retention before the end of the segment last needs.
func (a *Archive) CountExpiredBases(last changelog.Header, retention time.Duration) int {
	return slices.Max(append(a.listRetentionStarts(last, retention), 0))
}

// Prune removes what is older than a base that it has just read in full and that covers the start of the
// retention, and the bases up to the segment last that are marked as unfinished. It never removes
// anything for being unknown or unreadable. The log goes last, so an interruption leaves no base without it.
// An error from poll interrupts the read of the base, which the next call continues.
func (a *Archive) Prune(ctx context.Context, last changelog.Header, retention time.Duration, poll func() error) error {
	sequences, err := a.listBaseSequences(ctx)
	if err != nil {
		return err
	}
	var retainedSequence uint64
	var checkErr error
	for _, index := range slices.Backward(a.listRetentionStarts(last, retention)) {
		err := a.checkStored(ctx, a.Bases[index])
		if err == nil && len(sequences) > 0 && sequences[0] < a.Bases[index].LogStart.Sequence {
			err = a.Bases[index].checkContents(ctx, poll)
		}
		if err == nil {
			retainedSequence, a.Bases = a.Bases[index].LogStart.Sequence, a.Bases[index:]
			break
		}
		checkErr = errors.Join(checkErr, fmt.Errorf("the bases before %s are kept: %w", a.Bases[index].store, err))
	}
	for _, sequence := range sequences {
		if directory := a.getBaseDirectory(sequence); sequence < retainedSequence {
			err = removeBase(ctx, directory)
		} else if sequence <= last.Sequence+1 {
			err = removeIfUnfinished(ctx, directory)
		}
		if err != nil {
			return err
		}
	}
	if retainedSequence == 0 {
		return checkErr
	}
	return errors.Join(checkErr, a.Log.DeleteBefore(ctx, retainedSequence))
}

// removeBase marks the base as unfinished, so that an interrupted removal is not taken for damage. It removes the
// manifest first and the marker last, so that the next Prune finishes that removal.
func removeBase(ctx context.Context, directory objectstore.Store) error {
	// The marker may exist already, and a full store must not prevent the removal.
	_ = directory.Create(ctx, unfinishedMarkerName, []byte(unfinishedMarkerText))
	if err := directory.Delete(ctx, manifestName); err != nil {
		return err
	}
	if err := objectstore.DeleteBefore(ctx, directory, unfinishedMarkerName); err != nil {
		return err
	}
	return objectstore.DeleteBefore(ctx, directory, "")
}

// removeIfUnfinished removes a base that has a marker and no manifest. Of one with both, it removes the marker.
func removeIfUnfinished(ctx context.Context, directory objectstore.Store) error {
	if _, err := directory.Read(ctx, unfinishedMarkerName, 0, 1); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, err := directory.Read(ctx, manifestName, 0, 1)
	switch {
	case err == nil:
		return directory.Delete(ctx, unfinishedMarkerName)
	case errors.Is(err, fs.ErrNotExist):
		return removeBase(ctx, directory)
	}
	return err
}
