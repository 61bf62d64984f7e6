package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

const (
	logDirectoryName  = "log"
	baseDirectoryName = "base"
)

// Archive is the catalog of a continuous backup: the subdirectory log with the segments,
// and a subdirectory of base for each snapshot, named after its LogStart.
type Archive struct {
	Log changelog.Log
	// Last is the newest segment at the last Refresh. It is zero if there was none.
	Last changelog.Header
	// Bases holds the complete snapshots, oldest first.
	Bases []*Snapshot

	store objectstore.Store
}

// Window is a period to any point of which a backup can be restored.
type Window struct {
	Start changelog.Position `json:"start"`
	End   changelog.Position `json:"end"`
}

func (w Window) String() string {
	return fmt.Sprint(changelog.Point{Time: w.Start.Time}, " to ", changelog.Point{Time: w.End.Time})
}

// OpenArchive reads the catalog in store, which may be empty.
func OpenArchive(ctx context.Context, store objectstore.Store) (*Archive, error) {
	if _, err := openSnapshot(ctx, store); err == nil {
		return nil, fmt.Errorf("%s holds a single backup, not a continuous one", store)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	a := &Archive{Log: changelog.Log{Store: store.Join(logDirectoryName)}, store: store}
	directories, err := a.listBaseDirectories(ctx)
	if err != nil {
		return nil, err
	}
	for _, directory := range directories {
		if base, err := openSnapshot(ctx, directory); err == nil {
			a.Bases = append(a.Bases, base)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return a, a.Refresh(ctx)
}

func (a *Archive) getBaseDirectory(sequence uint64) objectstore.Store {
	return a.store.Join(baseDirectoryName).Join(changelog.FormatName(sequence))
}

// listBaseDirectories returns those of incomplete bases too, oldest first.
func (a *Archive) listBaseDirectories(ctx context.Context) (directories []objectstore.Store, err error) {
	for entry, err := range a.store.Join(baseDirectoryName).List(ctx, "") {
		if err != nil {
			return nil, err
		}
		if sequence, err := strconv.ParseUint(entry.Name, 10, 64); err == nil {
			directories = append(directories, a.getBaseDirectory(sequence))
		}
	}
	return directories, nil
}

// GetNewestBase returns nil if there is none.
func (a *Archive) GetNewestBase() *Snapshot {
	if len(a.Bases) == 0 {
		return nil
	}
	return a.Bases[len(a.Bases)-1]
}

// CheckDeployment returns an error if the archive has segments of another deployment than that of db.
func (a *Archive) CheckDeployment(db *client.Client) error {
	if a.Last.Sequence > 0 && a.Last.DeploymentID != db.DeploymentID() {
		return fmt.Errorf("%s is the backup of deployment %s, not of %s", a.store, a.Last.DeploymentID, db.DeploymentID())
	}
	return nil
}

// CheckOwnership returns an error if the archive is new and its location has other files, which Prune could remove.
func (a *Archive) CheckOwnership(ctx context.Context) error {
	if a.Last.Sequence > 0 {
		return nil
	}
	// A crash may have left a temporary file of the first segment.
	return cmp.Or(checkEmpty(ctx, a.store, logDirectoryName), checkEmpty(ctx, a.Log.Store, changelog.FormatName(1)))
}

// Refresh updates Last.
func (a *Archive) Refresh(ctx context.Context) (err error) {
	knownSequence := a.Last.Sequence
	if base := a.GetNewestBase(); base != nil {
		knownSequence = max(knownSequence, base.LogStart.Sequence)
	}
	if a.Last, err = a.Log.FindLast(ctx, max(knownSequence, 1)-1); err == nil && a.Last.Sequence < knownSequence {
		return fmt.Errorf("%s is damaged: segment %d is missing", a.Log.Store, knownSequence)
	}
	return err
}

// AddBase stores source, whose commits must be those of the log up to its timestamp, with no time above snapshotTime.
func (a *Archive) AddBase(ctx context.Context, source Source, start LogStart, snapshotTime time.Time) error {
	base := &Snapshot{store: a.getBaseDirectory(start.Sequence)}
	base.LogStart, base.SnapshotTime = start, snapshotTime
	err := base.write(ctx, source, new(bulk.Progress))
	if err == nil {
		a.Bases = append(a.Bases, base)
	}
	return err
}

// Prune removes incomplete bases, and all that a restore to cutoff or later does not need.
// The log goes last, so an interruption leaves no base without it.
func (a *Archive) Prune(ctx context.Context, cutoff time.Time) error {
	a.Bases = a.Bases[a.CountExpiredBases(cutoff):]
	directories, err := a.listBaseDirectories(ctx)
	if err != nil {
		return err
	}
	for _, directory := range directories {
		if slices.ContainsFunc(a.Bases, func(base *Snapshot) bool { return base.store.String() == directory.String() }) {
			continue
		}
		if err := directory.Delete(ctx, manifestName); err != nil {
			return err
		}
		if err := objectstore.DeleteBefore(ctx, directory, ""); err != nil {
			return err
		}
	}
	if len(a.Bases) == 0 {
		return nil
	}
	return a.Log.DeleteBefore(ctx, a.Bases[0].LogStart.Sequence)
}

// CountExpiredBases returns how many bases have a successor from cutoff or earlier.
func (a *Archive) CountExpiredBases(cutoff time.Time) (count int) {
	for count+1 < len(a.Bases) && !a.Bases[count+1].SnapshotTime.After(cutoff) {
		count++
	}
	return count
}

// FindLogEnd returns the last segment that continues base without a gap.
func (a *Archive) FindLogEnd(ctx context.Context, base *Snapshot) (changelog.Header, error) {
	return a.Log.FindChainEnd(ctx, base.LogStart.Chain, base.LogStart.Sequence, a.Last)
}

// ListWindows returns one Window for each chain that has a base, oldest first. Having none is an error.
func (a *Archive) ListWindows(ctx context.Context) ([]Window, error) {
	if len(a.Bases) == 0 {
		return nil, fmt.Errorf("%s is not a complete backup: it has no %s and no complete base", a.store, manifestName)
	}
	var windows []Window
	for index, base := range a.Bases {
		if index == 0 || a.Bases[index-1].LogStart.Chain != base.LogStart.Chain {
			last, err := a.FindLogEnd(ctx, base)
			if err != nil {
				return nil, err
			}
			windows = append(windows, Window{base.getPosition(), last.End})
		}
	}
	return windows, nil
}

// FindState returns the state at point, or the latest one if point is zero, from the newest base that can provide it.
func (a *Archive) FindState(ctx context.Context, point changelog.Point) (*State, error) {
	for _, base := range slices.Backward(a.Bases) {
		if state, err := a.findStateAfter(ctx, base, point); state != nil || err != nil {
			return state, err
		}
	}
	windows, err := a.ListWindows(ctx)
	if err != nil {
		return nil, err
	}
	var periods []string
	for _, window := range windows {
		periods = append(periods, window.String())
	}
	return nil, fmt.Errorf("%s does not cover %s: it covers %s", a.store, point, strings.Join(periods, " and "))
}

// findStateAfter returns nil if point is before base or after the end of its chain.
func (a *Archive) findStateAfter(ctx context.Context, base *Snapshot, point changelog.Point) (*State, error) {
	if !point.IsZero() && point.Compare(base.getPosition()) < 0 {
		return nil, nil
	}
	last, err := a.FindLogEnd(ctx, base)
	if err != nil || point.Compare(last.End) > 0 {
		return nil, err
	}
	position, sequence := last.End, last.Sequence
	if !point.IsZero() {
		position, sequence, err = a.Log.Resolve(ctx, base.LogStart.Sequence, last.Sequence, point)
	}
	span := changelog.Span{First: base.LogStart.Sequence, Last: sequence, After: base.Timestamp, UpTo: position.Timestamp}
	return &State{Base: base, Position: position, Span: span, log: a.Log}, err
}
