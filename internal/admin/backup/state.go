package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// archiveDescription names a State of an Archive by its deployment, its timestamp and the LogStart of its base.
const archiveDescription = "the continuous backup of deployment %q at timestamp %d from base %d"

// State is the rows at Position: those of Base, changed by the commits of Span.
type State struct {
	Position changelog.Position
	Base     *Snapshot
	Span     changelog.Span
	log      changelog.Log
	// archive is nil for a single backup.
	archive *Archive
}

// Result describes a State. The counts are those of its base.
type Result struct {
	Summary
	LogSegmentCount uint64 `json:"log_segment_count,omitempty"`
}

// findState opens a single or a continuous backup. If the state at point is that of an interrupted
// restore's description, it comes from the same base. A zero point means that state, or else the latest.
func findState(ctx context.Context, store objectstore.Store, point changelog.Point, description string) (*State, error) {
	if point.IsZero() {
		if snapshot, err := openSnapshot(ctx, store); err == nil {
			return &State{Position: snapshot.getPosition(), Base: snapshot}, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	archive, err := OpenArchive(ctx, store)
	if err != nil {
		return nil, err
	}
	var resumed changelog.Point
	var baseSequence uint64
	// Any other description leaves baseSequence zero, which matches no base.
	_, _ = fmt.Sscanf(description, archiveDescription, new(string), &resumed.Timestamp, &baseSequence)
	for _, base := range archive.UnreadableBases {
		if base.Sequence == baseSequence {
			return nil, fmt.Errorf("read the base of the unfinished restore: %w", base.Err)
		}
	}
	for _, base := range archive.Bases {
		if base.LogStart.Sequence == baseSequence {
			if state, err := archive.findStateAfter(ctx, base, cmp.Or(point, resumed)); state != nil || err != nil {
				return state, err
			}
		}
	}
	return archive.FindState(ctx, point)
}

// FindFallback returns the same state from the preceding base, or nil if the log does not connect the two.
func (s *State) FindFallback(ctx context.Context) (*State, error) {
	if s.archive == nil {
		return nil, nil
	}
	index := slices.Index(s.archive.Bases, s.Base)
	if index < 1 {
		return nil, nil
	}
	base := s.archive.Bases[index-1]
	last, err := s.archive.FindLogEnd(ctx, base)
	if err != nil || last.Chain != s.Base.LogStart.Chain || last.Sequence < s.Span.Last || base.Timestamp > s.Position.Timestamp {
		return nil, err
	}
	return s.archive.newState(base, s.Position, s.Span.Last), nil
}

// findPassingState returns the first of s and its fallbacks for which check succeeds, and the error of check for s.
// The state is nil if there is none.
func (s *State) findPassingState(ctx context.Context, check func(*State) error) (*State, error) {
	checkErr := check(s)
	if checkErr == nil {
		return s, nil
	}
	fallback, err := s.FindFallback(ctx)
	if fallback != nil {
		fallback, _ = fallback.findPassingState(ctx, check)
	}
	return fallback, errors.Join(checkErr, err)
}

// selectIntactBase returns the same state from the newest base that is intact. A restore cannot change its
// base once it has loaded rows. So if there is a choice, the files are read beforehand, or with checksOnlySizes listed.
func (s *State) selectIntactBase(ctx context.Context, checksOnlySizes bool) (*State, error) {
	// An error concerns only the older base's log, which is not needed if this base is intact.
	if fallback, err := s.FindFallback(ctx); fallback == nil && err == nil {
		return s, nil
	}
	state, err := s.findPassingState(ctx, func(state *State) error {
		if err := state.archive.checkStored(ctx, state.Base); err != nil || checksOnlySizes {
			return err
		}
		return state.Base.checkContents(ctx, ctx.Err)
	})
	if state == nil {
		return nil, err
	}
	return state, nil
}

func (s *State) hasLog() bool { return s.Span.First > 0 }

func (s *State) describe() string {
	if s.hasLog() {
		return fmt.Sprintf(archiveDescription, s.Base.DeploymentID, s.Position.Timestamp, s.Span.First)
	}
	return fmt.Sprintf("the backup of deployment %s at timestamp %d of timeline %d", s.Base.DeploymentID, s.Base.Timestamp, s.Base.Timeline)
}

func (s *State) summarize() Result {
	result := Result{Summary: s.Base.Summary}
	result.Timeline, result.Timestamp, result.SnapshotTime = s.Position.Timeline, s.Position.Timestamp, s.Position.Time
	if s.hasLog() {
		result.LogSegmentCount = s.Span.Last - s.Span.First + 1
	}
	return result
}

// Read passes to consume the rows of the base and then the records of the log, for the
// keys that filter selects. consume is not called concurrently, and must not retain the slices.
func (s *State) Read(ctx context.Context, filter recordfile.Filter, consume func(recordfile.Record)) error {
	var mutex sync.Mutex
	err := runConcurrently(ctx, len(s.Base.Files), concurrentFileCount, func(ctx context.Context, index int) error {
		return s.Base.readFile(ctx, s.Base.Files[index], filter, func(record recordfile.Record) error {
			mutex.Lock()
			defer mutex.Unlock()
			consume(record)
			return nil
		})
	})
	if err != nil {
		return err
	}
	return s.log.Read(ctx, s.Span, filter, consume)
}
