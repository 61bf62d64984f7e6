package shardstate

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// PackDelta returns the commits of the delta above common.
func (s *State) PackDelta(common kv.Timestamp) []*wire.ChangeBatch {
	after := max(common, s.CheckpointTimestamp())
	return slices.Collect(s.packCommits(s.ListCommits(after, kv.MaxTimestamp), after, s.scratch.Clone()))
}

// NewPassedFork describes a fork at timestamp that would follow the applied log.
func (s *State) NewPassedFork(timestamp kv.Timestamp) *PassedFork {
	return &PassedFork{Timestamp: timestamp, modeVersion: s.mode.Version, logIndex: s.logIndex}
}

// applyDivergedBatch adds a batch of another replica to the lost batches.
func (s *State) applyDivergedBatch(encoded []byte) error {
	lost := &wire.LostBatch{}
	if err := lost.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode a diverged batch record: %w", err)
	}
	s.lastLostSequence++
	lost.Sequence, s.lost = s.lastLostSequence, append(s.lost, lost)
	return nil
}

// SelectLostCommits returns lost, which has an Origin, without the commits that this replica's history has too.
func (s *State) SelectLostCommits(lost *wire.LostBatch) (*wire.LostBatch, error) {
	commits, err := lost.Batch.DecodeCommits()
	if err != nil {
		return nil, err
	}
	common, isShared := incarnation.FindSharedCommits(lost.Origin, s.GetHistory())
	var encoded []byte
	for _, commit := range commits {
		status := s.GetStatus(commit.ID)
		if isLive := status.State == wire.TxnState_TXN_STATE_COMMITTED && status.Fingerprint == commit.Fingerprint; !isLive && !isShared(commit) {
			encoded = kv.AppendCommit(encoded, commit)
		}
	}
	selected := &wire.LostBatch{
		Sequence: lost.Sequence, ForkTimestamp: uint64(common), OutcomeUnknown: lost.OutcomeUnknown, Uncertain: lost.Uncertain, Diverged: true,
		Batch: &wire.ChangeBatch{Timeline: lost.Batch.Timeline, After: lost.Batch.After, UpTo: lost.Batch.UpTo, WallTime: lost.Batch.WallTime},
	}
	if len(encoded) > 0 {
		selected.Batch.Commits = s.scratch.Compress(nil, encoded)
	}
	return selected, nil
}
