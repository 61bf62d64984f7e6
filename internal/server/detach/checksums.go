package detach

import (
	"maps"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// A shard whose disks were rolled back goes on resolving timestamps, so its timestamps do not show which commits
// it lacks. The shards therefore compare their cross-shard commits, as far as their logs and archives reach (H10).

// maxBucketCount bounds the size of a report.
const maxBucketCount = 4096

// Checksums divides the timestamps into buckets of 2^Shift. The sums of all shards for one bucket
// add up to zero if each cross-shard commit in it is on all of its participants.
type Checksums struct {
	// After is the timestamp above which Sums covers every commit.
	After kv.Timestamp `json:"after"`
	Shift uint         `json:"shift"`
	// Sums is keyed by timestamp >> Shift.
	Sums map[uint64]uint64 `json:"sums"`
}

func (c *Checksums) addCommit(shard kv.ShardID, commit kv.Commit) {
	// An archive omits some commits of the reconciliation log.
	term := shardstate.ComputeChecksumTerm(shard, commit)
	if term == 0 || commit.ID.IsReserved() || commit.Timestamp <= c.After {
		return
	}
	c.Sums[uint64(commit.Timestamp)>>c.Shift] += term
	for len(c.Sums) > maxBucketCount {
		wider := Checksums{After: c.After, Shift: c.Shift + 1, Sums: map[uint64]uint64{}}
		wider.addSums(*c)
		*c = wider
	}
}

// addSums requires that other.Shift is at most c.Shift.
func (c *Checksums) addSums(other Checksums) {
	for bucket, sum := range other.Sums {
		c.Sums[bucket>>(c.Shift-other.Shift)] += sum
	}
}

// getBucketEnd returns the highest timestamp in the bucket of timestamp.
func (c *Checksums) getBucketEnd(timestamp kv.Timestamp) kv.Timestamp {
	return timestamp | (1<<c.Shift - 1)
}

func (r *replica) computeChecksums(shard kv.ShardID) Checksums {
	checkpoint := r.state.CheckpointTimestamp()
	checksums, err := r.computeArchiveChecksums(shard)
	if err != nil {
		// The checksums then prove less, and the rows are still usable.
		checksums = Checksums{After: checkpoint, Sums: map[uint64]uint64{}}
	}
	for commit := range r.state.ListCommits(checkpoint, kv.MaxTimestamp) {
		checksums.addCommit(shard, commit)
	}
	return checksums
}

func (r *replica) computeArchiveChecksums(shard kv.ShardID) (Checksums, error) {
	reader := r.store.NewArchiveReader(0)
	_, start, err := reader.FindGap()
	if err != nil {
		return Checksums{}, err
	}
	checksums := Checksums{After: start, Sums: map[uint64]uint64{}}
	for {
		record, ok, err := reader.ReadRecord()
		if !ok || err != nil {
			return checksums, err
		}
		batch := &wire.ChangeBatch{}
		if err := batch.UnmarshalVT(record); err != nil {
			return Checksums{}, err
		}
		commits, err := batch.DecodeCommits()
		if err != nil {
			return Checksums{}, err
		}
		for _, commit := range commits {
			checksums.addCommit(shard, commit)
		}
	}
}

// compareCommits returns the timestamps (comparedAfter, wholeUpTo] in which sources have every cross-shard commit on all of its participants.
func compareCommits(sources []*ReplicaReport) (comparedAfter, wholeUpTo kv.Timestamp) {
	total := Checksums{Sums: map[uint64]uint64{}}
	for _, source := range sources {
		total.After, total.Shift = max(total.After, source.Checksums.After), max(total.Shift, source.Checksums.Shift)
	}
	for _, source := range sources {
		total.addSums(source.Checksums)
	}
	if total.After > 0 {
		comparedAfter = total.getBucketEnd(total.After)
	}
	for _, bucket := range slices.Sorted(maps.Keys(total.Sums)) {
		if start := kv.Timestamp(bucket << total.Shift); total.getBucketEnd(start) > comparedAfter && total.Sums[bucket] != 0 {
			return comparedAfter, max(start, 1) - 1
		}
	}
	return comparedAfter, kv.MaxTimestamp
}
