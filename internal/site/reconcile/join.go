package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// splitEntry is a transaction of which some shards have exported undecided prepares. They do not know the
// commit timestamp, so the parts are merged under several IDs. source has such parts, and precedes target.
type splitEntry struct {
	source, target entryID
	// isDecided means that target proves the commit.
	isDecided bool
	// isSettled means that the request has a mark, which covers both entries.
	isSettled bool
}

// splitFinder finds the split entries among consecutive entries of the log. Its memory is bounded by the undecided entries.
type splitFinder struct {
	// undecided maps a request to the IDs of its entries that no decided one has followed, in ascending order.
	undecided map[entryID][]entryID
	decided   []splitEntry
	// requestStates has the marks of request IDs, and unmarked the pending entries that they cover.
	requestStates map[entryID]pb.LostTransaction_State
	unmarked      []entryID
}

func newSplitFinder() *splitFinder {
	return &splitFinder{undecided: map[entryID][]entryID{}, requestStates: map[entryID]pb.LostTransaction_State{}}
}

func (f *splitFinder) addEntry(entry *pb.LostTransaction) {
	id, _ := parseEntryID(entry.Id)
	// The copies of one request can name different timelines.
	request := id.getRequestID()
	isPending, isSettled := entry.State == pb.LostTransaction_PENDING, f.isSettled(id)
	if isPending && isSettled {
		f.unmarked = append(f.unmarked, id)
	}
	switch {
	case entry.Purged && id == request:
		f.requestStates[id] = entry.State
	case entry.Purged && isSettled:
		// It may have been undecided, and the request's mark covers the other entries.
	case isDecided(id, entry):
		for _, source := range f.undecided[request] {
			f.decided = append(f.decided, splitEntry{source, id, true, isSettled})
		}
		delete(f.undecided, request)
	case isPending || isSettled:
		// Even an entry without missing shards can be a copy of a later, decided one.
		f.undecided[request] = append(f.undecided[request], id)
	}
}

func (f *splitFinder) isSettled(id entryID) bool {
	_, isSettled := f.requestStates[id.getRequestID()]
	return isSettled
}

// listSplits returns the splits in the order of their sources. Without a decided entry, the target has the highest vote.
func (f *splitFinder) listSplits() []splitEntry {
	splits := slices.Clone(f.decided)
	for _, ids := range f.undecided {
		for _, source := range ids[:len(ids)-1] {
			splits = append(splits, splitEntry{source: source, target: ids[len(ids)-1], isSettled: f.isSettled(source)})
		}
	}
	slices.SortFunc(splits, func(left, right splitEntry) int {
		return bytes.Compare(left.source.getPrefix(), right.source.getPrefix())
	})
	return splits
}

func isPendingAndUndecided(entry *pb.LostTransaction) bool {
	id, _ := parseEntryID(entry.Id) // The log has formatted it.
	return entry.State == pb.LostTransaction_PENDING && !isDecided(id, entry)
}

// getRepairLog returns the Log whose commits use log.CallForRepair.
func (log Log) getRepairLog() Log {
	if call, callForRepair := log.Call, log.CallForRepair; callForRepair != nil {
		log.Call = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
			if request.Commit != nil {
				return callForRepair(ctx, request)
			}
			return call(ctx, request)
		}
	}
	return log
}

// ignoreFailedCondition returns nil if err means that a concurrent request has made the same repair, or has settled the entry.
func ignoreFailedCondition(err error) error {
	if getFailure(err).GetCode() == pb.Error_CONDITION_FAILED {
		return nil
	}
	return err
}

// repairSplits marks the entries that finder has found unmarked, and then joins splits.
func (log Log) repairSplits(ctx context.Context, finder *splitFinder, splits []splitEntry) error {
	err := repairAll(ctx, log, finder.unmarked, func(ctx context.Context, id entryID) error {
		return ignoreFailedCondition(log.copyMark(ctx, id.getRequestID(), id, encodeMark(finder.requestStates[id.getRequestID()], false)))
	})
	if err != nil {
		return err
	}
	return repairAll(ctx, log, splits, func(ctx context.Context, split splitEntry) error {
		return ignoreFailedCondition(log.joinEntry(ctx, split))
	})
}

// repairAll calls repair concurrently for items, and returns the first error.
func repairAll[Item any](ctx context.Context, log Log, items []Item, repair func(context.Context, Item) error) error {
	for batch := range slices.Chunk(items, settleConcurrency) {
		results, tasks := make([]error, len(batch)), make([]func(context.Context), len(batch))
		for index, item := range batch {
			tasks[index] = func(ctx context.Context) { results[index] = repair(ctx, item) }
		}
		log.getScheduler().RunAll(ctx, tasks)
		if err := cmp.Or(results...); err != nil {
			return err
		}
	}
	return nil
}

// joinEntry moves the parts of split.source to split.target, in one transaction. If the target is purged, it purges them too.
func (log Log) joinEntry(ctx context.Context, split splitEntry) error {
	source, _, err := log.readEntryRows(ctx, kv.PrefixRange(split.source.getPrefix()), 1)
	if err != nil {
		return err
	}
	if split.isSettled {
		source = slices.DeleteFunc(source, isMark)
	}
	target, _, err := log.readEntryRows(ctx, kv.PrefixRange(split.target.getPrefix()), 1)
	if err != nil || len(source) == 0 || slices.ContainsFunc(source, isMark) || len(target) == 0 {
		return err
	}
	// The conditions keep a concurrent dismissal or purge in force.
	commit := &pb.CommitRequest{Conditions: []*pb.Condition{
		{Kind: pb.Condition_PRESENT, Key: source[0].Key}, {Kind: pb.Condition_PRESENT, Key: target[0].Key},
	}}
	if !split.isSettled {
		commit.Conditions = append(commit.Conditions, &pb.Condition{Kind: pb.Condition_ABSENT, Key: split.source.getMarkKey()})
	}
	for _, row := range source {
		chunk, err := decodeChunk(row)
		if err != nil {
			return err
		}
		if split.isDecided {
			unmarkKeptVote(chunk)
		}
		if split.isDecided && !mayBeLive(chunk) {
			chunk.OutcomeUnknown, chunk.VoteTimestamp = false, 0
		}
		key := append(split.target.getPrefix(), row.Key[entryPrefixBytes:]...)
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: row.Key})
		if !isMark(target[0]) && !slices.ContainsFunc(target, func(existing *pb.Row) bool { return bytes.Equal(existing.Key, key) }) {
			commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: wire.Marshal(chunk)})
		}
	}
	return log.commitWithRetries(ctx, commit)
}
