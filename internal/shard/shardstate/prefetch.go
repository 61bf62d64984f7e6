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

// prefetchRecords precedes the application of records. Each pass reads what the
// previous one has requested, and requests the next link of the chain to a prepare's mutations.
func (t *statusTable) prefetchRecords(records []decodedRecord, observer Observer) {
	prepareCount := 0
	for index := range records {
		if t.PrefetchStatus(records[index].ID); records[index].kind == recordPrepare {
			prepareCount++
		}
	}
	reused := t.prepares.free[max(len(t.prepares.free)-prepareCount, 0):]
	for _, prepare := range reused {
		prefetch.Value(prepare)
	}
	if observer != nil {
		for index := range records {
			t.prefetchedRecords[index] = TransactionRecord{records[index].ID, records[index].kind == recordPrepare}
		}
		observer.PrefetchRecords(t.prefetchedRecords[:len(records)])
	}
	decided := make([]*Prepare, 0, MaxPrefetchedRecordCount)
	for index := range records {
		if records[index].kind != recordDecision {
			continue
		}
		if prepare, found := t.prepares.byID.Get(records[index].ID); found {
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
}
