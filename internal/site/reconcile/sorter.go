package reconcile

import (
	"cmp"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// OrderGroup has the bounds of the IDs of the entries with one order_group.
type OrderGroup struct {
	Number int64
	// After is the ID of the entry that was listed before the group's first, or empty. Last is the ID of the group's last.
	After, Last string
}

// OrderIndex finds the order groups in consecutive pages of the log. A Sorter for each group in turn then gives all entries in commit order.
type OrderIndex struct {
	// Groups ascends by Number.
	Groups []OrderGroup
	lastID string
}

// AddPage extends Groups by the entries of page.
func (x *OrderIndex) AddPage(page []*pb.LostTransaction) {
	for _, entry := range page {
		index, isKnown := slices.BinarySearchFunc(x.Groups, entry.OrderGroup, func(group OrderGroup, number int64) int { return cmp.Compare(group.Number, number) })
		if !isKnown {
			x.Groups = slices.Insert(x.Groups, index, OrderGroup{Number: entry.OrderGroup, After: x.lastID})
		}
		x.Groups[index].Last, x.lastID = entry.Id, entry.Id
	}
}

// getKeys returns the part of indexed, the range that the index covers, that has the entries of group.
func (group OrderGroup) getKeys(indexed kv.Range) kv.Range {
	if after, err := parseEntryID(group.After); err == nil {
		indexed.Start = kv.PrefixRange(after.getPrefix()).End
	}
	last, _ := parseEntryID(group.Last)
	return kv.Range{Start: indexed.Start, End: kv.PrefixRange(last.getPrefix()).End}
}

// Sorter puts one order group's entries of consecutive pages into commit order. The log is in the order of its IDs,
// and the ID of an entry that was merged from undecided prepares is below its commit timestamp.
// Sorter holds only such entries, so its memory is bounded by the prepares that were in doubt.
type Sorter struct {
	// Group is the order_group of the entries that are not dropped.
	Group int64
	// deferred ascends by commit timestamp.
	deferred []*pb.LostTransaction
}

// AddPage returns the entries of page and of earlier pages that no entry of a later page can precede.
func (s *Sorter) AddPage(page []*pb.LostTransaction) []*pb.LostTransaction {
	if len(page) == 0 {
		return nil
	}
	lastID, _ := parseEntryID(page[len(page)-1].Id)
	entries := slices.DeleteFunc(slices.Concat(s.deferred, page), func(entry *pb.LostTransaction) bool { return entry.OrderGroup != s.Group })
	slices.SortStableFunc(entries, func(left, right *pb.LostTransaction) int {
		return cmp.Compare(left.CommitTimestamp, right.CommitTimestamp)
	})
	readyCount := len(entries)
	for readyCount > 0 && entries[readyCount-1].CommitTimestamp > uint64(lastID.timestamp) {
		readyCount--
	}
	s.deferred = slices.Clone(entries[readyCount:])
	return entries[:readyCount]
}

// Flush returns the entries that remain after the last page.
func (s *Sorter) Flush() []*pb.LostTransaction {
	entries := s.deferred
	s.deferred = nil
	return entries
}
