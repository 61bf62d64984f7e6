package reconcile

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// An entry is unaffected if its transaction provably would do now what it did, and nobody has done that since.
// This file has the part of the proof that needs the rows, readmarks.go the part that needs
// the reads of clients, and settledwrites.go the part that needs the earlier entries.

// requiresUnaffected reports whether request needs that proof.
func requiresUnaffected(request *pb.SettleLostTransactionsRequest) bool {
	return (request.GetOnlyUnaffected() || request.GetOverwriteUnconditional()) && !request.GetOverwrite()
}

func mayBeConditional(entry *pb.LostTransaction) bool {
	return entry.Conditional == nil || *entry.Conditional
}

// isIdempotent reports whether entry leaves the same rows whatever they held before.
func isIdempotent(entry *pb.LostTransaction) bool {
	return !mayBeConditional(entry) && !slices.ContainsFunc(entry.Mutations, isAdd)
}

// newReviewError returns the refusal of an entry that --allow-affected overrides.
func newReviewError(format string, arguments ...any) error {
	return errors.New(fmt.Sprintf(format, arguments...) + "; dismiss it, or pass its ID with --allow-affected")
}

// checkReads returns an error if request needs a proof that the conditions and reads of entry still hold, and its keys cannot give one.
func (log Log) checkReads(entry *pb.LostTransaction, request *pb.SettleLostTransactionsRequest) error {
	switch {
	case !requiresUnaffected(request) || !mayBeConditional(entry) || len(entry.Mutations) == 0:
		return nil
	case !entry.ReadsOnlyWrittenKeys:
		// A lost transaction bills order/1 if it is open, and a client cancels that order on the new primary.
		return newReviewError("the transaction may have had conditions or reads on keys that it does not write, which cannot be checked again")
	case log.UnmergedReason != "":
		// A lost debit has read a lost credit, whose entry arrives later.
		return fmt.Errorf("the transaction had conditions or reads, and an earlier entry may be missing: %s; repeat the command later, or pass its ID with --allow-affected", log.UnmergedReason)
	default:
		return nil
	}
}

func skipsInserts(request *pb.SettleLostTransactionsRequest) bool {
	return requiresUnaffected(request) && !request.IncludeInserts
}

// checkInserts returns an error if entry creates a row and request does not permit that. A repeat under other keys
// leaves no trace unless it reads the absent key. states starts with one element per mutation.
func checkInserts(entry *pb.LostTransaction, states []keyState, request *pb.SettleLostTransactionsRequest) error {
	for index, mutation := range entry.Mutations {
		if skipsInserts(request) && !states[index].exists && mutation.Kind != pb.Mutation_DELETE {
			return fmt.Errorf("the entry creates key %q, and its client may have repeated it under other keys; dismiss it, or pass --include-inserts", mutation.Key)
		}
	}
	return nil
}

// checkKeyUnaffected returns an error unless the key of mutation, which is part of entry, has had only earlier entries' writes since the fork.
func checkKeyUnaffected(entry *pb.LostTransaction, mutation *pb.Mutation, state keyState) error {
	// An Add undoes no write, but a client that has repeated a lost debit would be debited twice.
	if change := describeChange(mutation.Key, state); change != nil {
		return newReviewError("%v, so its client may have repeated the transaction", change)
	}
	// That entry is an Add. It has changed what entry has read or, if another failover has lost it, may be entry's repeat.
	latest := state.receipt.findSuccessor(pb.Mutation_PUT)
	if getPosition(entry).isBefore(latest) && (mayBeConditional(entry) || latest.group != entry.OrderGroup) {
		return newReviewError("a later entry, with the commit timestamp %d, has already been applied to key %q", latest.timestamp, mutation.Key)
	}
	return nil
}
