package shardstate

import (
	"iter"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// statusTable knows the Status of every transaction ID.
type statusTable struct {
	prepares    prepareTable
	outcomes    outcomeTable
	gcThreshold kv.Timestamp
	// prefetchedRecords is the memory of prefetchRecords.
	prefetchedRecords [MaxPrefetchedRecordCount]TransactionRecord
}

// GCThreshold returns the GC threshold (C4).
func (t *statusTable) GCThreshold() kv.Timestamp { return t.gcThreshold }

// InDoubtCount returns the number of undecided prepares.
func (t *statusTable) InDoubtCount() int { return t.prepares.byID.Len() }

// ListPrepares iterates over the undecided prepares in vote order.
func (t *statusTable) ListPrepares() iter.Seq[*Prepare] { return t.prepares.listUndecided() }

// GetStatus returns the state of a transaction. It is TXN_STATE_UNKNOWN only if
// the transaction can still get a vote.
func (t *statusTable) GetStatus(id kv.TxnID) Status {
	if prepare, _ := t.prepares.byID.Get(id); prepare != nil {
		return prepare.getStatus()
	}
	if result, ok := t.outcomes.get(id); ok {
		return result.getStatus()
	}
	if id.Epoch().Timestamp() <= t.gcThreshold {
		return Status{State: wire.TxnState_TXN_STATE_FORGOTTEN}
	}
	return Status{}
}
