package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// check serves wire.Read.Check (C9). Like a vote, it starts again after each wait, and loads no value that it cannot use.
func (rd *read) check(loaded *storage.Load) {
	if rd.leader == nil {
		rd.fail(wire.Failure_FAILURE_WRONG_MODE)
		return
	}
	store, t := rd.server.store, &transaction{request: rd.request.Check, claim: newClaim(rd.request.Check)}
	if rd.at < store.CheckpointTimestamp() {
		// The transaction has aborted, and its next attempt gets a newer timestamp.
		rd.finishCheck(evaluation{failure: wire.Failure_FAILURE_CONFLICT})
		return
	}
	if writer, found := rd.findCheckedWriter(t); found {
		rd.markSlow()
		rd.waitForWriter(writer, rd.run)
		return
	}
	// The Adds that are still undecided commit above rd.at, so none of them counts.
	snapshot := validator{store: store, locks: locks.NewTable[*transaction](), at: rd.at}
	if failure, key := snapshot.validateReads(t); failure != wire.Failure_FAILURE_NONE {
		rd.finishCheck(evaluation{failure: failure, key: key})
		return
	}
	switch result := snapshot.evaluate(t, loaded); {
	case len(result.missingKeys) == 0:
		rd.finishCheck(result)
	case rd.server.loads.isFull():
		rd.fail(wire.Failure_FAILURE_OVERLOADED)
	default:
		keys := listEvaluatedKeys(t)
		rd.markSlow()
		rd.server.loads.loadWithLimits(keys, newValueLimits(t, len(keys)), rd.resume)
	}
}

// findCheckedWriter returns a transaction that may commit at or below rd.at, and writes something that t reads or evaluates.
func (rd *read) findCheckedWriter(t *transaction) (*transaction, bool) {
	for _, key := range slices.Concat(t.request.ReadKeys, listEvaluatedKeys(t)) {
		if writer, found := rd.leader.locks.FindWriter(key, rd.at); found {
			return writer, true
		}
	}
	if len(t.claim.ReadRanges) == 0 {
		return nil, false
	}
	return rd.leader.locks.FindRangeWriter(t.claim.ReadRanges, rd.at)
}

func (rd *read) finishCheck(result evaluation) {
	rd.result.Check = &wire.Vote{Failure: result.failure, Key: result.key, KeyOccurrence: result.keyOccurrence}
	rd.finish()
}
