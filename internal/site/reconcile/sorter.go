package reconcile

import (
	"cmp"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Sorter puts consecutive pages of the log into commit order. The log is in the order of its IDs,
// and the ID of an entry that was merged from undecided prepares is below its commit timestamp.
// Sorter holds only such entries, so its memory is bounded by the prepares that were in doubt.
type Sorter struct {
	// deferred ascends by commit timestamp.
	deferred []*pb.LostTransaction
}

// AddPage returns the entries of page and of earlier pages that no entry of a later page can precede.
func (s *Sorter) AddPage(page []*pb.LostTransaction) []*pb.LostTransaction {
	if len(page) == 0 {
		return nil
	}
	lastID, _ := parseEntryID(page[len(page)-1].Id)
	entries := slices.Concat(s.deferred, page)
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
