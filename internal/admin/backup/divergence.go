package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sort"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
)

// IsPositionLost reports whether the primary knows that its history lacks the start of position.
func IsPositionLost(ctx context.Context, db *client.Client, position client.WatchOptions) (bool, error) {
	_, err := ProbeFeed(ctx, db, position)
	if isLost := errors.Is(err, client.ErrHistoryDiverged); isLost || errors.Is(err, client.ErrHistoryExpired) {
		return isLost, nil
	}
	return false, err
}

// Divergence is where the deployment's history leaves a chain. It has the commits
// up to KeptUpTo, and none above LostAbove. The two are equal at a promotion's fork.
type Divergence struct {
	KeptUpTo, LostAbove client.Timestamp
	// KeptEnd starts a feed after the chain's last kept commit. It is zero if KeptUpTo is.
	KeptEnd client.WatchOptions
}

// FindDivergence examines the segments of log from first to last, which ends their chain. timeline is the deployment's.
func FindDivergence(ctx context.Context, db *client.Client, log changelog.Log, first uint64, last changelog.Header, timeline client.TimelineID) (Divergence, error) {
	isSegmentLost := func(header changelog.Header) (bool, error) {
		return IsPositionLost(ctx, db, client.WatchOptions{Resume: header.Token})
	}
	if isLost, err := isSegmentLost(last); err != nil || !isLost {
		return Divergence{math.MaxUint64, math.MaxUint64, client.WatchOptions{Resume: last.Token}}, err
	}
	sequence, err := log.Search(ctx, first, last.Sequence, isSegmentLost)
	if err != nil {
		return Divergence{}, err
	}
	header, err := log.ReadHeader(ctx, sequence)
	if err != nil {
		return Divergence{}, err
	}
	result := Divergence{LostAbove: header.End.Timestamp}
	if sequence > first {
		previous, err := log.ReadHeader(ctx, sequence-1)
		if err != nil {
			return Divergence{}, err
		}
		result.KeptUpTo, result.KeptEnd.Resume = previous.End.Timestamp, previous.Token
	}
	if header.End.Timeline == timeline {
		// Disks were restored. Only the ends of segments have the tokens that tell the histories apart.
		return result, nil
	}
	getPosition := func(offset int) client.WatchOptions {
		return client.WatchOptions{After: client.ReadPoint{Timeline: header.End.Timeline, Timestamp: result.KeptUpTo + client.Timestamp(offset)}}
	}
	keptCount := sort.Search(int(result.LostAbove-result.KeptUpTo), func(offset int) (isLost bool) {
		if err == nil {
			isLost, err = IsPositionLost(ctx, db, getPosition(offset+1))
		}
		return isLost
	})
	if keptCount > 0 {
		result.KeptEnd = getPosition(keptCount)
	}
	result.KeptUpTo += client.Timestamp(keptCount)
	result.LostAbove = result.KeptUpTo
	return result, err
}

// checkNotLost returns an error if the next chain of the log records that the deployment has lost a part of s.
func (s *State) checkNotLost(ctx context.Context) error {
	if s.archive == nil {
		return nil
	}
	last, err := s.archive.FindLogEnd(ctx, s.Base)
	if err != nil || last.Chain == s.archive.Last.Chain {
		return err
	}
	// The state does not need that segment, so damage to it is no error.
	next, err := s.log.FindFirstReadable(ctx, []changelog.Run{{First: last.Sequence + 1, Last: last.Sequence + 1}}, 0)
	if err != nil || next.PreviousKeptUpTo == nil || s.Position.Timestamp <= *next.PreviousKeptUpTo {
		return err
	}
	return fmt.Errorf("a promotion or restored disks have lost the commits after %s, and the state at %s may include some: pass an earlier --to, or --include-lost-commits",
		changelog.Point{Timestamp: max(*next.PreviousKeptUpTo, 1)}, changelog.Point{Time: s.Position.Time})
}
