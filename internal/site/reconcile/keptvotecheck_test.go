package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const checkedVote, checkedFork = 150, 155

func newSiteAfterPromotion(t *testing.T) *memorySite {
	s := newMemorySite(t)
	s.timelines = []*wire.Timeline{{Id: 1}, {Id: 4, ForkTimestamp: checkedFork, Tombstones: wire.Timeline_RECORDING}}
	return s
}

// mergeCheckedVote merges part as shard 0's kept vote, while the primary's other rows have versions. Each read returns one value.
func (s *memorySite) mergeCheckedVote(t *testing.T, part kv.Commit, versions map[string]uint64) {
	part.Participants = kv.ShardList(nil).Append(0).Append(1)
	batch := &wire.ChangeBatch{Timeline: 1, Commits: new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, part))}
	rows, err := convertBatches(0, []*wire.LostBatch{{ForkTimestamp: firstFork, OutcomeUnknown: true, Batch: batch}}, s.timelines, nil)
	require.NoError(t, err)
	checks := listKeptVoteChecks(rows)
	require.Len(t, checks, 1)
	for check, isFinished := checks[0], false; !isFinished; {
		require.False(t, check.addValues(nil, s.timelines))
		key := check.listKeys()[len(check.versions)]
		value := &pb.Value{Version: versions[string(key)]}
		for _, row := range s.scanRows(kv.PrefixRange(key)).Rows {
			value.Value = row.Value
		}
		isFinished = check.addValues([]*pb.Value{value}, s.timelines)
	}
	for _, row := range rows {
		s.setRow(string(row.Key), string(row.Value), s.version)
	}
}

func TestKeptVoteIsListedUnlessRowsRefuteItsLoss(t *testing.T) {
	tombstone := string(kv.AppendTombstoneKey(nil, []byte("a")))
	for name, test := range map[string]struct {
		// kinds has the mutations of the keys a and b.
		kinds      []kv.MutationKind
		versions   map[string]uint64
		entryCount uint64
	}{
		"older row":                {[]kv.MutationKind{kv.Put}, map[string]uint64{"a": checkedVote - 1}, 1},
		"missing row":              {[]kv.MutationKind{kv.Add}, nil, 1},
		"undeleted row":            {[]kv.MutationKind{kv.Delete}, map[string]uint64{"a": checkedVote - 1}, 1},
		"absent row":               {[]kv.MutationKind{kv.Delete}, nil, 1},
		"add at the vote":          {[]kv.MutationKind{kv.Add}, map[string]uint64{"a": checkedVote}, 1},
		"put at the vote":          {[]kv.MutationKind{kv.Put}, map[string]uint64{"a": checkedVote}, 0},
		"put after the fork":       {[]kv.MutationKind{kv.Put}, map[string]uint64{"a": checkedFork + 1}, 1},
		"only reads":               {nil, nil, 1},
		"deletion up to the fork":  {[]kv.MutationKind{kv.Delete}, map[string]uint64{"a": checkedFork + 1, tombstone: checkedFork}, 0},
		"deletion after the fork":  {[]kv.MutationKind{kv.Put}, map[string]uint64{tombstone: checkedFork + 1}, 1},
		"other put up to the fork": {[]kv.MutationKind{kv.Put, kv.Put}, map[string]uint64{"b": checkedFork}, 0},
		"other put after the fork": {[]kv.MutationKind{kv.Put, kv.Put}, map[string]uint64{"b": checkedFork + 1}, 1},
		"other add up to the fork": {[]kv.MutationKind{kv.Put, kv.Add}, map[string]uint64{"b": checkedFork}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s, part := newSiteAfterPromotion(t), newWrite(checkedVote, "add a 1")
			var operand []byte
			for mutation := range part.Mutations.All() {
				operand = mutation.Payload
			}
			part.Mutations = nil
			for index, kind := range test.kinds {
				payloads := map[kv.MutationKind][]byte{kv.Add: operand, kv.Put: make([]byte, maxChunkBytes)}
				part.Mutations = part.Mutations.Append(kv.Mutation{Kind: kind, Key: []byte{'a' + byte(index)}, Payload: payloads[kind]})
			}
			s.mergeCheckedVote(t, part, test.versions)
			summary, err := s.log.Summarize(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, test.entryCount, summary.PendingCount)
			s.requireCounterAndSweep(test.entryCount)
		})
	}
}

func TestListedKeptVoteHasUnknownOutcomeUntilAnotherPartProvesTheLoss(t *testing.T) {
	s, part := newSiteAfterPromotion(t), newWrite(checkedVote, "add a 1")
	s.mergeCheckedVote(t, part, nil)
	s.mergeCheckedVote(t, part, map[string]uint64{"a": checkedFork + 1})
	s.requirePendingCount(1, 1)
	require.True(t, s.getFirstEntry().OutcomeUnknown)
	s.requireApply("incomplete", true, s.getFirstEntry().Id)

	lost := newWrite(checkedFork+1, "add b 1")
	lost.ID, lost.Fingerprint, lost.Participants = part.ID, part.Fingerprint, kv.ShardList(nil).Append(0).Append(1)
	s.requireApply("", true, s.mergeBatch(1, &wire.LostBatch{ForkTimestamp: firstFork, OutcomeUnknown: true}, 1, lost))
	s.requireValue("a", "1")
	s.requireValue("b", "1")
}

// requireCounterAndSweep requires the scans of the log, with one row per page, to find pendingCount entries.
func (s *memorySite) requireCounterAndSweep(pendingCount uint64) {
	s.t.Helper()
	pass, sweep, isSwept := &countPass{}, &sweeper{}, true
	for keys := KeyRange(); ; {
		rows := s.scanRows(keys).Rows
		if len(rows) == 0 {
			break
		}
		keys.Start = kv.GetSuccessor(rows[0].Key)
		pass.addRows(rows[:1])
		isSwept = isSwept && sweep.skipSettledEntries(&pb.ScanResponse{Rows: rows[:1], NextKey: keys.Start})
	}
	require.Equal(s.t, pendingCount, pass.count)
	require.Equal(s.t, pendingCount == 0, isSwept && sweep.skipSettledEntries(&pb.ScanResponse{}))
}

func TestRefutationCoversOtherPartsAndRepeatedMerges(t *testing.T) {
	s, part := newSiteAfterPromotion(t), newWrite(checkedVote, "put a 1")
	other := part
	other.Participants = kv.ShardList(nil).Append(0).Append(1)
	s.mergeBatch(1, &wire.LostBatch{ForkTimestamp: firstFork, OutcomeUnknown: true, Uncertain: true}, 1, other)
	for _, step := range []struct{ version, entryCount uint64 }{{checkedFork + 1, 1}, {checkedFork, 0}, {checkedFork + 1, 0}} {
		s.mergeCheckedVote(t, part, map[string]uint64{"a": step.version})
		s.requirePendingCount(int(step.entryCount), int(step.entryCount))
		s.requireCounterAndSweep(step.entryCount)
	}
}
