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

// splitEntry is a transaction of which some shards have exported undecided prepares, and others the commit.
// The first do not know the commit timestamp, so the parts are merged under two IDs.
type splitEntry struct{ undecided, decided entryID }

// splitFinder finds the split entries among consecutive entries of the log. Its memory is bounded by the prepares that were in doubt.
type splitFinder struct {
	// undecided maps a request to the timestamp in the ID of its pending entry.
	undecided map[lostRequest]kv.Timestamp
	found     []splitEntry
}

type lostRequest struct {
	timeline    uint64
	transaction kv.TxnID
	fingerprint kv.Fingerprint
}

func (f *splitFinder) addEntry(entry *pb.LostTransaction) {
	id, _ := parseEntryID(entry.Id)
	request := lostRequest{entry.Timeline, id.transaction, id.fingerprint}
	isDecided := !entry.OutcomeUnknown && entry.CommitTimestamp == uint64(id.timestamp)
	switch timestamp, hasUndecided := f.undecided[request]; {
	case isDecided && hasUndecided:
		f.found = append(f.found, splitEntry{entryID{timestamp, id.transaction, id.fingerprint}, id})
		delete(f.undecided, request)
	case !isDecided && entry.State == pb.LostTransaction_PENDING && uint64(id.timestamp) == entry.ForkTimestamp+1:
		f.undecided[request] = id.timestamp
	}
}

// joinEntries returns the first error of joinEntry for splits.
func (log Log) joinEntries(ctx context.Context, splits []splitEntry) error {
	for batch := range slices.Chunk(splits, settleConcurrency) {
		results, tasks := make([]error, len(batch)), make([]func(context.Context), len(batch))
		for index, split := range batch {
			tasks[index] = func(ctx context.Context) { results[index] = log.joinEntry(ctx, split) }
		}
		log.getScheduler().RunAll(ctx, tasks)
		if err := cmp.Or(results...); err != nil {
			return err
		}
	}
	return nil
}

// joinEntry moves the undecided parts of split to the entry that proves their commit, in one transaction.
func (log Log) joinEntry(ctx context.Context, split splitEntry) error {
	undecided, _, err := log.readEntryRows(ctx, kv.PrefixRange(split.undecided.getPrefix()), 1)
	if err != nil {
		return err
	}
	decided, _, err := log.readEntryRows(ctx, kv.PrefixRange(split.decided.getPrefix()), 1)
	if err != nil || len(undecided) == 0 || slices.ContainsFunc(undecided, isMark) || len(decided) == 0 || isMark(decided[0]) {
		return err
	}
	// The conditions keep a concurrent dismissal or purge in force.
	commit := &pb.CommitRequest{Conditions: []*pb.Condition{
		{Kind: pb.Condition_ABSENT, Key: split.undecided.getMarkKey()}, {Kind: pb.Condition_PRESENT, Key: decided[0].Key},
	}}
	for _, row := range undecided {
		chunk, err := decodeChunk(row)
		if err != nil {
			return err
		}
		chunk.OutcomeUnknown, chunk.VoteTimestamp = false, 0
		key := append(split.decided.getPrefix(), row.Key[entryPrefixBytes:]...)
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: row.Key})
		if !slices.ContainsFunc(decided, func(existing *pb.Row) bool { return bytes.Equal(existing.Key, key) }) {
			commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: wire.Marshal(chunk)})
		}
	}
	return log.commitWithRetries(ctx, commit)
}
