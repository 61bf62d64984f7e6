package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Window is a period to any point of which a backup can be restored.
type Window struct {
	Start changelog.Position `json:"start"`
	End   changelog.Position `json:"end"`
	// LostAfter is zero unless the deployment has lost the window's commits above that timestamp.
	LostAfter client.Timestamp `json:"lost_after,string,omitzero"`

	// bases are those in the window, oldest first, and last is its last segment.
	bases []*Snapshot
	last  changelog.Header
}

func (w Window) String() string {
	return fmt.Sprint(changelog.Point{Time: w.Start.Time}, " to ", changelog.Point{Time: w.End.Time})
}

func formatWindows(windows []Window) string {
	var periods []string
	for _, window := range windows {
		periods = append(periods, window.String())
	}
	return strings.Join(periods, " and ")
}

// joinBaseErrors returns the errors of the unreadable bases above the sequence number after, or nil.
func (a *Archive) joinBaseErrors(after uint64) (err error) {
	for _, base := range a.UnreadableBases {
		if base.Sequence > after {
			err = errors.Join(err, base.Err)
		}
	}
	return err
}

func (a *Archive) newIncompleteError() error {
	return errors.Join(fmt.Errorf("%s is not a complete backup: it has no %s and no complete base with its log", a.store, manifestName), a.joinBaseErrors(0))
}

// ListWindows returns one Window for each run of segments of one chain that has a base, oldest first. Having none is an error.
func (a *Archive) ListWindows(ctx context.Context) (windows []Window, err error) {
	for _, base := range a.Bases {
		var previous *Window
		if len(windows) > 0 {
			previous = &windows[len(windows)-1]
		}
		if previous != nil && base.LogStart.Chain == previous.last.Chain && base.LogStart.Sequence <= previous.last.Sequence {
			if base.Timestamp <= previous.End.Timestamp {
				previous.bases = append(previous.bases, base)
			}
			continue
		}
		last, err := a.FindLogEnd(ctx, base)
		if err != nil {
			return nil, err
		} else if last.Sequence == 0 {
			continue
		}
		// Clocks that were far ahead have been set back. The earlier chain lacks the commits of the times that it claims from then on.
		if previous != nil && isInFuture(previous.End.Time) && base.SnapshotTime.Before(previous.End.Time) {
			previous.End.Time = slices.MaxFunc([]time.Time{previous.Start.Time, base.SnapshotTime}, time.Time.Compare)
		}
		windows = append(windows, Window{base.getPosition(), last.End, a.findLossBoundary(last.Chain, last.End.Timestamp), []*Snapshot{base}, last})
	}
	if len(windows) == 0 {
		return nil, a.newIncompleteError()
	}
	return windows, nil
}

// FindState returns the state at point, or the latest one if point is zero, from the newest base that can provide it.
func (a *Archive) FindState(ctx context.Context, point changelog.Point) (*State, error) {
	if point.IsZero() {
		return a.findLatestState(ctx)
	}
	windows, err := a.ListWindows(ctx)
	if err != nil {
		return nil, err
	}
	covering := slices.DeleteFunc(slices.Clone(windows), func(window Window) bool { return point.Compare(window.Start) < 0 || point.Compare(window.End) > 0 })
	if len(covering) > 1 && point.Time.IsZero() {
		return nil, fmt.Errorf("%s is ambiguous, because the histories of the periods %s have each issued it: pass a time", point, formatWindows(covering))
	}
	if len(covering) > 0 {
		window := covering[len(covering)-1]
		if err := window.checkNotReissued(point); err != nil {
			return nil, err
		}
		// The history before a gap may have issued timestamps above the end of its log. LostChains records the gap after that log has expired.
		followsGap := window.last.Chain != windows[0].last.Chain || len(window.last.LostChains) > 0
		for _, base := range slices.Backward(window.bases) {
			state, err := a.findStateAfter(ctx, base, point)
			if state != nil && err == nil && point.Time.IsZero() {
				err = state.checkTimestamp(ctx, window, followsGap || hasRepeatedTimestamps(windows))
			}
			if state != nil || err != nil {
				return state, err
			}
		}
	}
	return nil, errors.Join(fmt.Errorf("%s does not cover %s: it covers %s", a.store, point, formatWindows(windows)), a.joinBaseErrors(0))
}

// checkNotReissued returns an error if point is a timestamp in the lost part of an earlier chain, which may have no window.
// The range includes KeptUpTo, because an undo from the first lost timestamp looks up its predecessor.
func (w Window) checkNotReissued(point changelog.Point) error {
	for _, lost := range w.last.LostChains {
		if point.Time.IsZero() && lost.KeptUpTo <= point.Timestamp && point.Timestamp <= lost.End {
			return fmt.Errorf("%s is ambiguous, because both the period %s and a lost history that reached %s cover it: pass a time", point, w, changelog.Point{Timestamp: lost.End})
		}
	}
	return nil
}

// hasRepeatedTimestamps reports whether a window belongs to a history that has issued those of its predecessor again.
func hasRepeatedTimestamps(windows []Window) bool {
	for index, window := range windows[1:] {
		if window.Start.Timestamp < windows[index].End.Timestamp {
			return true
		}
	}
	return false
}

// checkTimestamp calls checkNamesCommit if the state's timestamp isAmbiguous, or lies in the first segment of a timeline.
// That segment spans the timestamps of the commits that the promotion has lost, and those of abandoned timelines.
func (s *State) checkTimestamp(ctx context.Context, window Window, isAmbiguous bool) error {
	if !isAmbiguous && s.Span.Last > 1 {
		// The state does not need that segment if its base follows it.
		previous, err := s.log.FindFirstReadable(ctx, []changelog.Run{{First: s.Span.Last - 1, Last: s.Span.Last - 1}}, 0)
		if err != nil {
			return err
		}
		if previous.Sequence != 0 {
			isAmbiguous = previous.End.Timeline != s.Position.Timeline && s.Position.Timestamp > previous.End.Timestamp
		} else if isAmbiguous, err = s.spansFork(ctx); err != nil {
			return err
		}
	}
	if !isAmbiguous {
		return nil
	}
	return s.checkNamesCommit(ctx, window)
}

// spansFork reports whether a timeline may begin between the state's base and the end of its last segment.
func (s *State) spansFork(ctx context.Context) (bool, error) {
	last, err := s.log.ReadHeader(ctx, s.Span.Last)
	return kv.Timestamp(last.End.Timestamp).Epoch() >= kv.Timestamp(s.Base.Timestamp).Epoch()+kv.TimelineEpochGap, err
}

// checkNamesCommit returns an error unless the state's timestamp is a bound of window, or is at or directly
// before one of its commits. Any other may be that of a commit of another history, which the log lacks.
func (s *State) checkNamesCommit(ctx context.Context, window Window) error {
	timestamp, span := s.Position.Timestamp, s.Span
	isKnown := timestamp == s.Base.Timestamp || timestamp == window.End.Timestamp
	span.First, span.After, span.UpTo = max(span.First, span.Last-1), timestamp-1, timestamp+1
	if err := s.log.Read(ctx, span, recordfile.KeyRange{}, func(recordfile.Record) { isKnown = true }); err != nil || isKnown {
		return err
	}
	return fmt.Errorf("%s names no commit of the period %s, and another history may have issued the same timestamps: pass a time", changelog.Point{Timestamp: timestamp}, window)
}

// findLatestState refuses to return an older state if damage hides the latest one.
func (a *Archive) findLatestState(ctx context.Context) (*State, error) {
	base := a.GetNewestBase()
	if base == nil {
		return nil, a.newIncompleteError()
	}
	last, err := a.FindLogEnd(ctx, base)
	if err != nil {
		return nil, err
	}
	if err = a.joinBaseErrors(last.Sequence); err == nil && last.Sequence < a.GetLastSequence() {
		err = a.checkChainEndsAt(ctx, last)
	}
	if err != nil {
		return nil, fmt.Errorf("the latest state cannot be restored, so pass --to with a time that --list prints: %w", err)
	}
	return a.newState(base, last.End, last.Sequence), nil
}

// checkChainEndsAt returns nil if the segment after last starts a chain, and a later base is unfinished. last is zero if the log does not reach the newest base.
func (a *Archive) checkChainEndsAt(ctx context.Context, last changelog.Header) error {
	sequence := last.Sequence + 1
	if last.Sequence == 0 {
		sequence = a.GetNewestBase().LogStart.Sequence
	}
	next, err := a.Log.ReadHeader(ctx, sequence)
	if err != nil {
		return err
	}
	if last.Sequence == 0 || !next.StartsChain() {
		return fmt.Errorf("a segment of %s from %d on is missing, damaged or from another backup", a.Log.Store, sequence)
	}
	if err := a.Log.CheckFollows(next, last); err != nil || a.lastUnfinishedSequence > sequence {
		return err
	}
	return fmt.Errorf("%s has a gap before segment %d, and the base after it is missing", a.Log.Store, sequence)
}

// findStateAfter returns nil if point is before base or after the end of its log.
func (a *Archive) findStateAfter(ctx context.Context, base *Snapshot, point changelog.Point) (*State, error) {
	if point.Compare(base.getPosition()) < 0 {
		return nil, nil
	}
	last, err := a.FindLogEnd(ctx, base)
	if err != nil || last.Sequence == 0 || point.Compare(last.End) > 0 {
		return nil, err
	}
	position, sequence, err := a.Log.Resolve(ctx, base.LogStart.Sequence, last.Sequence, point)
	return a.newState(base, position, sequence), err
}

// newState returns the state at position, which is in the segment sequence.
func (a *Archive) newState(base *Snapshot, position changelog.Position, sequence uint64) *State {
	span := changelog.Span{First: base.LogStart.Sequence, Last: sequence, After: base.Timestamp, UpTo: position.Timestamp, Base: base.getLogLink()}
	return &State{Base: base, Position: position, Span: span, log: a.Log, archive: a}
}
