package diskbase

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// waitingDatabase always has a compaction to run, and reports each grant.
type waitingDatabase struct {
	pebble.DBForCompaction
	grants chan<- pebble.CompactionGrantHandle
}

func (waitingDatabase) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	return true, pebble.WaitingCompaction{}
}

func (db waitingDatabase) Schedule(handle pebble.CompactionGrantHandle) bool {
	db.grants <- handle
	return true
}

func TestDatabaseThatIsBehindGetsAnExtraSlotFirst(t *testing.T) {
	scheduler, grants := newCompactionScheduler(1), make(chan pebble.CompactionGrantHandle, 8)
	defer scheduler.stop()
	var clients []*pebbleScheduler
	for range 3 {
		client := &pebbleScheduler{scheduler: scheduler}
		client.Register(1, waitingDatabase{grants: grants})
		client.TrySchedule()
		clients = append(clients, client)
	}
	requireGrant := func(index int) {
		t.Helper()
		waitUntil(t, "a compaction is granted", func() bool { return len(grants) > 0 })
		if <-grants != clients[index] {
			t.Fatalf("the grant did not go to database %d", index)
		}
	}
	requireGrant(0)
	clients[2].client.setBehind(true)
	requireGrant(2)
	clients[2].client.setBehind(false)
	clients[0].Done()
	clients[2].Done()
	requireGrant(1)
}
