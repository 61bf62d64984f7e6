package adminclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// FindPossibleRepeat returns "" if no client has committed since the fork of the earliest pending entry.
// Otherwise it describes such a commit, or why there may be one. It calls openClient only to read the change feed.
func (c *Connection) FindPossibleRepeat(ctx context.Context, openClient func(context.Context) (*client.Client, error)) (string, error) {
	// A repeat may have been lost too. Unless it is dismissed, its entry is of another history.
	type history struct{ fork, timeline uint64 }
	histories := map[history]bool{}
	var earliest *history
	reader := &Connection{AdminClient: retryingLogReader{c.AdminClient}, Status: c.Status}
	for page, err := range reader.ListLostPages(ctx, newKeyListing()) {
		if err != nil {
			return "", err
		}
		for _, entry := range page {
			origin := history{entry.ForkTimestamp, entry.Timeline}
			if entry.State != pb.LostTransaction_DISMISSED {
				histories[origin] = true
			}
			if entry.State == pb.LostTransaction_PENDING && (earliest == nil || origin.fork < earliest.fork) {
				earliest = &origin
			}
		}
	}
	if earliest == nil {
		return "", nil
	}
	for other := range histories {
		if other != *earliest && other.fork >= earliest.fork {
			return "a client has committed since the fork, in a history that was lost too", nil
		}
	}
	db, err := openClient(ctx)
	if err != nil {
		return "", err
	}
	defer db.Close()
	return FindClientCommit(ctx, db, client.Timestamp(earliest.fork), "the fork", kv.ReconciliationKeyPrefix)
}

// FindClientCommit returns "" if no client has committed above after, which event names. Otherwise it describes such a commit,
// or why there may be one. A transaction that writes under ownPrefix is the caller's, such as an applied entry with its mark.
func FindClientCommit(ctx context.Context, db *client.Client, after client.Timestamp, event, ownPrefix string) (string, error) {
	unknownHistory := fmt.Sprintf("the change history does not reach back to %s, so a client may have committed since", event)
	isUserKey := func(mutation client.Mutation) bool { return !kv.IsSystemKey(mutation.Key) }
	isOwnKey := func(mutation client.Mutation) bool { return bytes.HasPrefix(mutation.Key, []byte(ownPrefix)) }
	isClientCommit := func(transaction client.Transaction) bool {
		return slices.ContainsFunc(transaction.Mutations, isUserKey) && !slices.ContainsFunc(transaction.Mutations, isOwnKey)
	}
	snapshot, err := db.OpenSnapshot(ctx, client.SnapshotOptions{Unconfirmed: true, Label: "search for commits"})
	if err != nil {
		return "", err
	}
	_ = snapshot.Close() // The pin also expires.
	end := snapshot.ReadPoint()
	if after >= end.Timestamp {
		return unknownHistory, nil
	}
	start := client.ReadPoint{Timeline: end.Timeline, Timestamp: max(after, 1)}
	for batch, err := range db.Watch(ctx, client.WatchOptions{After: start, EndTimestamp: end.Timestamp, Unconfirmed: true, IncludeSystemKeys: true}) {
		if errors.Is(err, client.ErrHistoryExpired) || errors.Is(err, client.ErrHistoryDiverged) {
			return unknownHistory, nil
		} else if err != nil {
			return "", fmt.Errorf("read the commits since %s: %w", event, err)
		}
		if index := slices.IndexFunc(batch.Transactions, isClientCommit); index >= 0 {
			return fmt.Sprintf("a client has committed since %s, first at timestamp %d", event, batch.Transactions[index].Timestamp), nil
		}
	}
	return "", nil
}
