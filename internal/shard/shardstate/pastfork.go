package shardstate

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// PassedFork is a fork below the checkpoint. The commits between the two have left the delta,
// so only the archive and the log still have them whole. It is immutable.
type PassedFork struct {
	Timestamp kv.Timestamp
	// Rollback is the last such record, or nil.
	Rollback *wire.Rollback
	// rollbackEnd is the timestamp of the lowest fork, or kv.MaxTimestamp. That fork has lost every later commit, even one that Rollback lists as shared.
	rollbackEnd kv.Timestamp
	// isLossUnproven means that the primary may have any commit up to rollbackEnd.
	isLossUnproven bool
	// modeVersion is that of the last Mode before the fork, and logIndex describes the log up to it.
	modeVersion uint64
	logIndex    logIndex
}

// getLower combines fork, which may be nil, with a later one. The log index of a stale replica is empty, so the first one's stays.
func (fork *PassedFork) getLower(later *PassedFork) *PassedFork {
	if fork == nil {
		return later
	}
	combined := *fork
	combined.Timestamp, combined.rollbackEnd = min(fork.Timestamp, later.Timestamp), min(fork.rollbackEnd, later.Timestamp)
	return &combined
}

// addRollback is getLower for a later fork that is the common timestamp of rollback.
func (fork *PassedFork) addRollback(later *PassedFork, rollback *wire.Rollback) *PassedFork {
	combined := *fork.getLower(later)
	combined.Rollback = rollback
	switch {
	case fork == nil:
		combined.rollbackEnd = kv.MaxTimestamp
	case fork.Rollback == nil:
		combined.rollbackEnd = fork.Timestamp
	default:
		// rollback was planned from a history that ends at fork.Timestamp, but the base has later commits too.
		// Its hashes hold for those. Its SharedUpTo holds only as far as the earlier rollback confirms it.
		combined.rollbackEnd, combined.Rollback = fork.rollbackEnd, rollback.CloneVT()
		combined.Rollback.SharedUpTo = min(rollback.SharedUpTo, max(uint64(fork.Timestamp), fork.Rollback.SharedUpTo))
		combined.isLossUnproven = kv.Timestamp(rollback.UnknownUpTo) >= fork.Timestamp
	}
	return &combined
}

// GetKeptTimestamp returns how far the primary has every commit of the base, so that no row or deletion with such a version is lost.
func (staleness *Staleness) GetKeptTimestamp() kv.Timestamp {
	fork := staleness.Fork
	if fork == nil || fork.Timestamp != staleness.ValidUpTo {
		return staleness.ValidUpTo
	}
	return max(fork.Timestamp, min(kv.Timestamp(fork.Rollback.GetSharedUpTo()), fork.rollbackEnd))
}

// GetUnknownTimestamp returns the highest version of a row whose commit the primary may have, or zero.
func (staleness *Staleness) GetUnknownTimestamp() kv.Timestamp {
	fork := staleness.Fork
	if fork == nil || fork.Rollback == nil {
		return 0
	}
	if fork.isLossUnproven {
		return fork.rollbackEnd
	}
	end := kv.Timestamp(fork.Rollback.UnknownUpTo)
	if len(fork.Rollback.SharedCommits) > 0 {
		// A row has no transaction ID, so it can be from any of these.
		end = max(end, cmp.Or(kv.Timestamp(fork.Rollback.MaxSharedTimestamp), kv.MaxTimestamp))
	}
	return min(end, fork.rollbackEnd)
}

// SelectLostBatches returns the lost batches for batches, which have the commits above the fork, on timeline.
func (fork *PassedFork) SelectLostBatches(batches []*wire.ChangeBatch, timeline uint64, scratch *wire.Scratch) (selected []*wire.LostBatch, err error) {
	for _, batch := range batches {
		if batch.Timeline = timeline; fork.Rollback == nil {
			selected = append(selected, &wire.LostBatch{ForkTimestamp: uint64(fork.Timestamp), Batch: batch})
			continue
		}
		commits, err := batch.DecodeCommits()
		if err != nil {
			return nil, err
		}
		count := sort.Search(len(commits), func(index int) bool { return commits[index].Timestamp > fork.rollbackEnd })
		unknown, lost := selectRolledBackCommits(fork.Rollback, commits[:count])
		if fork.isLossUnproven {
			unknown, lost = slices.Concat(unknown, lost), nil
		}
		lost = append(lost, commits[count:]...)
		for index, part := range [][]kv.Commit{unknown, lost} {
			var encoded []byte
			for _, commit := range part {
				encoded = kv.AppendCommit(encoded, commit)
			}
			if len(encoded) > 0 {
				selected = append(selected, &wire.LostBatch{ForkTimestamp: uint64(fork.Timestamp), OutcomeUnknown: index == 0, Diverged: true, Batch: &wire.ChangeBatch{
					Timeline: timeline, After: batch.After, UpTo: batch.UpTo, WallTime: batch.WallTime, Commits: scratch.Compress(nil, encoded),
				}})
			}
		}
	}
	return selected, nil
}

// ForkReplay derives the commits above a PassedFork from the log before it. It shares no mutable memory with the replica.
type ForkReplay struct {
	replay      *Replay
	scratch     *wire.Scratch
	modeVersion uint64
	// The commits in (after, upTo] have not been taken.
	after, upTo kv.Timestamp
}

// NewReplay returns a ForkReplay up to a timestamp at or below the checkpoint, and the point whose later entries it expects.
// That is above the fork if a log that starts at firstIndex lacks some commits. Both are nil if it lacks all.
func (fork *PassedFork) NewReplay(firstIndex uint64, upTo kv.Timestamp, scratch *wire.Scratch) (*ForkReplay, *wire.SeekPoint) {
	index := fork.logIndex
	index.trim(firstIndex)
	points := index.seekPoints
	count := sort.Search(len(points), func(position int) bool { return kv.Timestamp(points[position].Timestamp) > fork.Timestamp })
	if len(points) == 0 || count == 0 && kv.Timestamp(points[0].Timestamp) >= upTo {
		return nil, nil
	}
	point := points[max(count-1, 0)]
	created := &ForkReplay{
		replay: index.newReplay(point), scratch: scratch, modeVersion: fork.modeVersion, after: max(fork.Timestamp, kv.Timestamp(point.Timestamp)), upTo: upTo,
	}
	created.replay.Discard(created.after)
	return created, point
}

// IsComplete reports whether further entries would add no commit.
func (r *ForkReplay) IsComplete() bool { return r.replay.GetEnd() >= r.upTo }

// GetBufferedBytes returns the size of the commits that have not been taken.
func (r *ForkReplay) GetBufferedBytes() int { return r.replay.GetBufferedBytes() }

// Apply executes the next log entry, unless the replay is complete.
func (r *ForkReplay) Apply(entry []byte) error {
	if r.IsComplete() {
		return nil
	}
	if err := r.replay.Apply(entry); err != nil {
		return err
	}
	if r.replay.state.mode.Version > r.modeVersion {
		return fmt.Errorf("the log reaches its fork before timestamp %v", r.upTo)
	}
	return nil
}

// TakeBatches returns the commits that have become final since the last call.
func (r *ForkReplay) TakeBatches() []*wire.ChangeBatch {
	state, end := r.replay.state, min(r.replay.GetEnd(), r.upTo)
	if end <= r.after {
		r.replay.Discard(r.after)
		return nil
	}
	batches := slices.Collect(state.packCommits(state.ListCommits(r.after, end), r.after, r.scratch))
	r.after = end
	r.replay.Discard(end)
	return batches
}
