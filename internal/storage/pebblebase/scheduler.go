package pebblebase

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler bounds the compactions of all databases of a node, and
// grants them first come, first served. Shards fill at the same rate, so without
// it they would all compact at once and take every core from transactions.
type compactionScheduler struct {
	concurrency int

	mutex sync.Mutex
	// changed is signaled on every change of the fields below.
	changed   *sync.Cond
	freeCount int
	// waiting holds each client at most once.
	waiting []*schedulerClient
	// offered is the client whose database the granting goroutine is calling.
	offered *schedulerClient
	stopped bool
}

func newCompactionScheduler(concurrency int) *compactionScheduler {
	scheduler := &compactionScheduler{concurrency: concurrency, freeCount: concurrency}
	scheduler.changed = sync.NewCond(&scheduler.mutex)
	go scheduler.grantCompactions()
	return scheduler
}

// update runs change under the mutex.
func (scheduler *compactionScheduler) update(change func()) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	change()
	scheduler.changed.Broadcast()
}

func (scheduler *compactionScheduler) stop() { scheduler.update(func() { scheduler.stopped = true }) }

func (scheduler *compactionScheduler) countPending() int {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	return scheduler.concurrency - scheduler.freeCount + len(scheduler.waiting)
}

func (scheduler *compactionScheduler) grantCompactions() {
	for client := scheduler.takeNextClient(); client != nil; client = scheduler.takeNextClient() {
		// These calls take the database's mutex, which is ordered before ours.
		isWaiting, _ := client.db.GetWaitingCompaction()
		accepted := isWaiting && client.db.Schedule(client)
		scheduler.update(func() {
			if scheduler.offered = nil; !accepted {
				scheduler.freeCount++
			}
		})
	}
}

// takeNextClient waits for a client and a free slot. It returns nil after stop.
func (scheduler *compactionScheduler) takeNextClient() *schedulerClient {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	for !scheduler.stopped {
		if scheduler.freeCount > 0 && len(scheduler.waiting) > 0 {
			scheduler.freeCount--
			scheduler.offered, scheduler.waiting = scheduler.waiting[0], scheduler.waiting[1:]
			return scheduler.offered
		}
		scheduler.changed.Wait()
	}
	return nil
}

// schedulerClient is the pebble.CompactionScheduler of one database, and the
// pebble.CompactionGrantHandle of its compactions.
type schedulerClient struct {
	scheduler    *compactionScheduler
	db           pebble.DBForCompaction
	isRegistered bool
}

func (scheduler *compactionScheduler) newClient() *schedulerClient {
	return &schedulerClient{scheduler: scheduler}
}

// enqueue requires the scheduler's mutex.
func (client *schedulerClient) enqueue() {
	if client.isRegistered && !slices.Contains(client.scheduler.waiting, client) {
		client.scheduler.waiting = append(client.scheduler.waiting, client)
	}
}

func (client *schedulerClient) Register(_ int, db pebble.DBForCompaction) {
	client.scheduler.update(func() { client.db, client.isRegistered = db, true })
}

func (client *schedulerClient) Unregister() {
	scheduler := client.scheduler
	scheduler.update(func() {
		client.isRegistered = false
		scheduler.waiting = slices.DeleteFunc(scheduler.waiting, func(other *schedulerClient) bool { return other == client })
		for scheduler.offered == client {
			scheduler.changed.Wait()
		}
	})
}

// TrySchedule always declines, and leaves the grant to the granting goroutine.
func (client *schedulerClient) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	client.scheduler.update(client.enqueue)
	return false, nil
}

// Done queues the database again, because one compaction may make another due.
func (client *schedulerClient) Done() {
	client.scheduler.update(func() {
		client.scheduler.freeCount++
		client.enqueue()
	})
}

// The scheduler counts compactions, not their CPU time or bytes.

func (*schedulerClient) UpdateGetAllowedWithoutPermission()                {}
func (*schedulerClient) Started()                                          {}
func (*schedulerClient) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*schedulerClient) CumulativeStats(pebble.CompactionGrantHandleStats) {}
