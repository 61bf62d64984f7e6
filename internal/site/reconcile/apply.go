package reconcile

import (
	"cmp"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// checkOrder returns an error if an entry after current has written the key of mutation, unless both writes are Adds.
func checkOrder(mutation *pb.Mutation, current position, receipt storedReceipt) error {
	if latest := receipt.findSuccessor(mutation.Kind); current.isBefore(latest) {
		return fmt.Errorf("a later entry, with the commit timestamp %d, has already been applied to key %q; dismiss this one", latest.timestamp, mutation.Key)
	}
	return nil
}

// findConflict returns an error if mutation would undo a client's write or deletion.
func findConflict(mutation *pb.Mutation, state keyState) error {
	isPresent := state.row.version != 0
	if isPresent && mutation.Kind == pb.Mutation_ADD || !isPresent && mutation.Kind == pb.Mutation_DELETE {
		return nil
	}
	return describeChange(mutation.Key, state)
}

// describeChange returns an error if a client may have written or deleted key since the fork.
func describeChange(key []byte, state keyState) error {
	switch state.getChange() {
	case keyWritten:
		return fmt.Errorf("key %q has changed since the fork", key)
	case keyDeleted:
		return fmt.Errorf("key %q has been deleted since the fork", key)
	case keyPossiblyDeleted:
		return fmt.Errorf("key %q is absent, and the record of deletions does not reach back to the fork", key)
	default:
		return nil
	}
}

// mayOverwrite reports whether request permits entry in spite of any conflict.
func mayOverwrite(entry *pb.LostTransaction, request *pb.SettleLostTransactionsRequest) bool {
	return request.Overwrite || request.OverwriteUnconditional && isIdempotent(entry)
}

// explainConflict returns the refusal of entry for conflict.
func explainConflict(conflict error, entry *pb.LostTransaction) error {
	const advice = "conditions or reads, so its client may have repeated it; dismiss it, or pass its ID with --allow-affected --overwrite"
	switch {
	case entry.Conditional == nil:
		return fmt.Errorf("%w, and the transaction may have had %s", conflict, advice)
	case *entry.Conditional:
		return fmt.Errorf("%w, and the transaction had %s", conflict, advice)
	case !isIdempotent(entry):
		return fmt.Errorf("%w, and the transaction had adds, so its client may have repeated it; dismiss it, or pass its ID with --allow-affected --overwrite", conflict)
	default:
		return fmt.Errorf("%w; pass --overwrite to undo that", conflict)
	}
}

// checkKeys returns why states, which has one element per mutation, forbids request to apply entry, or nil.
func checkKeys(entry *pb.LostTransaction, states []keyState, request *pb.SettleLostTransactionsRequest) error {
	// The other refusals take more than --allow-affected to override, so they come first.
	var reviewErr error
	ignoresConflicts := mayOverwrite(entry, request)
	for index, mutation := range entry.Mutations {
		state := states[index]
		if err := checkOrder(mutation, getPosition(entry), state.receipt); err != nil {
			return err
		}
		if entry.FromJob && isAdd(mutation) && !request.Overwrite {
			// The job may be repeated after the apply.
			return fmt.Errorf("the entry is a step of a job that adds to key %q, and does so again when it is repeated; dismiss it, or pass its ID with --allow-affected --overwrite", mutation.Key)
		}
		if ignoresConflicts {
			continue
		}
		if conflict := findConflict(mutation, state); conflict != nil {
			return explainConflict(conflict, entry)
		}
		if requiresUnaffected(request) && reviewErr == nil {
			reviewErr = checkKeyUnaffected(entry, mutation, state)
		}
	}
	return reviewErr
}

// checkApply returns why request must not apply entry, or nil. states starts with one element per mutation.
func (log Log) checkApply(entry *pb.LostTransaction, states []keyState, marks readMarks, request *pb.SettleLostTransactionsRequest) error {
	return cmp.Or(
		checkKeys(entry, states, request), log.checkReads(entry, request), checkInserts(entry, states, request), log.checkUnread(entry, states, marks, request),
	)
}

// planApply adds entry's mutations to commit, with their receipts and with
// conditions that fail if states, which has one element per mutation, is outdated.
// If isContended is set, only a write that would cause a refusal fails them, so clients cannot starve
// the apply. The receipts then lack client versions, which recordClientVersions supplies.
func planApply(commit *pb.CommitRequest, entry *pb.LostTransaction, states []keyState, request *pb.SettleLostTransactionsRequest, isContended bool) {
	ignoresConflicts := mayOverwrite(entry, request)
	needsUnchangedKeys := requiresUnaffected(request) && !ignoresConflicts
	commit.Mutations = append(commit.Mutations, entry.Mutations...)
	for index, mutation := range entry.Mutations {
		state := states[index]
		// Once a key has changed for every entry, further writes by clients do not matter.
		clientVersion, isKnown := state.getRecordableVersion()
		isRefusedAfterWrite := needsUnchangedKeys || !ignoresConflicts && !isAdd(mutation)
		isVersionExact := isKnown && clientVersion <= state.highestFork && (!isContended || isRefusedAfterWrite)
		receipt := storedReceipt{state.receipt.CloneVT(), state.receipt.rowVersion}
		receipt.ClientVersion, receipt.ClientVersionUnknown, receipt.ApplyVersion = clientVersion, !isVersionExact, nil
		receipt.raisePosition(mutation.Kind, getPosition(entry))
		receipt.addToCommit(commit, kv.AppendReceiptKey(nil, mutation.Key))
		switch {
		case isVersionExact || needsUnchangedKeys:
			requireUnchangedKey(commit, mutation.Key, state)
			continue
		case !ignoresConflicts:
			requireNoNewConflict(commit, mutation, state)
		}
		if excludesConcurrentAdds(mutation, state) || skipsInserts(request) && mutation.Kind != pb.Mutation_DELETE {
			commit.Conditions = append(commit.Conditions, &pb.Condition{Kind: pb.Condition_PRESENT, Key: mutation.Key})
		}
	}
}

// excludesConcurrentAdds reports whether mutation is an Add that a contended apply combines with a condition, for the sake of its lock.
// A client's Add could otherwise share the commit timestamp, and neither the row's version nor an earlier snapshot would show it.
// No lock is needed once the key has changed for every entry, and no condition that clients cannot fail holds for an absent key.
func excludesConcurrentAdds(mutation *pb.Mutation, state keyState) bool {
	return isAdd(mutation) && state.row.version != 0 && state.getClientVersion() <= state.highestFork
}

func requireUnchangedKey(commit *pb.CommitRequest, key []byte, state keyState) {
	if requireVersion(commit, key, state.row.version); state.row.version == 0 {
		requireVersion(commit, kv.AppendTombstoneKey(nil, key), state.tombstone.version)
	}
}

// requireNoNewConflict is for a mutation that deletes an absent row, or adds to a row that is present or has not been deleted.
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

func requireVersion(commit *pb.CommitRequest, key []byte, version uint64) {
	commit.Conditions = append(commit.Conditions, &pb.Condition{Kind: pb.Condition_VERSION_EQUALS, Key: key, Version: version})
}
