package shardstate

import (
	"bytes"
	"iter"
	"slices"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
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
	if s.digests.sum != 0 && s.scratch.Version >= version.V4 && after < timestamp {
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

// selectExportable reduces the reconciliation log's own commits to their dismissals. A lost apply leaves its entry pending, and
// a merged batch stays at its source until the standby has confirmed the merge. Reconciliation thus needs no space in the archive.
func selectExportable(commits iter.Seq[kv.Commit]) iter.Seq[kv.Commit] {
	return func(yield func(kv.Commit) bool) {
		for commit := range commits {
			if commit.ID.IsReserved() {
				if commit.Mutations = selectDismissals(commit.Mutations); len(commit.Mutations) == 0 {
					continue
				}
			}
			if !yield(commit) {
				return
			}
		}
	}
}

func selectDismissals(mutations kv.Mutations) (dismissals kv.Mutations) {
	for mutation := range mutations.All() {
		if mutation.Kind == kv.Put && IsDismissal(mutation.Key, mutation.Payload) {
			dismissals = dismissals.Append(mutation)
		}
	}
	return dismissals
}

// IsDismissal reports whether a row marks an entry of the reconciliation log as dismissed.
func IsDismissal(key, value []byte) bool {
	return bytes.HasPrefix(key, []byte(kv.ReconciliationKeyPrefix)) && bytes.Equal(value, []byte{byte(plimsollv1.LostTransaction_DISMISSED)})
}
