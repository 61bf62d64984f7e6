package reconcile

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// maxSearchedPageCount bounds the duration of a request that finds nothing.
const maxSearchedPageCount = 16

// Find returns the next entries with the given transaction IDs. The log is ordered by timestamp, so this is a scan.
func (log Log) Find(ctx context.Context, request *pb.FindLostTransactionsRequest) (*pb.FindLostTransactionsResponse, error) {
	isRequested, err := decodeTransactionIDs(request.TransactionIds)
	if err != nil {
		return nil, InvalidRequestError{err}
	}
	response, err := log.searchPages(ctx, request.After, isRequested)
	if err == nil && slices.ContainsFunc(response.Transactions, mayBeSplit) {
		if _, err = log.Summarize(ctx); err == nil {
			response, err = log.searchPages(ctx, request.After, isRequested)
		}
	}
	if err != nil {
		return nil, err
	}
	return response, log.findChangedKeys(ctx, response.Transactions)
}

// mayBeSplit reports whether the log may have parts of the transaction of entry under another ID.
func mayBeSplit(entry *pb.LostTransaction) bool {
	id, _ := parseEntryID(entry.Id) // The log has formatted it.
	return !entry.Purged && (len(entry.MissingShards) > 0 || !isDecided(id, entry))
}

// searchPages stops at the first page that has requested entries.
func (log Log) searchPages(ctx context.Context, after string, isRequested map[kv.TxnID]bool) (_ *pb.FindLostTransactionsResponse, err error) {
	response := &pb.FindLostTransactionsResponse{Next: after, IncompleteReason: log.getIncompleteReason()}
	for range maxSearchedPageCount {
		if response.Transactions, response.Next, err = log.searchPage(ctx, response.Next, isRequested); err != nil {
			return nil, err
		}
		if len(response.Transactions) > 0 || response.Next == "" {
			break
		}
	}
	return response, nil
}

func decodeTransactionIDs(encodedIDs [][]byte) (map[kv.TxnID]bool, error) {
	if len(encodedIDs) == 0 || len(encodedIDs) > MaxPageSize {
		return nil, fmt.Errorf("transaction_ids has %d elements, expected 1 to %d", len(encodedIDs), MaxPageSize)
	}
	ids := make(map[kv.TxnID]bool, len(encodedIDs))
	for index, encoded := range encodedIDs {
		id, isValid := kv.DecodeTxnID(encoded)
		if !isValid {
			return nil, fmt.Errorf("transaction_ids[%d] has %d bytes, expected %d", index, len(encoded), kv.TxnIDBytes)
		}
		ids[id] = true
	}
	return ids, nil
}

// searchPage returns the requested entries of the page that follows the entry after, and the next page's after, or "".
func (log Log) searchPage(ctx context.Context, after string, isRequested map[kv.TxnID]bool) (_ []*pb.LostTransaction, next string, _ error) {
	keys, err := getRangeAfter(after)
	if err != nil {
		return nil, "", err
	}
	rows, hasMore, err := log.readEntryRows(ctx, keys, MaxPageSize)
	if err != nil {
		return nil, "", err
	}
	if hasMore {
		last, err := decodeKey(rows[len(rows)-1].Key)
		if err != nil {
			return nil, "", err
		}
		next = last.String()
	}
	entries, err := DecodeEntries(slices.DeleteFunc(rows, func(row *pb.Row) bool {
		id, err := decodeKey(row.Key)
		return err == nil && (!isRequested[id.transaction] || id == id.getRequestID())
	}))
	return entries, next, err
}
