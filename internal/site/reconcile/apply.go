package reconcile

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// findConflict returns an error if mutation would undo a client's write or deletion.
func findConflict(mutation *pb.Mutation, state keyState) error {
	isPresent := state.row.version != 0
	if isPresent && mutation.Kind == pb.Mutation_ADD || !isPresent && mutation.Kind == pb.Mutation_DELETE {
		return nil
	}
	switch state.getChange() {
	case keyWritten:
		return fmt.Errorf("key %q has changed since the fork", mutation.Key)
	case keyDeleted:
		return fmt.Errorf("key %q has been deleted since the fork", mutation.Key)
	case keyPossiblyDeleted:
		return fmt.Errorf("key %q is absent, and the record of deletions does not reach back to the fork", mutation.Key)
	default:
		return nil
	}
}

// checkOverwrite returns nil if request permits entry in spite of conflict.
func checkOverwrite(conflict error, entry *pb.LostTransaction, request *pb.SettleLostTransactionsRequest) error {
	const advice = "conditions or reads, so its client may have repeated it; dismiss it, or pass its ID with --overwrite"
	switch {
	case request.Overwrite:
		return nil
	case entry.Conditional == nil:
		return fmt.Errorf("%w, and the transaction may have had %s", conflict, advice)
	case *entry.Conditional:
		return fmt.Errorf("%w, and the transaction had %s", conflict, advice)
	case request.OverwriteUnconditional:
		return nil
	default:
		return fmt.Errorf("%w; pass --overwrite to undo that", conflict)
	}
}

// planApply adds entry's mutations to commit, with their receipts and with
// conditions that fail if states, which has one element per mutation, is outdated.
func planApply(commit *pb.CommitRequest, entry *pb.LostTransaction, states []keyState, request *pb.SettleLostTransactionsRequest) error {
	commit.Mutations = append(commit.Mutations, entry.Mutations...)
	// Without its receipt, a key merely counts as changed.
	hasRoomForReceipts := len(commit.Mutations)+len(entry.Mutations) <= kv.MaxTransactionKeys
	for index, mutation := range entry.Mutations {
		state := states[index]
		if conflict := findConflict(mutation, state); conflict != nil {
			if err := checkOverwrite(conflict, entry, request); err != nil {
				return err
			}
			continue
		}
		requireNoNewConflict(commit, mutation, state)
		if hasRoomForReceipts && state.getChange() == keyUnchanged {
			addReceipt(commit, mutation, state)
		}
	}
	return nil
}

func requireNoNewConflict(commit *pb.CommitRequest, mutation *pb.Mutation, state keyState) {
	isAdd := mutation.Kind == pb.Mutation_ADD
	if !isAdd {
		requireVersion(commit, mutation.Key, state.row.version)
	}
	switch {
	case isAdd && !state.hasTombstones:
		commit.Conditions = append(commit.Conditions, &pb.Condition{Kind: pb.Condition_PRESENT, Key: mutation.Key})
	case isAdd || state.row.version == 0 && mutation.Kind == pb.Mutation_PUT:
		requireVersion(commit, kv.AppendTombstoneKey(nil, mutation.Key), state.tombstone.version)
	}
}

// addReceipt keeps the Adds of several entries to one key commutative, once the first has created the receipt.
func addReceipt(commit *pb.CommitRequest, mutation *pb.Mutation, state keyState) {
	receipt := &pb.Mutation{Kind: pb.Mutation_PUT, Key: kv.AppendReceiptKey(nil, mutation.Key, kv.Timestamp(state.fork))}
	switch {
	case mutation.Kind != pb.Mutation_ADD:
		receipt.Value = kv.FormatInteger(parseIntegerOrZero(mutation.Value))
	case state.receipt.version == 0:
		receipt.Value = kv.FormatInteger(state.row.integer + mutation.Amount)
		requireVersion(commit, receipt.Key, 0)
	default:
		receipt.Kind, receipt.Amount = pb.Mutation_ADD, mutation.Amount
	}
	commit.Mutations = append(commit.Mutations, receipt)
}

func requireVersion(commit *pb.CommitRequest, key []byte, version uint64) {
	commit.Conditions = append(commit.Conditions, &pb.Condition{Kind: pb.Condition_VERSION_EQUALS, Key: key, Version: version})
}
