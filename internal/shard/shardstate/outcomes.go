package shardstate

import (
	"encoding/binary"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// outcomeBucketSize leaves a map of 4,096 slots, which grows at 3,072, room for the transactions that are decided late.
	outcomeBucketSize = 2500
	// outcomeBytes is the size of a journal element: an ID, a commit timestamp and a fingerprint.
	outcomeBytes = kv.TxnIDBytes + 8 + 8
	// tableBytesPerOutcome is an outcome's share of a full bucket.
	tableBytesPerOutcome = outcomeBytes * 4096 / outcomeBucketSize
)

// outcome is the decision for one ID. The zero value is an abort, which holds for every request with that ID.
type outcome struct {
	commitTimestamp kv.Timestamp
	fingerprint     kv.Fingerprint
}

func (o outcome) getStatus() Status {
	if o.commitTimestamp == 0 {
		return Status{State: wire.TxnState_TXN_STATE_ABORTED}
	}
	return Status{wire.TxnState_TXN_STATE_COMMITTED, o.commitTimestamp, o.fingerprint}
}

// outcomeTable remembers decided transactions until they pass the GC threshold. It is
// partitioned by the epoch of the ID, so a lookup probes one small and usually
// recent map, and forgetting drops whole maps.
//
// Replicas may forget at different moments. That cannot change what they apply:
// a vote for an ID at or below the GC threshold is rejected with or without a record.
type outcomeTable struct {
	// buckets ascend by firstEpoch. The first also takes all lower epochs.
	buckets       []outcomeBucket
	highestEpoch  kv.Epoch
	highestExpiry kv.Timestamp
	// journal encodes the outcomes that were added since the last mark.
	journal []byte
}

type outcomeBucket struct {
	firstEpoch kv.Epoch
	// highest bounds the expiry timestamps of the outcomes.
	highest  kv.Timestamp
	outcomes kv.TxnMap[outcome]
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

// getExpiry returns the timestamp that the GC threshold must pass before an outcome is forgotten.
func getExpiry(id kv.TxnID, result outcome) kv.Timestamp {
	return max(id.Epoch().Timestamp(), result.commitTimestamp)
}

func (t *outcomeTable) findBucket(id kv.TxnID) *outcomeBucket {
	index := len(t.buckets) - 1
	for index > 0 && t.buckets[index].firstEpoch > id.Epoch() {
		index--
	}
	return &t.buckets[index]
}

func (t *outcomeTable) get(id kv.TxnID) (result outcome, found bool) {
	if len(t.buckets) == 0 || id.Epoch() > t.highestEpoch {
		return outcome{}, false
	}
	return t.findBucket(id).outcomes.Get(id)
}

func (t *outcomeTable) add(id kv.TxnID, result outcome) {
	t.insert(id, result)
	t.journal = appendOutcome(t.journal, id, result)
}

func appendOutcome(journal []byte, id kv.TxnID, result outcome) []byte {
	journal = binary.BigEndian.AppendUint64(id.Append(journal), uint64(result.commitTimestamp))
	return binary.BigEndian.AppendUint64(journal, uint64(result.fingerprint))
}

func (t *outcomeTable) insert(id kv.TxnID, result outcome) {
	if len(t.buckets) == 0 {
		t.buckets = []outcomeBucket{{}}
	} else if id.Epoch() > t.highestEpoch && t.buckets[len(t.buckets)-1].outcomes.Len() >= outcomeBucketSize {
		t.buckets = append(t.buckets, outcomeBucket{firstEpoch: id.Epoch(), outcomes: kv.NewTxnMap[outcome](outcomeBucketSize)})
	}
	t.highestEpoch = max(t.highestEpoch, id.Epoch())
	bucket := t.findBucket(id)
	bucket.outcomes.Put(id, result)
	bucket.highest = max(bucket.highest, getExpiry(id, result))
	t.highestExpiry = max(t.highestExpiry, bucket.highest)
}

// visitCommits calls visit for the commits in (after, upTo], in no order and without their mutations.
func (t *outcomeTable) visitCommits(after, upTo kv.Timestamp, visit func(kv.Commit)) {
	for _, bucket := range t.buckets {
		if min(bucket.highest, upTo) <= after {
			continue
		}
		for id, result := range bucket.outcomes.All {
			if result.commitTimestamp > after && result.commitTimestamp <= upTo {
				visit(kv.Commit{ID: id, Timestamp: result.commitTimestamp, Fingerprint: result.fingerprint})
			}
		}
	}
}

// forget drops the buckets that lie wholly below gcThreshold.
func (t *outcomeTable) forget(gcThreshold kv.Timestamp) {
	for len(t.buckets) > 0 && t.buckets[0].highest < gcThreshold {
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
func visitJournal(journal []byte, visit func(element []byte, id kv.TxnID, result outcome)) {
	for ; len(journal) >= outcomeBytes; journal = journal[outcomeBytes:] {
		id, _ := kv.DecodeTxnID(journal[:kv.TxnIDBytes])
		commitTimestamp, fingerprint := binary.BigEndian.Uint64(journal[kv.TxnIDBytes:]), binary.BigEndian.Uint64(journal[kv.TxnIDBytes+8:])
		visit(journal[:outcomeBytes], id, outcome{kv.Timestamp(commitTimestamp), kv.Fingerprint(fingerprint)})
	}
}
