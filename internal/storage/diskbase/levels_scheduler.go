package diskbase

import "github.com/cockroachdb/pebble/v2"

// pebbleScheduler is the pebble.CompactionScheduler of one database, and the
// pebble.CompactionGrantHandle of its compactions.
type pebbleScheduler struct {
	scheduler *compactionScheduler
	// client is set by Register.
	client *schedulerClient
}

func (s *pebbleScheduler) Register(_ int, db pebble.DBForCompaction) {
	s.client = s.scheduler.register(func() bool {
		isWaiting, _ := db.GetWaitingCompaction()
		return isWaiting && db.Schedule(s)
	})
}

func (s *pebbleScheduler) Unregister() { s.client.unregister() }

// TrySchedule always declines, and leaves the grant to the granting goroutine.
func (s *pebbleScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.client != nil {
		s.client.requestSlot()
	}
	return false, nil
}

// Done queues the database again, because one compaction may make another due.
func (s *pebbleScheduler) Done() {
	s.client.requestSlot()
	s.client.releaseSlot()
}

// The scheduler counts compactions, not their CPU time or bytes.

func (*pebbleScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*pebbleScheduler) Started()                                          {}
func (*pebbleScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*pebbleScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
