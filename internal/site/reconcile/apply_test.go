package reconcile

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestEntryMergedAfterItsSuccessorWasAppliedIsRefused(t *testing.T) {
	const refusal = "a later entry"
	for _, test := range []struct{ earlier, later, expectedRefusal, expectedValue string }{
		{"put k 1", "put k 2", refusal, "2"},
		{"put k 1", "add k 2", refusal, "2"},
		{"add k 1", "put k 2", refusal, "2"},
		{"put k 1", "delete k", refusal, ""},
		{"delete k", "put k 2", refusal, "2"},
		{"add k 1", "add k 2", "", "3"},
	} {
		for _, overwrite := range []bool{false, true} {
			s := newMemorySite(t)
			s.requireApply("", false, s.mergeWrite(120, test.later))
			s.requireApply(test.expectedRefusal, overwrite, s.mergeWrite(110, test.earlier))
			s.requireValue("k", test.expectedValue)
		}
	}
}

func TestApplyThatRacesWithItsSuccessorIsRefused(t *testing.T) {
	s := newMemorySite(t)
	s.setRow("k", "client", 500)
	s.requireApply("", true, s.mergeWrite(120, "put k later"))
	rowsAfterSuccessor := s.rows

	s = newMemorySite(t)
	s.setRow("k", "client", 500)
	s.beforeCommit = func() { s.rows, s.version = rowsAfterSuccessor, 2000 }
	s.requireApply("a later entry", true, s.mergeWrite(110, "put k earlier"))
	s.requireValue("k", "later")
}

func TestEntryOfUndecidedPreparesIsAppliedAtItsHighestVote(t *testing.T) {
	for _, hasVotes := range []bool{true, false} {
		s := newMemorySite(t)
		var undecided string
		for shard, part := range []kv.Commit{newWrite(150, "put k last"), newWrite(160, "put other last")} {
			part.ID, part.Participants = kv.TxnID{High: 7}, kv.ShardList(nil).Append(0).Append(1)
			undecided = s.mergeBatch(uint32(shard), &wire.LostBatch{ForkTimestamp: firstFork, OutcomeUnknown: true}, 1, part)
		}
		if timestamp := s.getFirstEntry().CommitTimestamp; timestamp != 160 {
			t.Errorf("commit_timestamp is %d, expected 160", timestamp)
		}
		if !hasVotes {
			s.removeVotes()
		}
		var earlier []string
		for timestamp := range kv.Timestamp(8) {
			earlier = append(earlier, s.mergeWrite(110+timestamp, "put k earlier"))
		}
		s.requireApply("the earlier entry "+earlier[0], false, undecided)
		s.requireApply("", false, earlier[0])
		s.requireApply("", false, append(earlier[1:], undecided)...)
		s.requireValue("k", "last")
	}
}

// removeVotes gives every chunk the form that the releases before deployment version 3 wrote.
func (s *memorySite) removeVotes() {
	for key, row := range s.rows {
		chunk, err := decodeChunk(&pb.Row{Key: []byte(key), Value: row.Value})
		if err != nil {
			s.t.Fatal(err)
		}
		chunk.VoteTimestamp = 0
		row.Value = wire.Marshal(chunk)
	}
}

func TestOnlyWritesOfClientsConflictAcrossForks(t *testing.T) {
	for _, test := range []struct {
		clientVersion                 uint64
		first                         string
		firstRefusal, expectedRefusal string
	}{
		{firstFork, "put k 1", "", ""},
		{firstFork, "add k 1", "", ""},
		{firstFork, "delete k", "", ""},
		{firstFork + 1, "put k 1", "has changed", ""},
		{firstFork + 1, "add k 1", "", ""},
		{secondFork + 1, "put k 1", "has changed", "has changed"},
		{secondFork + 1, "add k 1", "", "has changed"},
	} {
		s := newMemorySite(t)
		s.setRow("k", "0", test.clientVersion)
		first, second := s.mergeWrite(110, test.first), s.mergeWrite(210, "put k 2")
		if s.requireApply(test.firstRefusal, false, first); test.firstRefusal != "" {
			s.requireApply("", true, first)
		}
		s.requireApply(test.expectedRefusal, false, second)
	}
}

func TestAddDoesNotHideRacingWriteOfSameValue(t *testing.T) {
	s := newMemorySite(t)
	s.setRow("k", "5", firstFork)
	s.beforeCommit = func() { s.setRow("k", "5", s.version) }
	s.requireApply("", false, s.mergeWrite(110, "add k 1"))
	s.requireApply("has changed", false, s.mergeWrite(120, "put k 0"))
	s.requireValue("k", "6")
}

func TestReceiptsOfDeploymentVersion2AreRead(t *testing.T) {
	hash := xxhash.Sum64String("k")
	receiptKey := string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("\xff\xffdeleted/"), hash), hash+firstFork+1))
	s := newMemorySite(t)
	s.setRow("k", "5", 500)
	s.setRow(receiptKey, "5", 500)
	s.requireApply("", false, s.mergeWrite(110, "put k 6"), s.mergeWrite(120, "add k 1"))
	if value := string(s.rows["k"].Value); value != "7" {
		t.Errorf("the value is %q, expected 7", value)
	}
}

func TestUnknownOutcomeIsNotReportedAsRefusal(t *testing.T) {
	s := newMemorySite(t)
	s.commitError = newFailure(pb.Error_OUTCOME_UNKNOWN, nil)
	response, err := s.log.Settle(t.Context(), &pb.SettleLostTransactionsRequest{Ids: []string{s.mergeWrite(110, "put k 1")}, State: pb.LostTransaction_APPLIED})
	if err == nil || !strings.Contains(err.Error(), "may have been applied") {
		t.Fatalf("got {%v} and error %v for an apply that has committed, expected an unknown outcome", response, err)
	}
}

func TestEntryTakesLowestForkOfItsParts(t *testing.T) {
	s := newMemorySite(t)
	s.setRow("k", "client", firstFork+1)
	var id string
	for shard, fork := range []uint64{firstFork, secondFork} {
		part := newWrite(210, []string{"put k lost", "put other lost"}[shard])
		part.Participants = kv.ShardList(nil).Append(0).Append(1)
		id = s.mergeBatch(uint32(shard), &wire.LostBatch{ForkTimestamp: fork, Diverged: true}, 1, part)
	}
	s.requireApply(`key "k" has changed`, false, id)
}

func TestEntryNamesTimelineThatAcknowledgedIt(t *testing.T) {
	const abandonedTimeline = 9
	firstOfAbandonedTimeline := kv.Epoch(1 << 34).Timestamp()
	for timestamp, expected := range map[kv.Timestamp]uint64{firstFork + 1: 1, firstOfAbandonedTimeline: abandonedTimeline} {
		s := newMemorySite(t)
		s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, abandonedTimeline, newWrite(timestamp, "put k 1"))
		if timeline := s.getFirstEntry().Timeline; timeline != expected {
			t.Errorf("the entry of the commit at %v names timeline %d, expected %d", timestamp, timeline, expected)
		}
	}
}

func TestRestoredEntryPrecedesEntriesWithLowerTimestamps(t *testing.T) {
	s := newMemorySite(t)
	s.setRow("k", "restored", 50)
	local := s.mergeWrite(110, "put k second")
	restored := s.mergeBatch(0, &wire.LostBatch{}, 9, newWrite(5000, "put k first"))
	s.requireApply("the earlier entry "+restored, true, local)
	s.requireApply("", true, local, restored)
	s.requireValue("k", "second")
}

func TestAddsOfJobAreAppliedOnlyWithOverwrite(t *testing.T) {
	s := newMemorySite(t)
	// The job has been run again.
	s.setRow("k", "500", 500)
	var id string
	for shard, part := range []kv.Commit{newWrite(110, "add k 500"), newWrite(110, "put cursor 1")} {
		if part.Participants = kv.ShardList(nil).Append(0).Append(1); shard == 1 {
			part.Mutations = kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Put, Key: []byte(kv.JobKeyPrefix + "cursor")})
		}
		id = s.mergeBatch(uint32(shard), &wire.LostBatch{ForkTimestamp: firstFork}, 1, part)
	}
	s.requireApply("a step of a job", false, id)
	s.requireValue("k", "500")
	s.requireApply("", true, id)
}
