package reconcile

import (
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// mergeScript is mergeWrite for statements that are separated by "; ".
func (s *memorySite) mergeScript(timestamp kv.Timestamp, dependency kv.Dependency, script string) string {
	s.t.Helper()
	var commit kv.Commit
	for statement := range strings.SplitSeq(script, "; ") {
		earlier := commit.Mutations
		commit = newWrite(timestamp, statement)
		commit.Mutations = append(earlier, commit.Mutations...)
	}
	commit.Participants = kv.ShardList(nil).WithDependency(nil, dependency)
	if timestamp > secondFork {
		return s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: secondFork}, 2, commit)
	}
	return s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 1, commit)
}

func (s *memorySite) writeAsClient(kind pb.Mutation_Kind, key string) {
	require.NoError(s.t, s.commit(&pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: kind, Key: []byte(key), Value: []byte("7")}}}))
}

// requireResults applies request after a dry run, which must write nothing and predict the result.
// expected has one element per ID: a part of its refusal, or "".
func (s *memorySite) requireResults(request *pb.SettleLostTransactionsRequest, expected ...string) {
	s.t.Helper()
	for _, isDryRun := range []bool{true, false} {
		before := maps.Clone(s.rows)
		request.State, request.DryRun = pb.LostTransaction_APPLIED, isDryRun
		response, err := s.log.Settle(s.t.Context(), request)
		require.NoError(s.t, err)
		require.Len(s.t, response.Errors, len(expected))
		for index, refusal := range response.Errors {
			require.Equal(s.t, expected[index] == "", refusal == "", "entry %d, dry run %t: %q", index, isDryRun, refusal)
			require.Contains(s.t, refusal, expected[index])
		}
		require.True(s.t, !isDryRun || maps.Equal(before, s.rows), "the dry run has written")
	}
}

func newUnaffectedRequest(ids ...string) *pb.SettleLostTransactionsRequest {
	return &pb.SettleLostTransactionsRequest{Ids: ids, OnlyUnaffected: true, IncludeInserts: true}
}

func (s *memorySite) dismissEntry(id string) {
	s.t.Helper()
	response, err := s.log.Settle(s.t.Context(), &pb.SettleLostTransactionsRequest{Ids: []string{id}, State: pb.LostTransaction_DISMISSED})
	require.NoError(s.t, err)
	require.Equal(s.t, []string{""}, response.Errors)
}

func (s *memorySite) purgeAllPages() {
	for request := (&pb.PurgeLostTransactionsRequest{}); ; {
		response, err := s.log.Purge(s.t.Context(), request)
		require.NoError(s.t, err)
		if request.After = response.Next; request.After == "" {
			return
		}
	}
}

func TestRepeatedEntryNeedsItsID(t *testing.T) {
	for name, test := range map[string]struct {
		dependency kv.Dependency
		script     string
		repeat     pb.Mutation_Kind
	}{
		"conditional debit":             {kv.ConditionalOnWrittenKeys, "add own 1; add shared -5", pb.Mutation_PUT},
		"repeat with another invoice":   {kv.Unconditional, "put own 1; add shared -5", pb.Mutation_PUT},
		"repeat that deletes the order": {kv.ConditionalOnWrittenKeys, "put own 1; delete shared", pb.Mutation_DELETE},
	} {
		t.Run(name, func(t *testing.T) {
			s := newMemorySite(t)
			id := s.mergeScript(110, test.dependency, test.script)
			successor, unrelated := s.mergeScript(120, kv.Unconditional, "add own 2"), s.mergeScript(130, test.dependency, "add other 4")
			s.writeAsClient(test.repeat, "shared")
			s.requireResults(newUnaffectedRequest(id, successor, unrelated), "may have repeated", "the earlier entry "+id, "")
			s.requireResults(&pb.SettleLostTransactionsRequest{Ids: []string{id}, OverwriteUnconditional: true}, "may have repeated")
			s.requireValue("own", "")
			s.requireValue("other", "4")
			s.requireResults(&pb.SettleLostTransactionsRequest{Ids: []string{id}}, "")
			s.requireResults(newUnaffectedRequest(successor), "")
			s.requireValue("own", "3")
		})
	}
}

func TestRepeatDuringApplyIsNoticed(t *testing.T) {
	s := newMemorySite(t)
	request := newUnaffectedRequest(s.mergeScript(110, kv.Unconditional, "add balance -5"))
	s.setRow("balance", "12", 50)
	request.State, s.beforeCommit = pb.LostTransaction_APPLIED, func() { s.writeAsClient(pb.Mutation_PUT, "balance") }
	response, err := s.log.Settle(t.Context(), request)
	require.NoError(t, err)
	require.Contains(t, response.Errors[0], "may have repeated")
	s.requireValue("balance", "7")
}

func TestEntryWithUnknownReadsNeedsItsID(t *testing.T) {
	s := newMemorySite(t)
	ids := []string{s.mergeScript(110, kv.Conditional, "put a 1"), s.mergeScript(120, kv.DependencyUnknown, "put b 1")}
	s.requireResults(newUnaffectedRequest(ids...), "keys that it does not write", "keys that it does not write")
	s.requireResults(&pb.SettleLostTransactionsRequest{Ids: ids}, "", "")
}

func TestConditionalEntryFollowsOnlyAppliedEntries(t *testing.T) {
	for name, test := range map[string]struct {
		settle   func(s *memorySite, credit string)
		expected string
	}{
		"applied":            {func(s *memorySite, id string) { s.requireApply("", false, id) }, ""},
		"applied and purged": {func(s *memorySite, id string) { s.requireApply("", false, id); s.purgeAllPages() }, ""},
		"pending":            {func(*memorySite, string) {}, "is pending"},
		"dismissed":          {(*memorySite).dismissEntry, "the dismissed entry"},
		"purged":             {func(s *memorySite, id string) { s.dismissEntry(id); s.purgeAllPages() }, "is purged"},
		"beside unmerged batches": {
			func(s *memorySite, id string) { s.requireApply("", false, id); s.log.UnmergedReason = "1 batch" }, "may be missing",
		},
		"overtaken": {
			func(s *memorySite, id string) { s.requireApply("", false, id, s.mergeWrite(130, "add balance -5")) }, "a later entry",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newMemorySite(t)
			credit, debit := s.mergeScript(110, kv.Unconditional, "add balance 5"), s.mergeScript(120, kv.ConditionalOnWrittenKeys, "add balance -5")
			test.settle(s, credit)
			s.requireResults(newUnaffectedRequest(debit), test.expected)
		})
	}
}

func TestDismissalBlocksOnlyEntriesThatMayHaveReadIt(t *testing.T) {
	s := newMemorySite(t)
	earlier, dismissed := s.mergeScript(110, kv.ConditionalOnWrittenKeys, "add a 1"), s.mergeScript(120, kv.Unconditional, "add a 2; add b 2")
	s.dismissEntry(dismissed)
	id, err := parseEntryID(dismissed)
	require.NoError(t, err)
	s.rows[string(id.getMarkKey())].Version = secondFork
	unconditional, afterDismissal := s.mergeScript(130, kv.Unconditional, "add a 4"), s.mergeScript(210, kv.ConditionalOnWrittenKeys, "add b 8")
	s.requireResults(newUnaffectedRequest(earlier, unconditional, afterDismissal), "", "", "")
}

func TestLostRepeatOfLostTransactionNeedsItsID(t *testing.T) {
	for _, test := range []struct{ original, repeat, expected string }{
		{"add k -5", "add k -5", "another failover"},
		{"put k -5; put invoice/1 due", "put k -5; put invoice/2 due", "another failover"},
		{"put k 1", "put k -5", ""},
	} {
		for _, isOneRequest := range []bool{true, false} {
			s := newMemorySite(t)
			original, repeat := s.mergeScript(110, kv.Unconditional, test.original), s.mergeScript(210, kv.Unconditional, test.repeat)
			if isOneRequest {
				s.requireResults(newUnaffectedRequest(original, repeat), "", test.expected)
			} else {
				s.requireResults(newUnaffectedRequest(original), "")
				s.requireResults(newUnaffectedRequest(repeat), test.expected)
			}
			s.requireValue("k", "-5")
		}
	}
}

func TestDryRunEvaluatesAddsInCommitOrder(t *testing.T) {
	values, minimum := PreviewedRows{}, int64(0)
	debit := &pb.LostTransaction{Mutations: []*pb.Mutation{{Kind: pb.Mutation_ADD, Key: []byte("k"), Amount: -5, Minimum: &minimum}}}
	applyEntry := func(entry *pb.LostTransaction) error {
		states := []keyState{{addend: parseAddend([]byte("7"), true)}}
		values.updateStates(entry, states)
		return values.applyEntry(entry, states)
	}
	require.NoError(t, applyEntry(debit))
	require.ErrorContains(t, applyEntry(debit), "bounds")
	require.NoError(t, applyEntry(&pb.LostTransaction{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte("k")}}}))
	require.ErrorContains(t, applyEntry(debit), "not an integer")
}

func TestFindSearchesAllPagesAndPurgedEntries(t *testing.T) {
	s := newMemorySite(t)
	var ids []string
	for timestamp := kv.Timestamp(101); timestamp < 190; timestamp++ {
		ids = append(ids, s.mergeWrite(timestamp, "put k 1"))
	}
	s.dismissEntry(ids[0])
	s.purgeAllPages()
	s.log.MayLackDismissals = true
	request := &pb.FindLostTransactionsRequest{}
	for _, timestamp := range []kv.Timestamp{189, 101, 5} {
		request.TransactionIds = append(request.TransactionIds, newWrite(timestamp, "put k 1").ID.Append(nil))
	}
	var found []*pb.LostTransaction
	for hasMore := true; hasMore; hasMore = request.After != "" {
		response, err := s.log.Find(t.Context(), request)
		require.NoError(t, err)
		require.Contains(t, response.IncompleteReason, "has not rejoined")
		found, request.After = append(found, response.Transactions...), response.Next
	}
	require.Len(t, found, 2)
	require.Equal(t, []any{ids[0], true, ids[len(ids)-1], false}, []any{found[0].Id, found[0].Purged, found[1].Id, found[1].Purged})

	for _, invalidIDs := range [][][]byte{nil, {{1}}, make([][]byte, MaxPageSize+1)} {
		_, err := s.log.Find(t.Context(), &pb.FindLostTransactionsRequest{TransactionIds: invalidIDs})
		require.ErrorAs(t, err, &InvalidRequestError{})
	}
}
