package workload

import (
	"bytes"
	"cmp"

	"github.com/jinhai-freight/plimsoll/client"
)

const wrongFeed violationKind = "wrong change feed"

// FeedLog checks the transactions of a change feed, and keeps what Verify compares
// with the histories. It is not safe for concurrent use.
type FeedLog struct {
	checker valueChecker
	last    client.Transaction
	// chunks holds one feedRecord per OperationID.
	chunks           map[OperationID]*[recordsPerChunk]feedRecord
	transactionCount uint64
}

// feedRecord is zero for an operation that the feed has not delivered.
type feedRecord struct {
	timestamp client.Timestamp
	// digest is the sum of a hash of each written row, with its writer or its amount.
	digest uint64
}

// NewFeedLog returns an empty FeedLog.
func (w *Workload) NewFeedLog() *FeedLog {
	return &FeedLog{checker: valueChecker{workload: w}, chunks: map[OperationID]*[recordsPerChunk]feedRecord{}}
}

// GetTransactionCount returns the number of the workload's transactions that have been added.
func (l *FeedLog) GetTransactionCount() uint64 { return l.transactionCount }

func hashRow(row rowID) uint64 { return mixBits(mixBits(row.id, uint64(row.table)), row.serial) | 1 }

// hashPosting ignores amount if the workload writes balances instead.
func (w *Workload) hashPosting(account uint64, amount int64) uint64 {
	if w.readModifyWrite {
		amount = 0
	}
	return mixBits(hashRow(rowID{table: accountTable, id: account}), uint64(amount))
}

// Add checks the next transaction of the feed. It ignores those that write no row of the workload.
func (l *FeedLog) Add(transaction client.Transaction) {
	w := l.checker.workload
	if cmp.Or(cmp.Compare(transaction.Timestamp, l.last.Timestamp), bytes.Compare(transaction.ID[:], l.last.ID[:])) <= 0 {
		w.violations.add(wrongFeed, "transaction %v at timestamp %d follows %v at %d", transaction.ID, transaction.Timestamp, l.last.ID, l.last.Timestamp)
	}
	l.last = transaction
	var writer OperationID
	delivered := feedRecord{timestamp: transaction.Timestamp}
	for _, mutation := range transaction.Mutations {
		if row, isWorkloadRow := w.keys.parseKey(mutation.Key); isWorkloadRow && row.table == accountTable {
			delivered.digest += w.hashPosting(row.id, mutation.Amount)
		} else if isWorkloadRow {
			header, _ := l.checker.checkValue(row, mutation.Value)
			writer, delivered.digest = header.writer, delivered.digest+hashRow(row)*uint64(header.writer)
		}
	}
	if writer == 0 {
		return
	}
	if l.getRecord(writer) != (feedRecord{}) {
		w.violations.add(wrongFeed, "operation %d was delivered twice", writer)
	}
	if l.chunks[writer/recordsPerChunk] == nil {
		l.chunks[writer/recordsPerChunk] = new([recordsPerChunk]feedRecord)
	}
	l.chunks[writer/recordsPerChunk][writer%recordsPerChunk] = delivered
	l.transactionCount++
}

func (l *FeedLog) getRecord(id OperationID) feedRecord {
	if chunk := l.chunks[id/recordsPerChunk]; chunk != nil {
		return chunk[id%recordsPerChunk]
	}
	return feedRecord{}
}

// checkFeed requires the feed to have delivered operation id, whose plan is c.plan, exactly if it has committed.
func (c *operationChecker) checkFeed(id OperationID, r *record, isCommitted bool) {
	if len(c.options.Feeds) == 0 {
		return
	}
	var expected, delivered feedRecord
	for _, log := range c.options.Feeds {
		if part := log.getRecord(id); part != (feedRecord{}) && delivered != (feedRecord{}) {
			c.violations.add(wrongFeed, "operation %d was delivered to two consumers", id)
		}
		delivered = cmp.Or(delivered, log.getRecord(id))
	}
	if isCommitted {
		expected = feedRecord{cmp.Or(r.commit.Timestamp, delivered.timestamp), c.computeFeedDigest(id)}
	}
	if delivered != expected {
		c.violations.add(wrongFeed, "%s %d on shards %v was delivered as %+v, expected %+v", c.plan.kind, id, c.plan.shards, delivered, expected)
	}
}

func (c *operationChecker) computeFeedDigest(id OperationID) (digest uint64) {
	if c.plan.rewritesTarget() {
		digest += hashRow(c.plan.target) * uint64(id)
	}
	for _, row := range c.plan.inserts {
		digest += hashRow(row) * uint64(id)
	}
	for _, entry := range c.plan.postings {
		digest += c.hashPosting(entry.account, entry.amount)
	}
	return digest
}
