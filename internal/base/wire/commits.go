package wire

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// DecodeCommits returns the commits of batch. They alias no shared buffer.
func (batch *ChangeBatch) DecodeCommits() ([]kv.Commit, error) {
	return new(CommitDecoder).Decode(batch)
}

// CommitDecoder decodes change batches into memory that it reuses.
type CommitDecoder struct {
	scratch Scratch
	commits []kv.Commit
}

// Decode returns the commits of batch. They are valid until the next call.
func (d *CommitDecoder) Decode(batch *ChangeBatch) ([]kv.Commit, error) {
	if len(batch.Commits) == 0 {
		return nil, nil
	}
	data, err := d.scratch.Decompress(batch.Commits)
	if err != nil {
		return nil, fmt.Errorf("change batch up to %v: %w", kv.Timestamp(batch.UpTo), err)
	}
	commits := d.commits[:0]
	for len(data) > 0 {
		commit, rest, ok := kv.CutCommit(data)
		if !ok {
			return nil, fmt.Errorf("change batch up to %v: commit %d is truncated", kv.Timestamp(batch.UpTo), len(commits))
		}
		commits, data = append(commits, commit), rest
	}
	d.commits = commits
	return commits, nil
}

// ComputeDigest identifies the content of lost, whichever sequence number a replica has given it.
func (lost *LostBatch) ComputeDigest() uint64 {
	return xxhash.Sum64(Marshal(&LostBatch{
		ForkTimestamp: lost.ForkTimestamp, OutcomeUnknown: lost.OutcomeUnknown, Uncertain: lost.Uncertain, CommonTimestamp: lost.CommonTimestamp,
		Batch: &ChangeBatch{Timeline: lost.Batch.Timeline, Commits: lost.Batch.Commits},
	}))
}
