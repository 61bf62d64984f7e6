package shardstate

import (
	"encoding/binary"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

const (
	// outcomeBucketSize fills a map of 4,096 slots to just under its growth threshold.
	outcomeBucketSize = 3000
	// outcomeBytes is the size of a journal element: an ID and a commit timestamp.
	outcomeBytes = kv.TxnIDBytes + 8
	// tableBytesPerOutcome is an outcome's share of a full bucket.
	tableBytesPerOutcome = outcomeBytes * 4096 / outcomeBucketSize
)

// outcomeTable remembers decided transactions until they pass the horizon. It is
// partitioned by the epoch of the ID, so a lookup probes one small and usually
// recent map, and forgetting drops whole maps.
//
// Replicas may forget at different moments. That cannot change what they apply:
// a vote for an ID at or below the horizon is rejected with or without a record.
type outcomeTable struct {
	// buckets ascend by firstEpoch. The first also takes all lower epochs.
	buckets      []outcomeBucket
	highestEpoch kv.Epoch
	// journal encodes the outcomes that were added since the last mark.
	journal []byte
}

type outcomeBucket struct {
	firstEpoch kv.Epoch
	// highest bounds the expiry timestamps of the outcomes.
	highest kv.Timestamp
	// outcomes maps an ID to its commit timestamp, or to zero for an abort.
	outcomes kv.TxnMap[kv.Timestamp]
}

// OutcomeBytes returns the memory of the outcomes, and of their journals that no checkpoint has stored yet.
func (s *State) OutcomeBytes() int {
	byteCount := cap(s.outcomes.journal)
	for _, bucket := range s.outcomes.buckets {
		byteCount += bucket.outcomes.Len() * tableBytesPerOutcome
	}
	for _, m := range s.marks {
		byteCount += cap(m.outcomes)
	}
	return byteCount
}

// getExpiry returns the timestamp that the horizon must pass before an outcome is forgotten.
func getExpiry(id kv.TxnID, commitTimestamp kv.Timestamp) kv.Timestamp {
	return max(id.Epoch().Timestamp(), commitTimestamp)
}

func (t *outcomeTable) findBucket(id kv.TxnID) *outcomeBucket {
	index := len(t.buckets) - 1
	for index > 0 && t.buckets[index].firstEpoch > id.Epoch() {
		index--
	}
	return &t.buckets[index]
}

func (t *outcomeTable) get(id kv.TxnID) (commitTimestamp kv.Timestamp, found bool) {
	if len(t.buckets) == 0 || id.Epoch() > t.highestEpoch {
		return 0, false
	}
	commitTimestamp, found = t.findBucket(id).outcomes.Get(id)
	return commitTimestamp, found
}

func (t *outcomeTable) add(id kv.TxnID, commitTimestamp kv.Timestamp) {
	t.insert(id, commitTimestamp)
	t.journal = binary.BigEndian.AppendUint64(id.Append(t.journal), uint64(commitTimestamp))
}

func (t *outcomeTable) insert(id kv.TxnID, commitTimestamp kv.Timestamp) {
	if len(t.buckets) == 0 {
		t.buckets = []outcomeBucket{{}}
	} else if id.Epoch() > t.highestEpoch && t.buckets[len(t.buckets)-1].outcomes.Len() >= outcomeBucketSize {
		t.buckets = append(t.buckets, outcomeBucket{firstEpoch: id.Epoch(), outcomes: kv.NewTxnMap[kv.Timestamp](outcomeBucketSize)})
	}
	t.highestEpoch = max(t.highestEpoch, id.Epoch())
	bucket := t.findBucket(id)
	bucket.outcomes.Put(id, commitTimestamp)
	bucket.highest = max(bucket.highest, getExpiry(id, commitTimestamp))
}

// forget drops the buckets that lie wholly below horizon.
func (t *outcomeTable) forget(horizon kv.Timestamp) {
	for len(t.buckets) > 0 && t.buckets[0].highest < horizon {
		t.buckets = slices.Delete(t.buckets, 0, 1)
	}
}

// remove forgets a commit that a fork has rolled back.
func (t *outcomeTable) remove(id kv.TxnID) {
	if len(t.buckets) > 0 {
		t.findBucket(id).outcomes.Delete(id)
	}
}

// takeJournal returns the journal and starts a new one.
func (t *outcomeTable) takeJournal() []byte {
	journal := t.journal
	t.journal = make([]byte, 0, len(journal)+len(journal)/8)
	return journal
}

// visitJournal calls visit for each element of journal.
func visitJournal(journal []byte, visit func(element []byte, id kv.TxnID, commitTimestamp kv.Timestamp)) {
	for ; len(journal) >= outcomeBytes; journal = journal[outcomeBytes:] {
		id, _ := kv.DecodeTxnID(journal[:kv.TxnIDBytes])
		visit(journal[:outcomeBytes], id, kv.Timestamp(binary.BigEndian.Uint64(journal[kv.TxnIDBytes:])))
	}
}
