package undo

import (
	"context"
	"fmt"
	"math"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
)

// findLaterSpans sets gapStart and laterSpans, with one element per chain, because the timestamps of two
// chains cannot be compared. last ends the window's chain. A window with lost commits is an error.
func (w *window) findLaterSpans(ctx context.Context, db *client.Client, last changelog.Header, ignoresGaps bool) error {
	span := w.span
	span.First, span.After, span.UpTo = w.span.Last, w.span.UpTo, math.MaxUint64
	for first := w.before.Span.First; last.Chain != w.archive.Last.Chain; first = span.First {
		end, err := backup.FindDivergence(ctx, db, w.archive.Log, first, last)
		if err != nil {
			return err
		}
		if len(w.laterSpans) == 0 && end.KeptUpTo < w.span.UpTo {
			return fmt.Errorf("the window ends at %s, but a promotion or restored disks have lost the commits after %s: choose a window that ends there or earlier",
				changelog.Point{Timestamp: w.span.UpTo}, changelog.Point{Timestamp: max(end.KeptUpTo, 1)})
		}
		if w.gapStart == nil {
			w.gapStart = &end.KeptEnd
		}
		// The feed from gapStart has those commits above KeptUpTo that were kept. Without it, all that may be kept must count.
		if span.Last, span.UpTo = last.Sequence, end.KeptUpTo; ignoresGaps {
			span.UpTo = end.LostAbove
		}
		w.laterSpans = append(w.laterSpans, span)
		// The damaged segments that have ended a chain are a part of its gap.
		next, err := w.archive.Log.FindFirstReadable(ctx, []changelog.Run{{First: last.Sequence + 1, Last: w.archive.Last.Sequence}}, 0)
		if err != nil {
			return err
		} else if next.Sequence == 0 {
			return fmt.Errorf("%s has no readable segment above %d", w.archive.Log.Store, last.Sequence)
		}
		span = changelog.Span{First: next.Sequence, UpTo: math.MaxUint64}
		if last, err = w.archive.Log.FindChainEnd(ctx, next.Chain, changelog.Run{First: span.First, Last: w.archive.Last.Sequence}, w.archive.Last); err != nil {
			return err
		}
	}
	w.laterSpans = append(w.laterSpans, span)
	return nil
}
