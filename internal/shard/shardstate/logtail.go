package shardstate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// LogTail has the transactions of a diverged replica that are not in its store: the undecided prepares, and the votes
// in the entries that it has not applied. Those entries may or may not have been committed, so the State stays unchanged.
type LogTail struct {
	state *State
	// votes is in log order. byID has a nil value for an ID with an abort record.
	votes []*tailVote
	byID  map[kv.TxnID]*tailVote
	// incarnations and lost continue the state's.
	incarnations incarnation.Chain
	lost         []*wire.LostBatch
}

type tailVote struct {
	kv.Commit
	certainty
	isAborted bool
}

// certainty holds the fields OutcomeUnknown and Uncertain of a wire.LostBatch.
type certainty struct{ isUndecided, isUncertain bool }

// ReadLogTail decodes entries, which must be those after the last applied one.
func (s *State) ReadLogTail(entries [][]byte) (*LogTail, error) {
	t := &LogTail{state: s, byID: map[kv.TxnID]*tailVote{}, incarnations: s.incarnations, lost: slices.Clip(s.lost)}
	for prepare := range s.ListPrepares() {
		t.appendVote(&tailVote{Commit: prepare.Commit, certainty: certainty{isUndecided: true}})
	}
	for _, entry := range entries {
		records, err := unpackEntry(entry, s.scratch)
		if err != nil {
			return nil, err
		}
		// The votes alias the records.
		for reader := (recordReader{rest: slices.Clone(records)}); len(reader.rest) > 0; {
			if err := cmp.Or(t.readRecord(&reader), reader.err); err != nil {
				return nil, err
			}
		}
	}
	return t, nil
}

func (t *LogTail) readRecord(reader *recordReader) error {
	var records [1]decodedRecord
	switch count, record := reader.readTransactionRecords(records[:]), &records[0]; {
	case reader.err != nil:
		return reader.err
	case count == 0:
		return t.readControlRecord(reader)
	case record.kind == recordDecision:
		t.addDecision(record.ID, record.Timestamp)
	case record.kind == recordCommit:
		t.addVote(record.Commit, certainty{isUncertain: true})
	default:
		t.addVote(record.Commit, certainty{isUndecided: true, isUncertain: true})
	}
	return nil
}

func (t *LogTail) readControlRecord(reader *recordReader) error {
	switch kind := reader.readBytes(1)[0]; kind {
	case recordChangeBatch:
		batch := &wire.ChangeBatch{}
		if err := batch.UnmarshalVT(reader.readField()); err != nil {
			return fmt.Errorf("decode a change batch record: %w", err)
		}
		if announced := batch.History.GetIncarnations(); batch.Timeline == 0 && len(announced) > 0 {
			t.addIncarnation(announced[len(announced)-1])
		}
	case recordDivergedBatch:
		lost := &wire.LostBatch{}
		t.lost = append(t.lost, lost)
		return lost.UnmarshalVT(reader.readField())
	case recordMode, recordRollback, recordRecovery, recordIncarnationSplit, recordDigestWindow:
		reader.readField()
	case recordClose:
		reader.readBytes(3 * 8)
	case recordGCThreshold, recordDiscardLost, recordRefill, recordShippingHold:
		reader.readUint64()
	default:
		return fmt.Errorf("record kind %d is unknown; it was written by a newer version", kind)
	}
	return nil
}

func (t *LogTail) appendVote(vote *tailVote) {
	t.votes, t.byID[vote.ID] = append(t.votes, vote), vote
}

// addVote ignores a vote that an earlier record overrides (C3).
func (t *LogTail) addVote(commit kv.Commit, kind certainty) {
	if _, isKnown := t.byID[commit.ID]; !isKnown && t.state.GetStatus(commit.ID).State == wire.TxnState_TXN_STATE_UNKNOWN {
		t.appendVote(&tailVote{Commit: commit, certainty: kind})
	}
}

// addDecision trusts the decision of a prepare, because it is derived from replicated votes.
func (t *LogTail) addDecision(id kv.TxnID, commitTimestamp kv.Timestamp) {
	switch vote := t.byID[id]; {
	case vote == nil && commitTimestamp == 0:
		t.byID[id] = nil
	case vote == nil || !vote.isUndecided:
	case commitTimestamp == 0:
		vote.isAborted, vote.isUndecided = true, false
	default:
		vote.Timestamp, vote.certainty = commitTimestamp, certainty{}
	}
}

// addIncarnation is beginIncarnation as though the tail had no close record.
func (t *LogTail) addIncarnation(next *wire.Incarnation) {
	s := t.state
	next.Start = uint64(s.resolved)
	for commit := range s.ListCommits(max(s.resolved, s.CheckpointTimestamp()), kv.MaxTimestamp) {
		next.InheritedCommits = append(next.InheritedCommits, incarnation.HashCommit(commit))
	}
	for _, vote := range t.votes {
		next.InheritedCommits = append(next.InheritedCommits, incarnation.HashCommit(vote.Commit))
	}
	slices.Sort(next.InheritedCommits)
	t.incarnations = t.incarnations.Append(next)
}

// GetHistory is State.GetHistory for all votes in the log, including those that are not resolved or not applied.
func (t *LogTail) GetHistory() *wire.History {
	return &wire.History{Incarnations: t.incarnations, End: uint64(kv.MaxTimestamp)}
}

// PackVotes returns the transactions that have not aborted, in batches without a timeline or an origin.
func (t *LogTail) PackVotes(common kv.Timestamp) (lost []*wire.LostBatch) {
	scratch := t.state.scratch.Clone()
	for _, kind := range []certainty{{}, {isUndecided: true}, {isUncertain: true}, {isUndecided: true, isUncertain: true}} {
		var commits []kv.Commit
		for _, vote := range t.votes {
			if vote.certainty == kind && !vote.isAborted {
				commits = append(commits, vote.Commit)
			}
		}
		slices.SortStableFunc(commits, func(left, right kv.Commit) int { return cmp.Compare(left.Timestamp, right.Timestamp) })
		for batch := range t.state.packCommits(slices.Values(commits), common, scratch) {
			lost = append(lost, &wire.LostBatch{Batch: batch, OutcomeUnknown: kind.isUndecided, Uncertain: kind.isUncertain})
		}
	}
	return lost
}

// ListLostBatches returns the replica's unmerged lost batches, each with an origin. Those of other
// diverged replicas are left out unless includesReceived.
//
// The kept history may not have the fork that has removed a commit, and the incarnations above that
// fork are gone. Nothing proves that such a commit is not live there, so it is uncertain.
func (t *LogTail) ListLostBatches(includesReceived bool) (batches []*wire.LostBatch) {
	for _, lost := range t.lost {
		switch fork := kv.Timestamp(lost.ForkTimestamp); {
		case lost.Origin == nil:
			origin := &wire.History{Incarnations: t.state.DescribeHistory(0, fork).Incarnations, End: lost.ForkTimestamp}
			batches = append(batches, &wire.LostBatch{Batch: lost.Batch, Origin: origin, OutcomeUnknown: lost.OutcomeUnknown, Uncertain: true, Diverged: true})
		case includesReceived:
			batches = append(batches, lost)
		}
	}
	return batches
}
