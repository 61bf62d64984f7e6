package undo

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sort"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
)

// isPositionLost reports whether the primary knows that its history lacks the start of position.
func isPositionLost(ctx context.Context, db *client.Client, position client.WatchOptions) (bool, error) {
	_, err := backup.ProbeFeed(ctx, db, position)
	if isLost := errors.Is(err, client.ErrHistoryDiverged); isLost || errors.Is(err, client.ErrHistoryExpired) {
		return isLost, nil
	}
	return false, err
}

// divergence is where the deployment's history leaves a chain. It has the commits
// up to keptUpTo, and none above lostAbove. The two are equal at a promotion's fork.
type divergence struct{ keptUpTo, lostAbove client.Timestamp }

// findDivergence examines the segments from first to last, which ends their chain.
func (w *window) findDivergence(ctx context.Context, db *client.Client, first uint64, last changelog.Header) (divergence, error) {
	isSegmentLost := func(header changelog.Header) (bool, error) {
		return isPositionLost(ctx, db, client.WatchOptions{Resume: header.Token})
	}
	if isLost, err := isSegmentLost(last); err != nil || !isLost {
		return divergence{math.MaxUint64, math.MaxUint64}, err
	}
	sequence, err := w.archive.Log.Search(ctx, first, last.Sequence, isSegmentLost)
	if err != nil {
		return divergence{}, err
	}
	header, err := w.archive.Log.ReadHeader(ctx, sequence)
	if err != nil {
		return divergence{}, err
	}
	result := divergence{lostAbove: header.End.Timestamp}
	if sequence > first {
		previous, err := w.archive.Log.ReadHeader(ctx, sequence-1)
		if err != nil {
			return divergence{}, err
		}
		result.keptUpTo = previous.End.Timestamp
	}
	if header.End.Timeline == w.archive.Last.End.Timeline {
		// Disks were restored. Only the ends of segments have the tokens that tell the histories apart.
		return result, nil
	}
	result.keptUpTo += client.Timestamp(sort.Search(int(result.lostAbove-result.keptUpTo), func(offset int) (isLost bool) {
		if err == nil {
			point := client.ReadPoint{Timeline: header.End.Timeline, Timestamp: result.keptUpTo + client.Timestamp(offset) + 1}
			isLost, err = isPositionLost(ctx, db, client.WatchOptions{After: point})
		}
		return isLost
	}))
	result.lostAbove = result.keptUpTo
	return result, err
}

// findLaterSpans sets laterSpans, with one element per chain, because the timestamps of two
// chains cannot be compared. last ends the window's chain. A window with lost commits is an error.
func (w *window) findLaterSpans(ctx context.Context, db *client.Client, last changelog.Header) error {
	span := w.span
	span.First, span.After, span.UpTo = w.span.Last, w.span.UpTo, math.MaxUint64
	for first := w.before.Span.First; last.Chain != w.archive.Last.Chain; first = span.First {
		end, err := w.findDivergence(ctx, db, first, last)
		if err != nil {
			return err
		}
		if len(w.laterSpans) == 0 && end.keptUpTo < w.span.UpTo {
			return fmt.Errorf("the window ends at %s, but a promotion or restored disks have lost the commits after %s: choose a window that ends there or earlier",
				changelog.Point{Timestamp: w.span.UpTo}, changelog.Point{Timestamp: max(end.keptUpTo, 1)})
		}
		span.Last, span.UpTo = last.Sequence, end.lostAbove
		w.laterSpans = append(w.laterSpans, span)
		span = changelog.Span{First: last.Sequence + 1, UpTo: math.MaxUint64}
		next, err := w.archive.Log.ReadHeader(ctx, span.First)
		if err != nil {
			return err
		}
		if last, err = w.archive.Log.FindChainEnd(ctx, next.Chain, changelog.Run{First: span.First, Last: w.archive.Last.Sequence}, w.archive.Last); err != nil {
			return err
		}
	}
	w.laterSpans = append(w.laterSpans, span)
	return nil
}
