package shardstate

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// The commit digest at a timestamp is a seed plus incarnation.DigestCommit of each commit up to it (H12). The seed
// depends on the incarnation that covers the timestamp, so two digests are comparable only if that is the same. Zero means unknown.

// DigestPoint is the commit digest at one timestamp.
type DigestPoint struct {
	timestamp kv.Timestamp
	digest    uint64
}

// commitDigests is the replicated state from which digests are derived.
type commitDigests struct {
	// sum includes all of a primary's commits, resolved or not. It yields the digests above start.
	sum   uint64
	start kv.Timestamp
	// fixed is at the last fork or, on a standby, at the end of a later batch.
	fixed DigestPoint
}

func (d *commitDigests) encode() *wire.CommitDigests {
	if d.sum == 0 && d.fixed.digest == 0 {
		return nil
	}
	return &wire.CommitDigests{Sum: d.sum, Start: uint64(d.start), FixedTimestamp: uint64(d.fixed.timestamp), FixedDigest: d.fixed.digest}
}

func decodeCommitDigests(encoded *wire.CommitDigests) commitDigests {
	return commitDigests{encoded.GetSum(), kv.Timestamp(encoded.GetStart()), DigestPoint{kv.Timestamp(encoded.GetFixedTimestamp()), encoded.GetFixedDigest()}}
}

// ComputeCommitDigest returns the digest at timestamp, or zero. cursor caches the previous result on
// this timeline, so that ascending calls visit each commit once. Its zero value is empty.
func (s *State) ComputeCommitDigest(timestamp kv.Timestamp, cursor *DigestPoint) uint64 {
	d := &s.digests
	switch {
	case s.staleness != nil:
		return 0
	case timestamp == d.fixed.timestamp:
		return d.fixed.digest
	case d.sum == 0 || timestamp <= d.start || timestamp < s.CheckpointTimestamp() || timestamp > s.resolved:
		return 0
	case cursor.digest != 0 && s.CheckpointTimestamp() <= cursor.timestamp && cursor.timestamp <= timestamp:
		*cursor = DigestPoint{timestamp, cursor.digest + s.digestCommits(cursor.timestamp, timestamp)}
	default:
		*cursor = DigestPoint{timestamp, d.sum - s.digestCommits(timestamp, kv.MaxTimestamp)}
	}
	return cursor.digest
}

func (s *State) digestCommits(after, upTo kv.Timestamp) (sum uint64) {
	for commit := range s.ListCommits(after, upTo) {
		sum += incarnation.DigestCommit(commit)
	}
	return sum
}

// computeForkDigest returns the digest at the end of what a fork at timestamp keeps. The backlog must be applied up to timestamp.
func (s *State) computeForkDigest(timestamp kv.Timestamp) (DigestPoint, error) {
	d, removedAbove := &s.digests, max(timestamp, s.CheckpointTimestamp())
	switch isPrimary := s.mode.Role.IsPrimary(); {
	case s.staleness != nil || removedAbove > timestamp && s.lastCommit > timestamp:
		return DigestPoint{}, nil
	case isPrimary && d.sum != 0 && timestamp > d.start:
		return DigestPoint{timestamp, d.sum - s.digestCommits(removedAbove, kv.MaxTimestamp)}, nil
	case d.fixed.timestamp <= timestamp:
		return d.fixed, nil
	case isPrimary || s.incarnations.GetSpanEnd(timestamp) < s.resolved:
		return DigestPoint{}, nil
	}
	digest := d.fixed.digest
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
