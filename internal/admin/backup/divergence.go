package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// maxLostChainCount bounds changelog.Header.LostChains, which keeps the newest.
const maxLostChainCount = 256

// IsPositionLost reports whether the primary knows that its history lacks the start of position.
func IsPositionLost(ctx context.Context, db *client.Client, position client.WatchOptions) (bool, error) {
	loss, err := probeLoss(ctx, db, position)
	return loss != nil, err
}

// probeLoss returns the client.ErrHistoryDiverged for position, or nil. An expired position can take seconds.
func probeLoss(ctx context.Context, db *client.Client, position client.WatchOptions) (*client.Error, error) {
	_, err := ProbeFeed(ctx, db, position)
	if loss, isError := errors.AsType[*client.Error](err); isError && errors.Is(err, client.ErrHistoryDiverged) {
		return loss, nil
	} else if errors.Is(err, client.ErrHistoryExpired) {
		return nil, nil
	}
	return nil, err
}

// probeSegmentLoss is probeLoss for the end of a segment. The error has the fork below that end even if the token does not prove it.
func probeSegmentLoss(ctx context.Context, db *client.Client, segment changelog.Header) (*client.Error, error) {
	loss, err := probeLoss(ctx, db, client.WatchOptions{Resume: segment.Token})
	if loss == nil || loss.Fork != 0 {
		return loss, err
	}
	forkLoss, err := probeLoss(ctx, db, client.WatchOptions{After: client.ReadPoint{Timeline: segment.End.Timeline, Timestamp: segment.End.Timestamp}})
	if err != nil {
		return nil, err
	}
	return cmp.Or(forkLoss, loss), nil
}

// Divergence is where the deployment's history leaves a chain. It has the commits
// up to KeptUpTo, and none above LostAbove. Those in between are in one segment, and may be kept or lost.
type Divergence struct {
	KeptUpTo, LostAbove client.Timestamp
	// KeptEnd starts a feed after the chain's last kept commit. It is zero if KeptUpTo is.
	KeptEnd client.WatchOptions
	// IsFirstLost means that even the first segment ends with lost commits, so earlier chains may have some too.
	IsFirstLost bool
}

// FindDivergence examines the segments of log from first to last, which ends their chain.
func FindDivergence(ctx context.Context, db *client.Client, log changelog.Log, first uint64, last changelog.Header) (Divergence, error) {
	loss, err := probeSegmentLoss(ctx, db, last)
	if loss == nil {
		return Divergence{KeptUpTo: math.MaxUint64, LostAbove: math.MaxUint64, KeptEnd: client.WatchOptions{Resume: last.Token}}, err
	}
	// The fork spares the probes, unless restored disks have lost commits below it too.
	isSegmentLost := func(header changelog.Header) (bool, error) { return header.End.Timestamp > loss.Fork, nil }
	previous, lost, err := findFirstLostSegment(ctx, log, first, last.Sequence, isSegmentLost)
	isLostBelowFork := loss.Fork == 0
	if err == nil && !isLostBelowFork && previous.Token != nil {
		isLostBelowFork, err = IsPositionLost(ctx, db, client.WatchOptions{Resume: previous.Token})
	}
	if err == nil && isLostBelowFork {
		previous, lost, err = findFirstLostSegment(ctx, log, first, last.Sequence, func(header changelog.Header) (bool, error) {
			return IsPositionLost(ctx, db, client.WatchOptions{Resume: header.Token})
		})
	}
	if err == nil && isLostBelowFork {
		loss, err = probeSegmentLoss(ctx, db, lost)
	}
	if err != nil {
		return Divergence{}, err
	}
	// Only the ends of segments have the tokens that tell the histories apart.
	result := Divergence{previous.End.Timestamp, lost.End.Timestamp, client.WatchOptions{Resume: previous.Token}, lost.Sequence == first}
	if loss != nil && loss.Fork >= max(result.KeptUpTo, 1) {
		return result.narrowToFork(ctx, db, lost, loss.Fork)
	}
	if previous.Token != nil && previous.End.Timeline != lost.End.Timeline {
		// This position has no proof, and is below every fork. So it is lost only if its whole timeline was abandoned.
		isAbandoned, err := IsPositionLost(ctx, db, client.WatchOptions{After: client.ReadPoint{Timeline: lost.End.Timeline, Timestamp: result.KeptUpTo}})
		if isAbandoned {
			result.LostAbove = result.KeptUpTo
		}
		return result, err
	}
	return result, nil
}

// narrowToFork takes a fork below the end of lost, the first lost segment. Restored disks may
// have lost commits below it. They are kept if the proof in the segment's token also holds at the fork.
func (d Divergence) narrowToFork(ctx context.Context, db *client.Client, lost changelog.Header, fork client.Timestamp) (Divergence, error) {
	end, err := kv.DecodeResumeToken(lost.Token)
	if err != nil {
		return Divergence{}, err
	}
	position := kv.FeedPosition{Timeline: end.Timeline, Proof: end.Proof, Timestamp: kv.Timestamp(fork), ID: kv.MaxTxnID}
	atFork := client.WatchOptions{Resume: position.EncodeToken()}
	isUnproven, err := IsPositionLost(ctx, db, atFork)
	if err != nil {
		return Divergence{}, err
	}
	if d.LostAbove = fork; !isUnproven {
		d.KeptUpTo, d.KeptEnd = fork, atFork
	}
	return d, nil
}

// findFirstLostSegment returns the first segment up to last that isLost, and its predecessor unless that is below first.
func findFirstLostSegment(ctx context.Context, log changelog.Log, first, last uint64, isLost func(changelog.Header) (bool, error)) (previous, lost changelog.Header, err error) {
	sequence, err := log.Search(ctx, first, last, isLost)
	if err == nil {
		lost, err = log.ReadHeader(ctx, sequence)
	}
	if err == nil && sequence > first {
		previous, err = log.ReadHeader(ctx, sequence-1)
	}
	return previous, lost, err
}

// ListLostChains returns last.LostChains together with what the deployment has lost since. last is the log's last readable segment.
func ListLostChains(ctx context.Context, db *client.Client, log changelog.Log, last changelog.Header) ([]changelog.LostChain, error) {
	lostChains := slices.Clone(last.LostChains)
	runs, err := log.ListRuns(ctx, 1)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(runs, func(run changelog.Run) bool { return run.Contains(last.Sequence) }) {
		return nil, fmt.Errorf("segment %d is not stored yet", last.Sequence)
	}
	// Each round examines consecutive segments of one chain, from the end of the log back to a kept segment.
	var found []changelog.LostChain
	for last.Token != nil {
		run := runs[slices.IndexFunc(runs, func(run changelog.Run) bool { return run.Contains(last.Sequence) })]
		first := max(last.Chain, run.First)
		divergence, err := FindDivergence(ctx, db, log, first, last)
		if changelog.IsDamage(err) {
			// All these segments count as lost, because damage must not stop the backup.
			divergence = Divergence{IsFirstLost: true}
		} else if err != nil {
			return nil, err
		}
		if count := len(found); count > 0 && found[count-1].Chain == last.Chain {
			found[count-1].KeptUpTo = max(found[count-1].KeptUpTo, min(divergence.KeptUpTo, last.End.Timestamp))
		} else if divergence.KeptUpTo < last.End.Timestamp {
			found = append(found, changelog.LostChain{Chain: last.Chain, KeptUpTo: divergence.KeptUpTo, End: last.End.Timestamp})
		}
		if !divergence.IsFirstLost {
			break
		}
		if last, err = log.FindLastReadable(ctx, runs, first-1); err != nil {
			return nil, err
		}
	}
	lostChains = append(lostChains, found...)
	return lostChains[max(len(lostChains)-maxLostChainCount, 0):], nil
}

// findLossBoundary returns the timestamp above which the log records the commits of chain as lost, or zero if none up to end is.
func (a *Archive) findLossBoundary(chain uint64, end client.Timestamp) (boundary client.Timestamp) {
	for _, lost := range a.Last.LostChains {
		if lost.Chain == chain && lost.KeptUpTo < end {
			end, boundary = lost.KeptUpTo, max(lost.KeptUpTo, 1)
		}
	}
	return boundary
}

// checkNotLost returns an error if the log records that the deployment has lost a part of s, unless options permit that.
func (s *State) checkNotLost(options RestoreOptions) error {
	if s.archive == nil || options.IncludesLostCommits {
		return nil
	}
	if boundary := s.archive.findLossBoundary(s.Base.LogStart.Chain, s.Position.Timestamp); boundary != 0 {
		return fmt.Errorf("a promotion or restored disks have lost the commits after %s, and the state at %s may include some: pass an earlier --to, or --include-lost-commits",
			changelog.Point{Timestamp: boundary}, changelog.Point{Time: s.Position.Time})
	}
	return nil
}
