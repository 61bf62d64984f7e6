package reconcile

import (
	"cmp"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// IsRestored reports whether entry is from a backup. Such entries precede all
// of this deployment's in the commit order, although their timestamps may be higher.
func IsRestored(entry *pb.LostTransaction) bool { return entry.ForkTimestamp == 0 }

// isBefore reports whether left precedes right in the commit order by more than their transaction IDs.
func isBefore(left, right *pb.LostTransaction) bool {
	if IsRestored(left) != IsRestored(right) {
		return IsRestored(left)
	}
	return left.CommitTimestamp < right.CommitTimestamp
}

// Sorter puts either the restored or the other entries of consecutive pages into commit order. The log is in the order of its IDs,
// and the ID of an entry that was merged from undecided prepares is below its commit timestamp.
// Sorter holds only such entries, so its memory is bounded by the prepares that were in doubt.
type Sorter struct {
	// SelectsRestored chooses the entries. Two passes over the log, the first with it set, give all in commit order.
	SelectsRestored bool
	// deferred ascends by commit timestamp.
	deferred []*pb.LostTransaction
}

// AddPage returns the entries of page and of earlier pages that no entry of a later page can precede.
func (s *Sorter) AddPage(page []*pb.LostTransaction) []*pb.LostTransaction {
	if len(page) == 0 {
		return nil
	}
	lastID, _ := parseEntryID(page[len(page)-1].Id)
	entries := slices.DeleteFunc(slices.Concat(s.deferred, page), func(entry *pb.LostTransaction) bool { return IsRestored(entry) != s.SelectsRestored })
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
