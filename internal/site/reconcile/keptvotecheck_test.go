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

func TestKeptVoteIsListedIfPrimaryLacksItsWrite(t *testing.T) {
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
		"deleted row":              {[]kv.MutationKind{kv.Delete}, nil, 0},
		"row at the vote":          {[]kv.MutationKind{kv.Add}, map[string]uint64{"a": checkedVote}, 0},
		"deletion after the fork":  {[]kv.MutationKind{kv.Put}, map[string]uint64{tombstone: checkedFork + 1}, 0},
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
