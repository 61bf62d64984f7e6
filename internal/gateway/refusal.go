package gateway

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// A shard evaluates conditions and Adds on its latest rows, and validates only its own reads. Its
// failure is the transaction's result only if the other shards' reads were valid, and no earlier
// condition or Add fails there. See startFailureCheck (C9).

// valueFailure is a no vote for a condition or an Add.
type valueFailure struct {
	shard kv.ShardID
	// index is the position in transaction.elements, or their count if that is unknown.
	index int
	err   *pb.Error
	// timestamp names a state in which this is the shard's first failure, and the shard's reads are valid.
	timestamp kv.Timestamp
}

func isValueFailure(failure wire.Failure) bool {
	return failure == wire.Failure_FAILURE_CONDITION || failure == wire.Failure_FAILURE_OUT_OF_BOUNDS ||
		failure == wire.Failure_FAILURE_NOT_INTEGER || failure == wire.Failure_FAILURE_OVERFLOW || failure == wire.Failure_FAILURE_IMMUTABLE
}

// recordValueFailure keeps the failure that comes first in the request.
func (t *transaction) recordValueFailure(vote *wire.Vote) {
	if next := t.newValueFailure(kv.ShardID(vote.Shard), vote); t.failure == nil || next.index < t.failure.index {
		t.failure = next
	}
}

// newValueFailure finds the element of the request that vote names.
func (t *transaction) newValueFailure(shard kv.ShardID, vote *wire.Vote) *valueFailure {
	index, keyHash, earlierCount := 0, xxhash.Sum64(vote.Key), vote.KeyOccurrence
	if vote.Failure == wire.Failure_FAILURE_IMMUTABLE {
		// It follows every condition and Add, so a repeat with an idempotency key fails on that key.
		index = len(t.elements)
	}
	for ; index < len(t.elements); index++ {
		if element := t.elements[index]; element.KeyHash == keyHash && element.IsCondition == (vote.Failure == wire.Failure_FAILURE_CONDITION) {
			if earlierCount == 0 {
				break
			}
			earlierCount--
		}
	}
	return &valueFailure{shard, index, markAborted(convertFailure(vote.Failure, vote.Key)), kv.Timestamp(vote.Timestamp)}
}

// isFailureSelfContained reports whether t.failure is the result whatever the other shards vote.
func (t *transaction) isFailureSelfContained() bool {
	return !slices.ContainsFunc(t.participants, func(p participant) bool { return p.hasReads && p.shard != t.failure.shard }) &&
		!slices.ContainsFunc(t.elements[:t.failure.index], func(e planning.Element) bool { return e.MayFail && e.Shard != t.failure.shard })
}

// receiveRefusal handles the no vote of p.
func (c *coordinator) receiveRefusal(t *transaction, p *participant, vote *wire.Vote) {
	if p.state == wire.TxnState_TXN_STATE_ABORTED {
		// The answer to a repeated prepare has no reason.
		return
	}
	p.state, t.refusalTimestamp = vote.State, max(t.refusalTimestamp, kv.Timestamp(vote.Timestamp))
	switch {
	case !isValueFailure(vote.Failure):
		c.abort(t, cmp.Or(vote.Failure, t.defaultFailure), vote.Key)
	case len(t.participants) == 1:
		c.abort(t, vote.Failure, vote.Key)
	case t.phase == phaseQuerying:
		// Queries abort the participants that have not voted, and a resolver does not know the reads.
		c.abort(t, t.defaultFailure, nil)
	default:
		t.recordValueFailure(vote)
		c.stopParticipant(t, p)
		c.reportFailure(t)
	}
}

// reportFailure finishes t, which has a value failure.
func (c *coordinator) reportFailure(t *transaction) {
	switch _, counts := t.summarizeVotes(); {
	case counts[wire.TxnState_TXN_STATE_FORGOTTEN] > 0:
		c.abort(t, t.defaultFailure, nil)
	case t.isFailureSelfContained():
		c.decide(t, outcome{err: t.failure.err})
	default:
		c.decide(t, outcome{err: markAborted(convertFailure(wire.Failure_FAILURE_NONE, nil)), uncheckedFailure: t.failure})
	}
}

// abort decides t, for which a participant has replicated an abort record.
func (c *coordinator) abort(t *transaction, failure wire.Failure, key []byte) {
	err := convertFailure(failure, key)
	err.Aborted = true
	c.decide(t, outcome{err: err, isIDInUse: failure == wire.Failure_FAILURE_ID_IN_USE})
}
