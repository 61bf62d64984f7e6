package reconcile

import (
	"context"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// storedReceipt is a key's receipt and the version of its row, which is zero if there is none.
type storedReceipt struct {
	*wire.ApplyReceipt
	rowVersion uint64
}

func (r *storedReceipt) decode(key []byte, value *pb.Value) error {
	r.ApplyReceipt, r.rowVersion = &wire.ApplyReceipt{}, value.Version
	if err := r.UnmarshalVT(value.Value); err != nil {
		return fmt.Errorf("the receipt %q is malformed: %w", key, err)
	}
	return nil
}

// getApplyVersion returns the version of the last apply that has written the receipt, or zero.
func (r storedReceipt) getApplyVersion() uint64 {
	if r.ApplyVersion != nil {
		return *r.ApplyVersion
	}
	return r.rowVersion
}

// findSuccessor returns the highest applied position that a write of the given kind does not commute with.
func (r storedReceipt) findSuccessor(kind pb.Mutation_Kind) position {
	latest := position{r.ReplacementGroup, r.ReplacementPosition}
	if added := (position{r.AddGroup, r.AddPosition}); kind != pb.Mutation_ADD && latest.isBefore(added) {
		return added
	}
	return latest
}

// raisePosition records a write of the given kind at applied, and reports whether that has changed the receipt.
func (r storedReceipt) raisePosition(kind pb.Mutation_Kind, applied position) bool {
	group, timestamp := &r.ReplacementGroup, &r.ReplacementPosition
	if kind == pb.Mutation_ADD {
		group, timestamp = &r.AddGroup, &r.AddPosition
	}
	isRaised := position{*group, *timestamp}.isBefore(applied)
	if isRaised {
		*group, *timestamp = applied.group, applied.timestamp
	}
	return isRaised
}

// addToCommit writes the receipt to key. Its condition serializes the applies to one key.
func (r storedReceipt) addToCommit(commit *pb.CommitRequest, key []byte) {
	requireVersion(commit, key, r.rowVersion)
	commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: wire.Marshal(r.ApplyReceipt)})
}

// amendReceipts rewrites the receipts of those mutations of the applied entry for which amend returns true.
func (log Log) amendReceipts(ctx context.Context, entry *pb.LostTransaction, amend func(index int, receipt storedReceipt) bool) error {
	id, err := parseEntryID(entry.Id)
	if err != nil {
		return err
	}
	keys := make([][]byte, len(entry.Mutations))
	for index, mutation := range entry.Mutations {
		keys[index] = kv.AppendReceiptKey(nil, mutation.Key)
	}
	commitAmendment := func() error {
		// The mark is a condition, because a failover may have lost the apply.
		commit := &pb.CommitRequest{Conditions: []*pb.Condition{{Kind: pb.Condition_PRESENT, Key: id.getMarkKey()}}}
		err := log.readRows(ctx, nil, keys, func(index int, value *pb.Value) error {
			var receipt storedReceipt
			err := receipt.decode(keys[index], value)
			if err == nil && amend(index, receipt) {
				receipt.ApplyVersion = new(receipt.getApplyVersion())
				receipt.addToCommit(commit, keys[index])
			}
			return err
		})
		if err != nil || len(commit.Mutations) == 0 {
			return err
		}
		_, err = log.commit(ctx, commit)
		return err
	}
	for attempt := 1; ; attempt++ {
		if err := log.retryCommit(ctx, commitAmendment); attempt == maxPlanAttempts || getFailure(err).GetCode() != pb.Error_CONDITION_FAILED {
			return err
		}
	}
}

// recordPosition makes the receipts of the applied entry name its position.
func (log Log) recordPosition(ctx context.Context, entry *pb.LostTransaction) error {
	return log.amendReceipts(ctx, entry, func(index int, receipt storedReceipt) bool {
		return receipt.raisePosition(entry.Mutations[index].Kind, getPosition(entry))
	})
}

// recordClientVersions replaces the unknown client versions in the receipts that the apply of entry has
// written at version by those of the snapshot just below it. The apply was planned from states.
func (log Log) recordClientVersions(ctx context.Context, entry *pb.LostTransaction, states []keyState, version *pb.ReadPoint) error {
	var keys [][]byte
	mayShareTimestamp := make([]bool, len(entry.Mutations))
	for index, mutation := range entry.Mutations {
		mayShareTimestamp[index] = isAdd(mutation) && !excludesConcurrentAdds(mutation, states[index])
		keys = append(keys, kv.AppendTombstoneKey(nil, mutation.Key), mutation.Key)
	}
	err := log.readRows(ctx, &pb.ReadPoint{Timeline: version.Timeline, Timestamp: version.Timestamp - 1}, keys, func(index int, value *pb.Value) error {
		if state := &states[index/2]; index%2 == 0 {
			state.tombstone = summarizeRow(value)
		} else {
			state.row = summarizeRow(value)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return log.amendReceipts(ctx, entry, func(index int, receipt storedReceipt) bool {
		clientVersion, isKnown := states[index].getRecordableVersion()
		if !isKnown || mayShareTimestamp[index] || clientVersion > states[index].highestFork ||
			!receipt.ClientVersionUnknown || receipt.getApplyVersion() != version.Timestamp {
			return false
		}
		receipt.ClientVersion, receipt.ClientVersionUnknown = clientVersion, false
		return true
	})
}
