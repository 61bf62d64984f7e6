package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// maxLookupIDCount is the limit of pb.FindLostTransactionsRequest.
const maxLookupIDCount = 10_000

// LostState says what an operator has done with a lost transaction.
type LostState uint8

// The states of a LostTransaction. Only with LostApplied are its writes in the database, unless its outcome is unknown.
const (
	LostPending   = LostState(pb.LostTransaction_PENDING)
	LostApplied   = LostState(pb.LostTransaction_APPLIED)
	LostDismissed = LostState(pb.LostTransaction_DISMISSED)
)

// LostTransaction is an entry of the reconciliation log: a transaction that a failover has removed from the database.
type LostTransaction struct {
	// EntryID names the entry for `plimsoll reconcile`.
	EntryID string
	ID      TransactionID
	State   LostState
	// Complete means that Mutations has all writes. OutcomeUnknown means that the transaction may have aborted, or be live.
	Complete, OutcomeUnknown bool
	// Purged means that only EntryID, ID and State are left.
	Purged bool
	// Time is the approximate commit time.
	Time      time.Time
	Mutations []Mutation
	// ChangedKeys are the keys of Mutations that clients have written or deleted since the failover.
	ChangedKeys [][]byte
}

// LostLookup is the result of FindLostTransactions.
type LostLookup struct {
	Transactions []LostTransaction
	// IncompleteReason says why the log may still lack lost transactions, as before the old primary has rejoined.
	// Only if it is empty does the absence of a transaction show that no failover has exported it.
	IncompleteReason string
}

// FindLostTransactions searches the primary's reconciliation log for ids, such as those of Result and of
// ErrOutcomeUnknown. It scans the log once per 10,000 IDs, so look up many in one call.
func (c *Client) FindLostTransactions(ctx context.Context, ids ...TransactionID) (LostLookup, error) {
	encodedIDs := make([][]byte, len(ids))
	for index := range ids {
		encodedIDs[index] = ids[index][:]
	}
	slices.SortFunc(encodedIDs, slices.Compare)
	encodedIDs = slices.CompactFunc(encodedIDs, slices.Equal)
	for retries := (retrier{client: c}); ; {
		lookup, failure := c.searchReconciliationLog(ctx, encodedIDs)
		if failure == nil {
			return lookup, nil
		}
		if failure = retries.waitForRetry(ctx, failure); failure != nil {
			return LostLookup{}, failure
		}
	}
}

// searchReconciliationLog makes one attempt, on a connection of its own, so that no transaction queues behind it.
func (c *Client) searchReconciliationLog(ctx context.Context, ids [][]byte) (lookup LostLookup, _ *Error) {
	selected, failure := c.pool.selectRoute(ctx, destination{shard: anyShard})
	if failure != nil {
		return lookup, failure
	}
	address := selected.conn.address
	channelContext, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, kv.DeploymentHeader, c.DeploymentID()))
	defer cancel()
	channel, callContext, err := openChannel(channelContext, address, c.config, new(atomic.Uint64))
	for chunk := range slices.Chunk(ids, maxLookupIDCount) {
		if err == nil {
			err = lookup.addEntries(callContext, pb.NewAdminClient(channel), chunk)
		}
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return lookup, newContextError(ctx)
	case status.Code(err) == codes.Unimplemented:
		return lookup, newError(ErrUnavailable, "node %s runs an earlier release, which cannot search the reconciliation log", address)
	case err != nil:
		return lookup, convertWatchError(address, err)
	case c.pool.isSuperseded(selected.timeline):
		return lookup, newError(ErrUnavailable, "the timeline of node %s has been superseded", address)
	default:
		return lookup, nil
	}
}

func (lookup *LostLookup) addEntries(ctx context.Context, node pb.AdminClient, ids [][]byte) error {
	for request := (&pb.FindLostTransactionsRequest{TransactionIds: ids}); ; {
		pageContext, cancel := context.WithTimeout(ctx, timing.LookupPageTimeout)
		response, err := node.FindLostTransactions(pageContext, request)
		if cancel(); err != nil {
			return err
		}
		// An entry may have been merged into an earlier page, even if the log is complete by the last one.
		if response.IncompleteReason != "" {
			lookup.IncompleteReason = response.IncompleteReason
		}
		for _, entry := range response.Transactions {
			lookup.Transactions = append(lookup.Transactions, convertLostTransaction(entry))
		}
		if request.After = response.Next; request.After == "" {
			return nil
		}
	}
}

func convertLostTransaction(entry *pb.LostTransaction) LostTransaction {
	lost := LostTransaction{
		EntryID: entry.Id, State: LostState(entry.State), Complete: entry.Complete, OutcomeUnknown: entry.OutcomeUnknown,
		Purged: entry.Purged, ChangedKeys: entry.ChangedKeys,
	}
	if copy(lost.ID[:], entry.TransactionId); !entry.Purged {
		lost.Time = time.UnixMilli(entry.CommitUnixMs)
	}
	for _, mutation := range entry.Mutations {
		lost.Mutations = append(lost.Mutations, Mutation{
			Kind: MutationKind(mutation.Kind), Key: mutation.Key, Value: mutation.Value, Amount: mutation.Amount,
		})
	}
	return lost
}
