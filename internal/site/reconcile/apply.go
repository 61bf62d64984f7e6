package reconcile

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// restoredPosition is the position of every entry for which IsRestored holds.
const restoredPosition = 1

// getPosition returns the position of entry in the commit order, as receipts record it.
func getPosition(entry *pb.LostTransaction) uint64 {
	if IsRestored(entry) {
		return restoredPosition
	}
	return entry.CommitTimestamp
}

// checkOrder returns an error if an entry above position has written the key of mutation, unless both writes are Adds.
func checkOrder(mutation *pb.Mutation, position uint64, receipt *wire.ApplyReceipt) error {
	latest := receipt.ReplacementPosition
	if mutation.Kind != pb.Mutation_ADD {
		latest = max(latest, receipt.AddPosition)
	}
	if latest > position {
		return fmt.Errorf("a later entry, with the commit timestamp %d, has already been applied to key %q; dismiss this one", latest, mutation.Key)
	}
	return nil
}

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
	for index, mutation := range entry.Mutations {
		state := states[index]
		if err := checkOrder(mutation, getPosition(entry), state.receipt); err != nil {
			return err
		}
		if entry.FromJob && mutation.Kind == pb.Mutation_ADD && !request.Overwrite {
			// A repeated Put shows as a conflict, but a repeated Add does not.
			return fmt.Errorf("the entry is a step of a job that adds to key %q, and does so again when it is repeated; dismiss it, or pass its ID with --overwrite", mutation.Key)
		}
		conflict := findConflict(mutation, state)
		if conflict != nil {
			if err := checkOverwrite(conflict, entry, request); err != nil {
				return err
			}
		}
		// Once a key has changed for every entry, further writes by clients do not matter, so they cannot starve the apply.
		isVersionExact := state.getClientVersion() <= state.highestFork && state.getChange() != keyPossiblyDeleted
		addReceipt(commit, mutation, getPosition(entry), state, isVersionExact)
		switch {
		case isVersionExact:
			requireUnchangedKey(commit, mutation.Key, state)
		case conflict == nil:
			requireNoNewConflict(commit, mutation, state)
		}
	}
	return nil
}

func requireUnchangedKey(commit *pb.CommitRequest, key []byte, state keyState) {
	if requireVersion(commit, key, state.row.version); state.row.version == 0 {
		requireVersion(commit, kv.AppendTombstoneKey(nil, key), state.tombstone.version)
	}
}

// requireNoNewConflict is for a changed key, so mutation either deletes an absent row or adds to a present one.
func requireNoNewConflict(commit *pb.CommitRequest, mutation *pb.Mutation, state keyState) {
	switch {
	case mutation.Kind == pb.Mutation_DELETE:
		requireVersion(commit, mutation.Key, 0)
	case state.hasTombstones:
		requireVersion(commit, kv.AppendTombstoneKey(nil, mutation.Key), state.tombstone.version)
	default:
		commit.Conditions = append(commit.Conditions, &pb.Condition{Kind: pb.Condition_PRESENT, Key: mutation.Key})
	}
}

// addReceipt records the write of an entry at position. Its condition serializes the applies to one key.
func addReceipt(commit *pb.CommitRequest, mutation *pb.Mutation, position uint64, state keyState, isVersionExact bool) {
	receipt := &wire.ApplyReceipt{ClientVersionUnknown: !isVersionExact, ReplacementPosition: position}
	if isVersionExact {
		receipt.ClientVersion = state.getClientVersion()
	}
	if mutation.Kind == pb.Mutation_ADD {
		receipt.ReplacementPosition, receipt.AddPosition = state.receipt.ReplacementPosition, max(state.receipt.AddPosition, position)
	}
	key := kv.AppendReceiptKey(nil, mutation.Key)
	requireVersion(commit, key, state.receiptVersion)
	commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: wire.Marshal(receipt)})
}

// addForkReceipts keeps a binary of deployment version 2 from taking the writes of entry for those of clients.
func addForkReceipts(commit *pb.CommitRequest, entry *pb.LostTransaction, states []keyState) {
	for index, mutation := range entry.Mutations {
		if state := states[index]; state.getChange() == keyUnchanged {
			integer := parseIntegerOrZero(mutation.Value)
			if mutation.Kind == pb.Mutation_ADD {
				integer = state.row.integer + mutation.Amount
			}
			key := kv.AppendForkReceiptKey(nil, mutation.Key, kv.Timestamp(state.fork))
			commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: kv.FormatInteger(integer)})
		}
	}
}

func requireVersion(commit *pb.CommitRequest, key []byte, version uint64) {
	commit.Conditions = append(commit.Conditions, &pb.Condition{Kind: pb.Condition_VERSION_EQUALS, Key: key, Version: version})
}
