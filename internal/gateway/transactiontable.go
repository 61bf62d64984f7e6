package gateway

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// transactionTable holds the transactions in progress by their key. The zero value is empty.
type transactionTable struct {
	// byID has the first of the transactions with one ID. The others follow through transaction.nextWithID.
	byID kv.TxnMap[*transaction]
}

// find returns nil unless the table has a transaction with key.
func (table *transactionTable) find(key transactionKey) *transaction {
	t, _ := table.byID.Get(key.id)
	for t != nil && t.fingerprint != key.fingerprint {
		t = t.nextWithID
	}
	return t
}

// add requires that the table has no transaction with the key of t.
func (table *transactionTable) add(t *transaction) { t.nextWithID = table.byID.Swap(t.id, t) }

// remove requires that the table has t.
func (table *transactionTable) remove(t *transaction) {
	first := table.byID.Take(t.id)
	for link := &first; ; link = &(*link).nextWithID {
		if *link == t {
			*link, t.nextWithID = t.nextWithID, nil
			break
		}
	}
	if first != nil {
		table.byID.Put(t.id, first)
	}
}
