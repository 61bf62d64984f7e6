package sim

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// entryTimeTolerance is the documented accuracy of an entry's commit time.
const entryTimeTolerance = 200 * time.Millisecond

// checkEntryTime requires that entry dates t between its submission and its acknowledgment.
func (s *simulation) checkEntryTime(t *transaction, entry *pb.LostTransaction) {
	hasClockJumped := slices.ContainsFunc(s.machines, func(m *machine) bool { return m.wallClockOffset != 0 })
	mayHaveCommittedAgain := s.faults.historyLoss != nil && t.submitCount > 1
	if !t.isAcknowledged || !entry.Complete || hasClockJumped || mayHaveCommittedAgain {
		return
	}
	s.counts["entry with a checked time"]++
	if clock := time.UnixMilli(entry.CommitUnixMs).Sub(wallClockStart); clock < t.submitClock-entryTimeTolerance || clock > t.acknowledgeClock+entryTimeTolerance {
		s.fail("P8 export", "entry %s has the time %v, but was sent at %v and acknowledged at %v", entry.Id, clock, t.submitClock, t.acknowledgeClock)
	}
}
