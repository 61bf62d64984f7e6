package workload

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// OperationID numbers the operations of a run from 1, across all generators.
type OperationID uint64

// operationKind is the type of an operation.
type operationKind uint8

const (
	track operationKind = iota
	updateStatus
	fileCustoms
	book
	settle
)

func (k operationKind) String() string {
	return [...]string{"track", "update_status", "file_customs", "book", "settle"}[k]
}

// readsTarget is false for the one-shot transactions.
func (k operationKind) readsTarget() bool { return k != fileCustoms && k != book }

// Shares of the read-write transactions; settle has the rest.
const (
	updateStatusPercent = 55
	fileCustomsPercent  = 10
	bookPercent         = 25
)

const (
	// The shard count of book and settle.
	minParticipants = 2
	maxParticipants = 5
	// The record count of a freight-heavy transaction, without its document.
	minHeavyRecords = 3
	maxHeavyRecords = 6
	documentPercent = 1
	// maxInserts is above the insert count of every transaction.
	maxInserts = 8
	maxAmount  = 1_000_000
)

// plan lists the rows that one operation touches.
type plan struct {
	kind operationKind
	// target is the row that track reads, or that update_status or settle rewrites.
	target  rowID
	inserts []rowID
	// postings is sorted by account and sums to zero.
	postings []posting
	// shards starts with the shard of the shipment.
	shards []kv.ShardID
}

// posting is the change of one account's balance.
type posting struct {
	account uint64
	amount  int64
}

func (p *plan) rewritesTarget() bool { return p.kind == updateStatus || p.kind == settle }

// generatePlan fills p, reusing its slices.
func (w *Workload) generatePlan(p *plan, id OperationID, phase Phase) {
	source := random(mixBits(w.seed, uint64(id)))
	*p = plan{kind: w.drawKind(&source, id), inserts: p.inserts[:0], postings: p.postings[:0], shards: p.shards[:0]}
	var shipment uint64
	switch p.kind {
	case track:
		shipment = w.trackedShipments.drawIndex(&source, phase)
		p.target = rowID{table: shipmentTable, id: shipment}
	case updateStatus:
		shipment = w.rewrittenShipments.drawIndex(&source, phase)
		p.target = rowID{table: shipmentTable, id: shipment}
		p.addInsert(eventTable, shipment, id)
	case fileCustoms:
		shipment = source.nextBelow(w.shipmentCount)
		p.addInsert(declarationTable, shipment, id)
		p.addInsert(eventTable, shipment, id)
	case book:
		shipment = w.shipmentCount + uint64(id)
		p.inserts = append(p.inserts, rowID{table: shipmentTable, id: shipment}, rowID{table: invoiceTable, id: shipment})
	case settle:
		shipment = w.rewrittenInvoices.drawIndex(&source, phase)
		p.target = rowID{table: invoiceTable, id: shipment}
	}
	p.shards = append(p.shards, shardOfID(shipment, w.shardCount))
	if p.kind == book || p.kind == settle {
		w.addPostings(p, &source, phase)
	}
	if w.heavy && p.kind != track {
		p.addHeavyRecords(&source, shipment, id)
	}
}

func (w *Workload) drawKind(source *random, id OperationID) operationKind {
	if w.IsRead(id) {
		return track
	}
	switch percentile := source.nextBelow(100); {
	case percentile < updateStatusPercent:
		return updateStatus
	case percentile < updateStatusPercent+fileCustomsPercent:
		return fileCustoms
	case percentile < updateStatusPercent+fileCustomsPercent+bookPercent:
		return book
	default:
		return settle
	}
}

// IsRead reports whether operation id is a track read.
func (w *Workload) IsRead(id OperationID) bool { return uint64(id)%uint64(w.commitsPerRead+1) == 0 }

// addInsert adds a row whose serial is unique in the run.
func (p *plan) addInsert(rowTable table, shipment uint64, id OperationID) {
	p.inserts = append(p.inserts, rowID{table: rowTable, id: shipment, serial: uint64(id)*maxInserts + uint64(len(p.inserts))})
}

// addPostings adds one account on the shipment's shard and one on each further participant.
func (w *Workload) addPostings(p *plan, source *random, phase Phase) {
	participantCount := source.nextBetween(minParticipants, min(maxParticipants, w.shardCount))
	p.postings = append(p.postings, posting{account: w.accounts.drawInShard(source, phase, p.shards[0])})
	for len(p.shards) < participantCount {
		account := w.accounts.drawIndex(source, phase)
		if shard := w.accounts.shardOfAccount[account]; !slices.Contains(p.shards, shard) {
			amount := int64(source.nextBetween(1, maxAmount))
			p.shards = append(p.shards, shard)
			p.postings = append(p.postings, posting{account: account, amount: amount})
			p.postings[0].amount -= amount
		}
	}
	slices.SortFunc(p.postings, func(left, right posting) int { return cmp.Compare(left.account, right.account) })
}

func (p *plan) addHeavyRecords(source *random, shipment uint64, id OperationID) {
	insertCount := source.nextBetween(minHeavyRecords, maxHeavyRecords)
	if p.rewritesTarget() {
		insertCount--
	}
	for len(p.inserts) < insertCount {
		p.addInsert(attachmentTable, shipment, id)
	}
	if source.nextBelow(100) < documentPercent {
		p.addInsert(documentTable, shipment, id)
	}
}
