package shardstate

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// The digest window has a primary's commit digests at the timestamps that it has shipped above the confirmed cut (H12).
// Without it, a replica whose checkpoint has passed the standby could compare their commits only through its archive.
//
// Invariants:
//   - A checkpoint passes the confirmed cut only up to the window's CheckpointLimit.
//   - While the window is open, each timestamp from its Floor on is in a run before a batch or a refill can reach it.
//   - The window and its runs are immutable, so marks share them.

const (
	// maxRunStepCount bounds one record to about 200 kB.
	maxRunStepCount = 1 << 14
	// A run with fewer than mergedStepCount steps absorbs the run that continues it.
	mergedStepCount = 256
	// maxRunCount is reached only by refills that keep failing, each of which adds a run.
	maxRunCount = 1 << 16
)

// These replace the digest at a timestamp that the other site has, and that this history has never shipped. They equal no other digest.
const (
	UnshippedDigest     uint64 = 1
	unshippedForkDigest uint64 = 2
)

// AddDigestWindow adds a record that sets the window's Floor and CheckpointLimit, and appends the runs of update.
// A Floor at or above CheckpointLimit closes the window. It needs deployment version 4.
func (b *EntryBuilder) AddDigestWindow(update *wire.DigestWindow) {
	b.records = kv.AppendField(append(b.records, recordDigestWindow), wire.Marshal(update))
}

func (s *State) applyDigestWindow(encoded []byte) error {
	window := &wire.DigestWindow{}
	if err := window.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode a digest window record: %w", err)
	}
	if !s.mode.Role.IsPrimary() || s.staleness != nil {
		return nil
	}
	runs := slices.Clone(s.digests.window.GetRuns())
	for _, run := range window.Runs {
		runs = appendDigestRun(runs, run)
	}
	if len(runs) > maxRunCount {
		window.Floor = max(window.Floor, runs[0].Last+1)
	}
	window.Runs = slices.DeleteFunc(runs, func(run *wire.DigestRun) bool { return run.Last < window.Floor })
	if isClosed := window.CheckpointLimit != 0 && window.Floor >= window.CheckpointLimit; isClosed {
		window = nil
	}
	s.digests.window = window
	return nil
}

func appendDigestRun(runs []*wire.DigestRun, next *wire.DigestRun) []*wire.DigestRun {
	index := len(runs) - 1
	if index < 0 || runs[index].Last+1 != next.Timestamps[0] || len(runs[index].Timestamps) >= mergedStepCount {
		return append(runs, next)
	}
	runs[index] = &wire.DigestRun{
		Timestamps: slices.Concat(runs[index].Timestamps, next.Timestamps), Digests: slices.Concat(runs[index].Digests, next.Digests), Last: next.Last,
	}
	return runs
}

// GetDigestWindow returns the immutable window, or nil.
func (s *State) GetDigestWindow() *wire.DigestWindow { return s.digests.window }

// FindFirstDigest returns the lowest timestamp from which ComputeCommitDigest knows a primary's digests, or false if it has none.
func (s *State) FindFirstDigest() (kv.Timestamp, bool) {
	return max(s.digests.start+1, s.CheckpointTimestamp()), s.digests.sum != 0
}

// BuildDigestRun returns the digests from first up to last, or up to a lower timestamp if they exceed one record.
// first must be at or above FindFirstDigest, and last at or below the resolved timestamp. cursor is as in ComputeCommitDigest.
func (s *State) BuildDigestRun(first, last kv.Timestamp, cursor *DigestPoint) *wire.DigestRun {
	run := wire.NewDigestRun(first, s.ComputeCommitDigest(first, cursor))
	run.Last = uint64(last)
	for commit := range s.ListCommits(first, last) {
		if index := len(run.Timestamps) - 1; run.Timestamps[index] != uint64(commit.Timestamp) {
			if len(run.Timestamps) == maxRunStepCount {
				run.Last = uint64(commit.Timestamp) - 1
				break
			}
			run.Timestamps, run.Digests = append(run.Timestamps, uint64(commit.Timestamp)), append(run.Digests, run.Digests[index])
		}
		run.Digests[len(run.Digests)-1] += incarnation.DigestCommit(commit)
	}
	return run
}

// findPassedForkDigest returns the digest at a fork below the checkpoint, or the zero point if only the archive can have it.
func (s *State) findPassedForkDigest(fork kv.Timestamp) DigestPoint {
	if digest := s.digests.window.FindDigest(fork); digest != 0 {
		return DigestPoint{fork, digest}
	}
	if s.IsUnshipped(fork) && !s.store.HasArchive() {
		return DigestPoint{fork, unshippedForkDigest}
	}
	return DigestPoint{}
}

// IsUnshipped reports whether the window proves that no leader of this history has shipped timestamp.
// The survivor of `node recover` may lack the window's last records.
func (s *State) IsUnshipped(timestamp kv.Timestamp) bool {
	return s.recovery == nil && s.digests.window.IsMissing(timestamp)
}
