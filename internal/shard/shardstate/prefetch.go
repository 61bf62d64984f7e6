package shardstate

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// MaxPrefetchedRecordCount is about as many records as a core can have cache misses in flight for.
const MaxPrefetchedRecordCount = 16

// TransactionRecord is a commit, a prepare or a decision that is about to be applied.
type TransactionRecord struct {
	ID        kv.TxnID
	IsPrepare bool
}

// PrefetchStatus precedes GetStatus.
func (t *statusTable) PrefetchStatus(id kv.TxnID) {
	t.prepares.byID.Prefetch(id)
	if len(t.outcomes.buckets) > 0 {
		t.outcomes.findBucket(id).outcomes.Prefetch(id)
	}
}

// prefetchRecords returns the number of reader's next records that it has prefetched for. It stops at one about no transaction.
// Each pass reads what the previous one has requested, and requests the next link of the chain to a prepare's mutations.
func (t *statusTable) prefetchRecords(reader recordReader, observer Observer) (count int) {
	decidedIDs := make([]kv.TxnID, 0, MaxPrefetchedRecordCount)
	prepareCount := 0
	for ; count < MaxPrefetchedRecordCount; count++ {
		kind, id, ok := reader.skipTransactionRecord()
		if !ok {
			break
		}
		t.prefetchedRecords[count] = TransactionRecord{id, kind == recordPrepare}
		if t.PrefetchStatus(id); kind == recordDecision {
			decidedIDs = append(decidedIDs, id)
		} else if kind == recordPrepare {
			prepareCount++
		}
	}
	reused := t.prepares.free[max(len(t.prepares.free)-prepareCount, 0):]
	for _, prepare := range reused {
		prefetch.Value(prepare)
	}
	if observer != nil && count > 0 {
		observer.PrefetchRecords(t.prefetchedRecords[:count])
	}
	decided := make([]*Prepare, 0, MaxPrefetchedRecordCount)
	for _, id := range decidedIDs {
		if prepare, found := t.prepares.byID.Get(id); found {
			prefetch.Value(prepare)
			decided = append(decided, prepare)
		}
	}
	for _, prepare := range decided {
		prefetch.Slice(prepare.body)
	}
	for _, prepare := range reused {
		prefetch.Slice(prepare.body)
	}
	return count
}

// skipTransactionRecord returns false unless the next record is a commit, a prepare or a decision.
func (r *recordReader) skipTransactionRecord() (kind byte, id kv.TxnID, ok bool) {
	if len(r.rest) == 0 {
		return 0, id, false
	}
	switch kind = r.readBytes(1)[0]; kind {
	case recordCommit:
		id = r.readCommit().ID
	case recordPrepare:
		commit, _, _ := kv.CutCommit(r.readPrepareBody())
		id = commit.ID
	case recordDecision:
		id, _ = r.readTxnID(), r.readTimestamp()
	default:
		return kind, id, false
	}
	return kind, id, r.err == nil
}
