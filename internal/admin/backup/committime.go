package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
)

// maxCommitTimeError is how far a point's CommitTime may be from the log's. Restoring disks and restarting takes longer.
const maxCommitTimeError = time.Second

// FetchCommitTime returns the time at which the log dates the state's timestamp. If that names no
// commit, it is the next time that the log has, because an earlier one could be from before the disks were restored.
func (s *State) FetchCommitTime(ctx context.Context) (time.Time, error) {
	timestamp, isCommit := s.Position.Timestamp, false
	_, sequence, err := s.log.Resolve(ctx, s.Span.First, s.Span.Last, changelog.Point{Timestamp: timestamp}.GetPredecessor())
	if err != nil {
		return time.Time{}, err
	}
	span := changelog.Span{First: sequence, Last: sequence, After: timestamp - 1, UpTo: timestamp, Base: s.Span.Base}
	if err := s.log.Read(ctx, span, recordfile.KeyRange{}, func(recordfile.Record) { isCommit = true }); err != nil {
		return time.Time{}, err
	}
	header, err := s.log.ReadHeader(ctx, sequence)
	return header.DateTimestamp(timestamp, isCommit), err
}

// CheckCommitTime returns an error if point, which has selected the state, may be a timestamp of
// another history. The log cannot tell by itself, because it need not have seen that history.
func (s *State) CheckCommitTime(ctx context.Context, point changelog.Point) error {
	if point.IsZero() || !point.Time.IsZero() {
		return nil
	}
	commitTime, err := s.FetchCommitTime(ctx)
	logged := changelog.Point{Time: commitTime}
	switch {
	case err != nil:
		return err
	case point.CommitTime.IsZero():
		return fmt.Errorf("%s needs its time, because restored disks issue timestamps again; if the one that you mean is from this time, pass %[1]s%s%s",
			point, changelog.CommitTimeSeparator, logged)
	case commitTime.Sub(point.CommitTime).Abs() > maxCommitTimeError:
		return fmt.Errorf("the backup dates %s at %s, not at %s, so it has another history's commit with that timestamp: pass a time",
			point, logged, changelog.Point{Time: point.CommitTime})
	}
	return nil
}
