package shardstate

import (
	"cmp"
	"iter"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// The commit digest at a timestamp is a seed plus incarnation.DigestCommit of each commit up to it (H12). An incarnation
// can begin with a new seed, so two digests are comparable only if the same one covers their timestamp. Zero means unknown.

// DigestPoint is the commit digest at one timestamp.
type DigestPoint struct {
	Timestamp kv.Timestamp
	Digest    uint64
}

// commitDigests is the replicated state from which digests are derived.
type commitDigests struct {
	// sum includes all of a primary's commits, resolved or not. It yields the digests above start.
	sum   uint64
	start kv.Timestamp
	// fixed is at the last fork or, on a standby, at the end of a later batch.
	fixed DigestPoint
	// isFixedByRefill means that fixed is at the timestamp of a refill instead.
	isFixedByRefill bool
	// window is nil unless a primary's lag limit is or has just been lifted.
	window *wire.DigestWindow
}

func (d *commitDigests) encode() *wire.CommitDigests {
	if d.sum == 0 && d.fixed.Digest == 0 {
		return nil
	}
	return &wire.CommitDigests{
		Sum: d.sum, Start: uint64(d.start), FixedTimestamp: uint64(d.fixed.Timestamp), FixedDigest: d.fixed.Digest, IsFixedByRefill: d.isFixedByRefill,
		Window: d.window,
	}
}

func decodeCommitDigests(encoded *wire.CommitDigests) commitDigests {
	fixed := DigestPoint{kv.Timestamp(encoded.GetFixedTimestamp()), encoded.GetFixedDigest()}
	return commitDigests{encoded.GetSum(), kv.Timestamp(encoded.GetStart()), fixed, encoded.GetIsFixedByRefill(), encoded.GetWindow()}
}

// ContinueDigests makes next continue the digests from before a fork. With a new seed, a
// standby that is behind the fork could not check the batches that take it there.
func (s *State) ContinueDigests(next *wire.Incarnation) {
	next.DigestStart = new(uint64(s.resolved))
	if d := &s.digests; d.sum == 0 && d.fixed.Timestamp == s.resolved {
		next.DigestSeed = d.fixed.Digest
		if start, isKnown := s.incarnations.GetDigestStart(s.resolved); isKnown {
			next.DigestStart = new(uint64(start))
		}
	}
}

// seedDigests is called as next begins.
func (s *State) seedDigests(next *wire.Incarnation) {
	d := &s.digests
	if next.HasDigest && d.sum == 0 {
		if d.sum, d.start = cmp.Or(next.DigestSeed, next.Id), s.resolved; next.DigestSeed != 0 {
			d.start = kv.Timestamp(next.GetDigestStart())
		}
	}
	if next.DigestStart != nil {
		next.DigestStart, next.DigestSeed = new(uint64(d.start)), 0
	}
}

// IsDigestFromRefill reports whether a standby has received no batch since its refill.
func (s *State) IsDigestFromRefill() bool { return s.digests.isFixedByRefill }

// ListBatchEnds iterates over the ends of a standby's unapplied batches above after.
func (s *State) ListBatchEnds(after kv.Timestamp) iter.Seq[DigestPoint] {
	return func(yield func(DigestPoint) bool) {
		batches := s.backlog.batches
		first := sort.Search(len(batches), func(index int) bool { return kv.Timestamp(batches[index].UpTo) > after })
		for _, batch := range batches[first:] {
			if !yield(DigestPoint{kv.Timestamp(batch.UpTo), batch.UpToDigest}) {
				return
			}
		}
	}
}

// ComputeCommitDigest returns the digest at timestamp, or zero. cursor caches the previous result on
// this timeline, so that ascending calls visit each commit once. Its zero value is empty.
func (s *State) ComputeCommitDigest(timestamp kv.Timestamp, cursor *DigestPoint) uint64 {
	d := &s.digests
	switch {
	case timestamp == d.fixed.Timestamp:
		return d.fixed.Digest
	case s.staleness != nil || d.sum == 0 || timestamp <= d.start || timestamp > s.resolved:
		return 0
	case timestamp >= s.lastCommit:
		return d.sum
	case timestamp < s.CheckpointTimestamp():
		return 0
	case cursor.Digest != 0 && s.CheckpointTimestamp() <= cursor.Timestamp && cursor.Timestamp <= timestamp:
		*cursor = DigestPoint{timestamp, cursor.Digest + s.digestCommits(cursor.Timestamp, timestamp)}
	default:
		*cursor = DigestPoint{timestamp, d.sum - s.digestCommits(timestamp, kv.MaxTimestamp)}
	}
	return cursor.Digest
}

func (s *State) digestCommits(after, upTo kv.Timestamp) (sum uint64) {
	for commit := range s.ListCommits(after, upTo) {
		sum += incarnation.DigestCommit(commit)
	}
	return sum
}

// hasSameSeedFrom reports whether a standby's digests from timestamp on have one seed.
func (s *State) hasSameSeedFrom(timestamp kv.Timestamp) bool {
	start, isKnown := s.incarnations.GetDigestStart(s.resolved)
	return isKnown && start < timestamp || s.incarnations.GetSpanEnd(timestamp) >= s.resolved
}

// computeForkDigest returns the digest at the end of what a fork or rollback at timestamp keeps. The backlog must be applied up to timestamp.
func (s *State) computeForkDigest(timestamp kv.Timestamp) (DigestPoint, error) {
	d, removedAbove := &s.digests, max(timestamp, s.CheckpointTimestamp())
	switch isPrimary := s.mode.Role.IsPrimary(); {
	case s.staleness != nil && d.fixed.Timestamp <= timestamp:
		return d.fixed, nil
	case s.staleness != nil || removedAbove > timestamp && s.lastCommit > timestamp:
		return s.findPassedForkDigest(timestamp), nil
	case isPrimary && d.sum != 0 && timestamp > d.start:
		return DigestPoint{timestamp, d.sum - s.digestCommits(removedAbove, kv.MaxTimestamp)}, nil
	case d.fixed.Timestamp <= timestamp:
		return d.fixed, nil
	case isPrimary || !s.hasSameSeedFrom(timestamp):
		return DigestPoint{}, nil
	}
	digest := d.fixed.Digest
	if len(s.backlog.batches) > 0 {
		batch := s.backlog.batches[0]
		commits, err := batch.DecodeCommits()
		if err != nil || batch.UpToDigest == 0 {
			return DigestPoint{}, err
		}
		digest = batch.UpToDigest - incarnation.DigestCommitsAbove(commits, max(s.applied, kv.Timestamp(batch.After)))
	}
	if digest == 0 {
		return DigestPoint{}, nil
	}
	return DigestPoint{timestamp, digest - s.digestCommits(removedAbove, kv.MaxTimestamp)}, nil
}
