package reconcile

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// MaxIDCount bounds an IDSet, which takes 32 bytes per ID.
const MaxIDCount = 10_000_000

// IDSet has the entries that an operator has named. Call Add, then Resolve, then the other methods.
type IDSet struct {
	entries      []entryID
	transactions []kv.TxnID
	// isTaken is parallel to entries.
	isTaken []bool
}

// Add takes the ID of an entry or of a transaction.
func (s *IDSet) Add(text string) error {
	if len(s.entries)+len(s.transactions) == MaxIDCount {
		return fmt.Errorf("one command accepts at most %d IDs", MaxIDCount)
	}
	id, err := parseID(text)
	if err != nil {
		return err
	}
	if id == (entryID{transaction: id.transaction}) {
		s.transactions = append(s.transactions, id.transaction)
	} else {
		s.entries = append(s.entries, id)
	}
	return nil
}

// parseID parses the ID of an entry, or that of a transaction, for which it sets only that field.
func parseID(text string) (entryID, error) {
	if encoded, err := hex.DecodeString(text); err == nil {
		if transaction, isValid := kv.DecodeTxnID(encoded); isValid {
			return entryID{transaction: transaction}, nil
		}
	}
	id, err := parseEntryID(text)
	if err != nil {
		return id, fmt.Errorf("%w, nor a transaction ID of %d hexadecimal digits", err, 2*kv.TxnIDBytes)
	}
	return id, nil
}

// ParseTransactionID takes the ID of a transaction, or of one of its entries.
func ParseTransactionID(text string) (kv.TxnID, error) {
	id, err := parseID(text)
	return id.transaction, err
}

// Resolve replaces each transaction ID by the ID of its entry. Only if there is one, it reads pages, which is the whole log.
func (s *IDSet) Resolve(pages iter.Seq2[[]*pb.LostTransaction, error]) error {
	if len(s.transactions) > 0 {
		slices.SortFunc(s.transactions, kv.TxnID.Compare)
		matches, err := findEntryIDs(slices.Compact(s.transactions), pages)
		if err != nil {
			return err
		}
		s.entries, s.transactions = append(s.entries, matches...), nil
	}
	slices.SortFunc(s.entries, compareEntryIDs)
	s.entries = slices.Compact(s.entries)
	s.isTaken = make([]bool, len(s.entries))
	return nil
}

// findEntryIDs returns the entries in pages of transactions, which ascend. Each must belong to one request.
func findEntryIDs(transactions []kv.TxnID, pages iter.Seq2[[]*pb.LostTransaction, error]) ([]entryID, error) {
	matches := make([]entryID, len(transactions))
	for page, err := range pages {
		if err != nil {
			return nil, err
		}
		for _, entry := range page {
			id, _ := parseEntryID(entry.Id) // The log has formatted it.
			index, isRequested := slices.BinarySearchFunc(transactions, id.transaction, kv.TxnID.Compare)
			switch {
			case !isRequested:
			case matches[index] == entryID{}:
				matches[index] = id
			case id.fingerprint != 0 && id.fingerprint == matches[index].fingerprint:
				// A settled entry leaves its mark when it is joined with a later one.
				matches = append(matches, id)
			default:
				return nil, fmt.Errorf("at least 2 entries have the transaction ID %v: name one, such as %v or %v", id.transaction, matches[index], id)
			}
		}
	}
	if index := slices.Index(matches, entryID{}); index >= 0 {
		return nil, fmt.Errorf("the reconciliation log has no transaction %v", transactions[index])
	}
	return matches, nil
}

// Len returns the number of entries, taken or not.
func (s *IDSet) Len() int { return len(s.entries) }

// Take reports whether the set has the entry with the given ID, and removes it from ListRemaining.
func (s *IDSet) Take(text string) bool {
	id, _ := parseEntryID(text) // The log has formatted it.
	index, isFound := slices.BinarySearchFunc(s.entries, id, compareEntryIDs)
	if isFound {
		s.isTaken[index] = true
	}
	return isFound
}

// ListRemaining iterates in ascending order over the IDs that have not been taken, at most MaxPageSize at a time.
func (s *IDSet) ListRemaining() iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		var page []string
		for index, id := range s.entries {
			if !s.isTaken[index] {
				page = append(page, id.String())
			}
			if len(page) == MaxPageSize || len(page) > 0 && index == len(s.entries)-1 {
				if !yield(page) {
					return
				}
				page = nil
			}
		}
	}
}

func compareEntryIDs(left, right entryID) int {
	return cmp.Or(cmp.Compare(left.timestamp, right.timestamp), left.transaction.Compare(right.transaction), cmp.Compare(left.fingerprint, right.fingerprint))
}
