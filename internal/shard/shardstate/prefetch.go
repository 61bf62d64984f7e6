package shardstate

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// prefetchedRecordCount is about as many records as a core can have cache misses in flight for.
const prefetchedRecordCount = 16

// prefetchStatus precedes GetStatus.
func (t *statusTable) prefetchStatus(id kv.TxnID) {
	t.prepares.byID.Prefetch(id)
	if len(t.outcomes.buckets) > 0 {
		t.outcomes.findBucket(id).outcomes.Prefetch(id)
	}
}

// prefetchRecords returns the number of reader's next records that it has prefetched for. It stops at one about no transaction.
// Each pass reads what the previous one has requested, and requests the next link of the chain to a prepare's mutations.
func (t *statusTable) prefetchRecords(reader recordReader) (count int) {
	decidedIDs := make([]kv.TxnID, 0, prefetchedRecordCount)
	for ; count < prefetchedRecordCount; count++ {
		kind, id, ok := reader.skipTransactionRecord()
		if !ok {
			break
		}
		if t.prefetchStatus(id); kind == recordDecision {
			decidedIDs = append(decidedIDs, id)
		}
	}
	decided := make([]*Prepare, 0, prefetchedRecordCount)
	for _, id := range decidedIDs {
		if prepare, found := t.prepares.byID.Get(id); found {
			prefetch.Value(prepare)
			decided = append(decided, prepare)
		}
	}
	for _, prepare := range decided {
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
