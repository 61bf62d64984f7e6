package reconcile

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A request can commit in two histories: a gateway is paused, a majority is reverted unnoticed, and the gateway then repeats
// its prepare. If both commits are lost, they are merged under different timestamps, and each entry could be applied.

// epochsPerBucket groups the transaction IDs, whose entries are close to each other in the log.
const epochsPerBucket = 64

func (id entryID) getEpochBucket() kv.Epoch { return id.transaction.Epoch() / epochsPerBucket }

// joinRepeatedCommits leaves no pending entry in keys beside another one that proves a commit of the same request.
func (log Log) joinRepeatedCommits(ctx context.Context, keys kv.Range) error {
	// These take 32 MiB.
	const maxCachedIDCount = 1 << 20
	groups, err := log.findRepeatedRequests(ctx, keys, maxCachedIDCount)
	if err != nil {
		return err
	}
	return repairAll(ctx, log, groups, log.joinRequestEntries)
}

// findRepeatedRequests returns the entry IDs of each request that has several in keys.
// The first pass finds where each bucket ends, so that the second remembers only the requests of the open buckets.
// That pass scans the log again from maxCachedIDCount entries on.
func (log Log) findRepeatedRequests(ctx context.Context, keys kv.Range, maxCachedIDCount int) (groups [][]entryID, err error) {
	lastIDs := map[kv.Epoch]entryID{}
	var cached []entryID
	err = log.scanEntryIDs(ctx, keys, func(id entryID) {
		if lastIDs[id.getEpochBucket()] = id; len(cached) < maxCachedIDCount {
			cached = append(cached, id)
		}
	})
	if err != nil {
		return nil, err
	}
	firstTimestamps, groupIndexes := map[kv.Epoch]map[entryID]kv.Timestamp{}, map[entryID]int{}
	addID := func(id entryID) {
		bucket, request := id.getEpochBucket(), id.getRequestID()
		if firstTimestamps[bucket] == nil {
			firstTimestamps[bucket] = map[entryID]kv.Timestamp{}
		}
		if index, isRepeated := groupIndexes[request]; isRepeated {
			groups[index] = append(groups[index], id)
		} else if timestamp, isSeen := firstTimestamps[bucket][request]; isSeen {
			groupIndexes[request], groups = len(groups), append(groups, []entryID{{timestamp, id.transaction, id.fingerprint}, id})
		} else {
			firstTimestamps[bucket][request] = id.timestamp
		}
		if id == lastIDs[bucket] {
			delete(firstTimestamps, bucket)
		}
	}
	if len(cached) == maxCachedIDCount {
		err = log.scanEntryIDs(ctx, keys, addID)
		return groups, err
	}
	for _, id := range cached {
		addID(id)
	}
	return groups, nil
}

// scanEntryIDs omits the marks of requests, and the entries of releases without fingerprints, whose IDs identify no request.
func (log Log) scanEntryIDs(ctx context.Context, keys kv.Range, visit func(entryID)) error {
	var previous entryID
	for len(keys.Start) > 0 {
		response, err := log.callOnTimeline(ctx, &pb.Request{Scan: &pb.ScanRequest{
			Range: &pb.KeyRange{Start: keys.Start, End: keys.End}, Limit: MaxPageSize,
		}})
		if err != nil {
			return err
		}
		for _, row := range response.Scan.Rows {
			id, err := decodeKey(row.Key)
			if err != nil {
				return err
			}
			if id != previous && id != id.getRequestID() && id.fingerprint != 0 {
				visit(id)
			}
			previous = id
		}
		keys.Start = response.Scan.NextKey
	}
	return nil
}

// requestEntry is one of the entries of a request.
type requestEntry struct {
	*pb.LostTransaction
	id entryID
	// mergeVersion is the version of its oldest row, or zero if it is settled.
	mergeVersion uint64
}

func (log Log) readRequestEntries(ctx context.Context, ids []entryID) (entries []requestEntry, _ error) {
	for _, id := range ids {
		rows, _, err := log.readEntryRows(ctx, kv.PrefixRange(id.getPrefix()), 1)
		if err != nil {
			return nil, err
		}
		if len(rows) == 0 {
			continue
		}
		entry := requestEntry{id: id}
		if entry.LostTransaction, err = decodeEntry(rows); err != nil {
			return nil, err
		}
		if entry.State == pb.LostTransaction_PENDING {
			entry.mergeVersion = slices.MinFunc(rows, func(left, right *pb.Row) int { return cmp.Compare(left.Version, right.Version) }).Version
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// joinRequestEntries keeps the settled entry among ids, or else the one that was merged first.
// A concurrent apply may know only that one, so its mark must stay the mark of the request.
func (log Log) joinRequestEntries(ctx context.Context, ids []entryID) error {
	entries, err := log.readRequestEntries(ctx, ids)
	decided := slices.DeleteFunc(slices.Clone(entries), func(entry requestEntry) bool { return !isDecided(entry.id, entry.LostTransaction) })
	if err != nil || len(decided) == 0 {
		return err
	}
	target := slices.MinFunc(decided, func(left, right requestEntry) int { return cmp.Compare(left.mergeVersion, right.mergeVersion) })
	for _, source := range entries {
		isPrepareOfTarget := source.id.timestamp < target.id.timestamp && !isDecided(source.id, source.LostTransaction)
		switch {
		case source.id == target.id || source.State != pb.LostTransaction_PENDING || isPrepareOfTarget:
		case target.Purged:
			// A join would undo the purge.
			err = log.copyMark(ctx, target.id, source.id, encodeMark(target.State, target.OnlyFromStandby))
		default:
			err = log.joinEntry(ctx, splitEntry{source: source.id, target: target.id, isDecided: true})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
