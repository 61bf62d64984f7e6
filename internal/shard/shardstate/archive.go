package shardstate

import (
	"bytes"
	"iter"
	"slices"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// Retention says which commits of a checkpoint go to the base's archive (S5). A record of the archive is a wire.ChangeBatch without a timeline.
type Retention struct {
	// After is the lowest timestamp at which a fork is expected, or kv.MaxTimestamp for no archive.
	After kv.Timestamp
	// MinSegmentBytes is that of storage.ArchiveOptions.
	MinSegmentBytes int
}

// BeginArchiveCheckpoint starts a checkpoint that only deletes the archive's commits up to retention.After.
func (s *State) BeginArchiveCheckpoint(retention Retention) *storage.Checkpoint {
	return s.beginStoreCheckpoint(s.store.CheckpointTimestamp(), nil, retention)
}

func (s *State) beginStoreCheckpoint(timestamp kv.Timestamp, metadata []storage.Meta, retention Retention) *storage.Checkpoint {
	after, checkpoint := max(retention.After, s.store.CheckpointTimestamp()), s.store.BeginCheckpoint(timestamp, metadata)
	if retention.After >= timestamp {
		return checkpoint
	}
	times, scratch := &wallTimeIndex{slices.Clone(s.wallTimes)}, s.scratch.Clone()
	digester := &archiveDigester{last: DigestPoint{Timestamp: after}}
	if s.digests.sum != 0 && after < timestamp {
		digester.last.Digest = s.digests.sum - s.digestCommits(after, kv.MaxTimestamp)
	}
	s.store.ArchiveCommits(checkpoint, storage.ArchiveOptions{
		After: retention.After, MinSegmentBytes: retention.MinSegmentBytes,
		Encode: func(commits iter.Seq[kv.Commit]) iter.Seq2[kv.Timestamp, []byte] {
			return func(yield func(kv.Timestamp, []byte) bool) {
				batches := times.packCommits(digester.observeCommits(commits, selectExportable), after, scratch)
				for batch := range digester.completeRecords(batches, timestamp) {
					if !yield(kv.Timestamp(batch.UpTo), wire.Marshal(batch)) {
						return
					}
				}
			}
		},
	})
	return checkpoint
}

// selectExportable reduces the reconciliation log's own commits to its merges, dismissals and purges. A lost apply leaves its entry
// pending. If the entry was then purged and its source has discarded the batch, the archived merge is the transaction's only copy.
func selectExportable(commits iter.Seq[kv.Commit]) iter.Seq[kv.Commit] {
	return func(yield func(kv.Commit) bool) {
		for commit := range commits {
			if commit.ID.IsReserved() {
				if commit.Mutations = selectLogChanges(commit.Mutations); len(commit.Mutations) == 0 {
					continue
				}
			}
			if !yield(commit) {
				return
			}
		}
	}
}

// selectLogChanges returns the writes to the reconciliation log, without the marks of applies.
func selectLogChanges(mutations kv.Mutations) (changes kv.Mutations) {
	for mutation := range mutations.All() {
		isApplyMark := bytes.Equal(mutation.Payload, []byte{byte(plimsollv1.LostTransaction_APPLIED)})
		if bytes.HasPrefix(mutation.Key, []byte(kv.ReconciliationKeyPrefix)) && !isApplyMark {
			changes = changes.Append(mutation)
		}
	}
	return changes
}
