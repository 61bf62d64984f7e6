package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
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
	// Last is the newest readable segment at the last Refresh. It is zero if there was none.
	Last changelog.Header
	// Bases holds the complete snapshots, oldest first.
	Bases []*Snapshot
	// UnreadableBases holds the others that have a manifest, oldest first.
	UnreadableBases []UnreadableBase

	store objectstore.Store
	// runs has the present segments from listStart on.
	runs      []changelog.Run
	listStart uint64
	// lastBaseSequence is the highest of any base, and lastUnfinishedSequence that of one that is marked as unfinished.
	lastBaseSequence, lastUnfinishedSequence uint64
}

// UnreadableBase is a base whose manifest could not be read.
type UnreadableBase struct {
	Sequence uint64
	Err      error
}

// OpenArchive reads the catalog in store, which may be empty.
func OpenArchive(ctx context.Context, store objectstore.Store) (*Archive, error) {
	if _, err := openSnapshot(ctx, store); err == nil {
		return nil, fmt.Errorf("%s holds a single backup, not a continuous one", store)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	a := &Archive{Log: changelog.Log{Store: store.Join(logDirectoryName)}, store: store, listStart: 1}
	sequences, err := a.listBaseSequences(ctx)
	if err != nil {
		return nil, err
	}
	for _, sequence := range sequences {
		base, err := openSnapshot(ctx, a.getBaseDirectory(sequence))
		if err == nil && base.LogStart.Sequence != sequence {
			err = fmt.Errorf("%s has the manifest of base %d", base.store, base.LogStart.Sequence)
		}
		if err == nil {
			a.Bases, a.listStart = append(a.Bases, base), sequence
		} else if errors.Is(err, objectstore.ErrWrongKey) && sequence == sequences[len(sequences)-1] {
			// An older base may need a key that has been retired.
			return nil, err
		} else if !errors.Is(err, fs.ErrNotExist) {
			a.UnreadableBases = append(a.UnreadableBases, UnreadableBase{sequence, err})
		} else if err := a.classifyBaseWithoutManifest(ctx, sequence); err != nil {
			return nil, err
		}
		a.lastBaseSequence = sequence
	}
	return a, cmp.Or(ctx.Err(), a.Refresh(ctx))
}

// classifyBaseWithoutManifest records a base as unfinished if it has the marker, and as unreadable if it has only data files.
func (a *Archive) classifyBaseWithoutManifest(ctx context.Context, sequence uint64) error {
	directory, lastDataName := a.getBaseDirectory(sequence), ""
	for entry, err := range directory.List(ctx, "") {
		if err != nil {
			return err
		}
		// A manifest has appeared since it was looked up.
		if entry.Name == unfinishedMarkerName || entry.Name == manifestName {
			a.lastUnfinishedSequence = sequence
			return nil
		}
		if strings.HasPrefix(entry.Name, "shard-") {
			lastDataName = entry.Name
		}
	}
	if lastDataName == "" {
		return nil
	}
	// A listing is no snapshot, and can miss both files while the base is completed or removed.
	// The manifest is written before the marker is deleted, and a removal deletes the data files before it, hence this order.
	for _, name := range []string{unfinishedMarkerName, manifestName, lastDataName} {
		_, err := directory.Read(ctx, name, 0, 1)
		if isAbsent := errors.Is(err, fs.ErrNotExist); err != nil && !isAbsent {
			return err
		} else if isAbsent == (name == lastDataName) {
			a.lastUnfinishedSequence = sequence
			return nil
		}
	}
	// 148423d writes no marker, digest or segment interval, so its base is unfinished or unreadable, and counts as absent.
	if previous, err := a.Log.ReadHeader(ctx, sequence-1); err != nil || previous.PreviousDigest != "" || previous.SegmentInterval != 0 {
		a.UnreadableBases = append(a.UnreadableBases, UnreadableBase{sequence, fmt.Errorf("%s is missing", directory.Join(manifestName))})
	}
	return nil
}

// CanAddBaseAfter is false while the log, which has lost its last segments, is behind a base that was stored earlier.
func (a *Archive) CanAddBaseAfter(previous changelog.Header) bool {
	return previous.Sequence >= a.lastBaseSequence
}

func (a *Archive) getBaseDirectory(sequence uint64) objectstore.Store {
	return a.store.Join(baseDirectoryName).Join(changelog.FormatName(sequence))
}

// listBaseSequences returns those of incomplete bases too, in ascending order.
func (a *Archive) listBaseSequences(ctx context.Context) ([]uint64, error) {
	return changelog.ListSequences(ctx, a.store.Join(baseDirectoryName), "")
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
	deploymentID := a.Last.DeploymentID
	if base := a.GetNewestBase(); deploymentID == "" && base != nil {
		deploymentID = base.DeploymentID
	}
	if deploymentID != "" && deploymentID != db.DeploymentID() {
		return fmt.Errorf("%s is the backup of deployment %s, not of %s", a.store, deploymentID, db.DeploymentID())
	}
	return nil
}

// CheckOwnership returns an error if the archive is new and its location has other files, which Prune could remove.
func (a *Archive) CheckOwnership(ctx context.Context) error {
	if a.GetLastSequence() > 0 {
		return nil
	}
	// A crash may have left a temporary file of the first segment.
	return cmp.Or(checkEmpty(ctx, a.store, logDirectoryName), checkEmpty(ctx, a.Log.Store, changelog.FormatName(1)))
}

// GetLastSequence returns the highest sequence number in the log, or zero. The segments above Last are damaged.
func (a *Archive) GetLastSequence() uint64 {
	if len(a.runs) == 0 {
		return 0
	}
	return a.runs[len(a.runs)-1].Last
}

// Refresh updates Last.
func (a *Archive) Refresh(ctx context.Context) error {
	knownSequence := a.GetLastSequence()
	runs, err := a.Log.ListRuns(ctx, max(a.listStart, knownSequence+1))
	if err != nil {
		return err
	}
	for _, run := range runs {
		a.runs = changelog.AppendRun(a.runs, run)
	}
	if len(a.runs) == 0 && len(a.Bases) > 0 {
		if a.listStart == 1 {
			return fmt.Errorf("%s is damaged: segment %d is missing", a.Log.Store, a.GetNewestBase().LogStart.Sequence)
		}
		// The log does not reach the newest base, but may continue the older ones.
		a.listStart = 1
		return a.Refresh(ctx)
	}
	if len(runs) == 0 {
		return nil
	}
	if a.Last, err = a.Log.FindLastReadable(ctx, a.runs, a.GetLastSequence()); err != nil || a.Last.Sequence != 0 || a.listStart == 1 {
		return err
	}
	// All segments of the newest base are damaged, and an earlier one has the LostChains.
	a.runs, a.listStart = nil, 1
	return a.Refresh(ctx)
}

// FindLogEnd returns the last segment that continues base without a gap or a missing segment. It is zero if the log does not reach base,
// or if its segment after base is not the one that base was stored for.
func (a *Archive) FindLogEnd(ctx context.Context, base *Snapshot) (changelog.Header, error) {
	start := base.LogStart
	if start.Sequence < a.listStart {
		// Only the segments of the newest base are listed at first, because a week has 200,000.
		runs, err := a.Log.ListRuns(ctx, a.Bases[0].LogStart.Sequence)
		if err != nil {
			return changelog.Header{}, err
		}
		lastSequence := a.GetLastSequence()
		a.runs, a.listStart = nil, a.Bases[0].LogStart.Sequence
		for _, run := range runs {
			if run.Last = min(run.Last, lastSequence); run.First <= run.Last {
				a.runs = append(a.runs, run)
			}
		}
	}
	index := slices.IndexFunc(a.runs, func(run changelog.Run) bool { return run.Contains(start.Sequence) })
	if index < 0 {
		return changelog.Header{}, nil
	}
	if err := a.Log.CheckBaseLink(ctx, base.getLogLink()); errors.Is(err, changelog.ErrBrokenBaseLink) {
		return changelog.Header{}, nil
	} else if err != nil && !changelog.IsDamage(err) {
		return changelog.Header{}, err
	}
	last, err := a.Log.FindChainEnd(ctx, start.Chain, changelog.Run{First: start.Sequence, Last: a.runs[index].Last}, a.Last)
	if last.End.Timestamp < base.Timestamp {
		return changelog.Header{}, err
	}
	return last, err
}

// AddBase stores source, whose commits must be those of the log up to its timestamp, with no
// time above snapshotTime. It must have every commit of the segment previous, and of all before it.
func (a *Archive) AddBase(ctx context.Context, source Source, previous changelog.Header, snapshotTime time.Time) error {
	start := LogStart{Chain: previous.Chain, Sequence: previous.Sequence + 1}
	base := &Snapshot{store: a.getBaseDirectory(start.Sequence)}
	base.DeploymentID, base.LogStart, base.LogDigest, base.SnapshotTime = previous.DeploymentID, start, previous.ComputeDigest(), snapshotTime
	// The checks fail while the location's volume is not mounted.
	if err := a.Log.CheckBaseLink(ctx, base.getLogLink()); err != nil {
		return err
	}
	if err := base.store.Create(ctx, unfinishedMarkerName, []byte(unfinishedMarkerText)); err != nil {
		return err
	}
	if err := base.write(ctx, source, new(bulk.Progress)); err != nil {
		return err
	}
	if err := a.checkStored(ctx, base); err != nil {
		return err
	}
	a.Bases = append(a.Bases, base)
	_ = base.store.Delete(ctx, unfinishedMarkerName) // Prune repeats this.
	return nil
}

// checkStored returns nil if the store has the manifest of base, all its files, and the segment that continues it.
func (a *Archive) checkStored(ctx context.Context, base *Snapshot) error {
	if err := a.Log.CheckBaseLink(ctx, base.getLogLink()); err != nil {
		return err
	}
	stored, err := openSnapshot(ctx, base.store)
	if err != nil {
		return err
	}
	if stored.SHA256 != base.SHA256 {
		return fmt.Errorf("%s has been replaced", base.store.Join(manifestName))
	}
	return base.checkFileSizes(ctx)
}
