package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	defaultPageSize = 1000
	// MaxPageSize bounds the entries of one list or settle request.
	MaxPageSize = 10_000
	// UnjoinedReason starts the incomplete_reason of a summary whose read repair has failed.
	UnjoinedReason = "some entries may be parts of one transaction, and cannot be joined now"
)

// Log reads and settles the reconciliation log. It is safe for concurrent use.
type Log struct {
	// Call serves one request on the primary, with access to system keys. A
	// response with an error comes back as a gRPC status error.
	Call func(context.Context, *pb.Request) (*pb.Response, error)
	// CallForRepair, unless it is nil, replaces Call in read repairs. Like a merge, it commits while the site refuses clients' writes.
	CallForRepair func(context.Context, *pb.Request) (*pb.Response, error)
	// GetTimelines returns the site's history.
	GetTimelines func(context.Context) ([]*wire.Timeline, error)
	ShardCount   int
	// Timeline is the client timeline that the next two fields describe. Unless it is zero, every call fails on another one.
	Timeline uint64
	// MayLackDismissals means that the other site may hold dismissals that the latest failover has lost.
	MayLackDismissals bool
	// UnmergedReason says why the log may lack lost commits that this site or its standby holds, or is empty.
	UnmergedReason string
	// RetryTimeout is how long a commit is repeated or resolved while the site is unavailable.
	RetryTimeout time.Duration
	// Scheduler, unless it is nil, replaces goroutines and the real clock.
	Scheduler Scheduler

	// priority, unless it is nil, gives all commits the age of the first one, so that a retry eventually wins its lock conflicts.
	priority *uint64
	// lostRanges is set by withLostRangeDeletes.
	lostRanges lostRangeDeletes
}

// getIncompleteReason returns why entries may still be added to the log, or "".
func (log Log) getIncompleteReason() string {
	if log.UnmergedReason == "" && log.MayLackDismissals {
		return "the old primary has not rejoined, so its lost commits are not in the log yet"
	}
	return log.UnmergedReason
}

// InvalidRequestError reports a request that is malformed or too large.
type InvalidRequestError struct{ error }

// List returns one page of entries.
func (log Log) List(ctx context.Context, request *pb.ListLostTransactionsRequest) (*pb.ListLostTransactionsResponse, error) {
	if request.Limit > MaxPageSize {
		return nil, InvalidRequestError{fmt.Errorf("limit is %d, and must be at most %d", request.Limit, MaxPageSize)}
	}
	keys, err := getRangeAfter(request.After)
	if err != nil {
		return nil, err
	}
	limit := int(cmp.Or(request.Limit, defaultPageSize))
	entries, hasMore, err := log.readEntries(ctx, keys, limit)
	// A join moves an undecided entry to a later ID, so no earlier page has listed a part of it.
	if err == nil && !log.MayLackDismissals && slices.ContainsFunc(entries, isPendingAndUndecided) {
		if _, err = log.Summarize(ctx); err == nil {
			entries, hasMore, err = log.readEntries(ctx, keys, limit)
		}
	}
	if err != nil {
		return nil, err
	}
	response := &pb.ListLostTransactionsResponse{}
	if hasMore {
		response.Next = entries[len(entries)-1].Id
	}
	response.Transactions = slices.DeleteFunc(entries, func(entry *pb.LostTransaction) bool {
		return entry.Purged && (!request.IncludePurged || isRequestMark(entry)) || request.PendingOnly && entry.State != pb.LostTransaction_PENDING
	})
	if request.OmitValues {
		for _, entry := range response.Transactions {
			for _, mutation := range entry.Mutations {
				mutation.Value = nil
			}
		}
	}
	if !request.OmitChangedKeys {
		err = log.findChangedKeys(ctx, response.Transactions)
	}
	return response, err
}

// getRangeAfter returns the keys of the entries after the one with the given ID, or of all if id is empty.
func getRangeAfter(id string) (kv.Range, error) {
	keys := KeyRange()
	if id != "" {
		after, err := parseEntryID(id)
		if err != nil {
			return keys, InvalidRequestError{err}
		}
		keys.Start = kv.PrefixRange(after.getPrefix()).End
	}
	return keys, nil
}

// Summarize counts all entries. As a read repair, it joins those that are parts of one transaction, and deletes the rows that repeat one.
func (log Log) Summarize(ctx context.Context) (*pb.LostTransactionSummary, error) {
	repairs := log.getRepairLog()
	repairErr := ignoreFailedCondition(repairs.joinRepeatedCommits(ctx, KeyRange()))
	finder, rowFinder := newSplitFinder(), &redundantRowFinder{}
	summary, err := log.countEntries(ctx, func(entry *pb.LostTransaction) {
		finder.addEntry(entry)
		rowFinder.addEntry(entry)
	})
	rowFinder.finishTimestamp()
	var splits []splitEntry
	var redundantRows []entryID
	// A dismissal that is merged after a join would name an ID that no longer exists.
	if !log.MayLackDismissals {
		splits, redundantRows = finder.listSplits(), rowFinder.redundant
	}
	if err == nil && len(splits)+len(finder.unmarked)+len(redundantRows) > 0 {
		repairErr = cmp.Or(repairs.repairSplits(ctx, finder, splits), repairAll(ctx, repairs, redundantRows, repairs.deleteRowEntry), repairErr)
		summary, err = log.countEntries(ctx, func(*pb.LostTransaction) {})
	}
	// The log stays readable on a primary that cannot write, and the next call repeats the repairs.
	if err == nil && repairErr != nil {
		summary.IncompleteReason = cmp.Or(summary.IncompleteReason, UnjoinedReason+": "+status.Convert(repairErr).Message())
	}
	return summary, err
}

// countEntries also passes each entry to visit, even a purged one or a kept vote.
func (log Log) countEntries(ctx context.Context, visit func(*pb.LostTransaction)) (*pb.LostTransactionSummary, error) {
	summary := &pb.LostTransactionSummary{IncompleteReason: log.getIncompleteReason()}
	var previous *pb.LostTransaction
	for keys, hasMore := KeyRange(), true; hasMore; {
		var rows []*pb.Row
		var err error
		if rows, hasMore, err = log.readEntryRows(ctx, keys, defaultPageSize); err != nil {
			return nil, err
		}
		for group := range groupRowsByID(rows) {
			entry, err := decodeEntry(group)
			if err != nil {
				return nil, err
			}
			if visit(entry); !isEntry(group) {
				continue
			}
			// A purged entry has lost its order group, so it may precede those with lower IDs.
			summary.NeedsSorting = summary.NeedsSorting || previous != nil && getPosition(entry).isBefore(getPosition(previous))
			if !entry.Purged {
				addToSummary(summary, entry)
				previous = entry
			}
		}
		if hasMore {
			keys.Start = getKeyAfterEntries(rows)
		}
	}
	return summary, nil
}

func addToSummary(summary *pb.LostTransactionSummary, entry *pb.LostTransaction) {
	switch entry.State {
	case pb.LostTransaction_APPLIED:
		summary.AppliedCount++
	case pb.LostTransaction_DISMISSED:
		summary.DismissedCount++
	default:
		if summary.PendingCount++; !entry.Complete {
			summary.IncompleteCount++
		}
		summary.FirstCommitUnixMs = min(cmp.Or(summary.FirstCommitUnixMs, entry.CommitUnixMs), entry.CommitUnixMs)
		summary.LastCommitUnixMs = max(summary.LastCommitUnixMs, entry.CommitUnixMs)
	}
}

// scanEntries passes the entries in keys to visit, a page at a time.
func (log Log) scanEntries(ctx context.Context, keys kv.Range, visit func(page []*pb.LostTransaction) error) error {
	for {
		entries, hasMore, err := log.readEntries(ctx, keys, defaultPageSize)
		if err != nil {
			return err
		}
		if err := visit(entries); err != nil || !hasMore {
			return err
		}
		rest, err := getRangeAfter(entries[len(entries)-1].Id)
		if err != nil {
			return err
		}
		keys.Start = rest.Start
	}
}

// readEntries returns up to limit whole entries from the start of keys, and at
// least one if there is any. Their size is about that of one scan page.
func (log Log) readEntries(ctx context.Context, keys kv.Range, limit int) (entries []*pb.LostTransaction, hasMore bool, err error) {
	for {
		rows, hasMoreRows, err := log.readEntryRows(ctx, keys, limit)
		if err != nil {
			return nil, false, err
		}
		if entries, err = DecodeEntries(rows); err != nil || len(entries) > 0 || !hasMoreRows {
			return entries[:min(len(entries), limit)], hasMoreRows || len(entries) > limit, err
		}
		// The page has only kept votes.
		keys.Start = getKeyAfterEntries(rows)
	}
}

// getKeyAfterEntries returns the end of the last entry ID in rows, which must have been decoded.
func getKeyAfterEntries(rows []*pb.Row) []byte {
	return kv.PrefixRange(rows[len(rows)-1].Key[:entryPrefixBytes]).End
}

// readEntryRows returns the rows of about limit whole entries from the start of keys.
func (log Log) readEntryRows(ctx context.Context, keys kv.Range, limit int) (rows []*pb.Row, hasMore bool, err error) {
	const typicalRowsPerEntry = 2
	request := &pb.ScanRequest{Range: &pb.KeyRange{Start: keys.Start, End: keys.End}, Limit: uint32(min(limit*typicalRowsPerEntry+1, MaxPageSize))}
	for {
		response, err := log.callOnTimeline(ctx, &pb.Request{Scan: request})
		if err != nil {
			return nil, false, err
		}
		rows, hasMore = append(rows, response.Scan.Rows...), len(response.Scan.NextKey) > 0
		if !hasMore {
			return rows, false, nil
		}
		// The last entry may continue on the next page.
		if end := slices.IndexFunc(rows, func(row *pb.Row) bool { return isSameEntry(rows[len(rows)-1].Key, row.Key) }); end > 0 {
			return rows[:end], true, nil
		}
		request = &pb.ScanRequest{Range: &pb.KeyRange{Start: response.Scan.NextKey, End: keys.End}, ReadPoint: response.Scan.ReadPoint}
	}
}
