package diskbase

import (
	"slices"
	"sync"
)

// compactionScheduler bounds the compactions of all bases of a node, and
// grants them first come, first served. Shards fill at the same rate, so without
// it they would all compact at once and take every core from transactions.
// While a base is behind, it goes first and twice as many compactions may run.
type compactionScheduler struct {
	concurrency int

	mutex sync.Mutex
	// changed is signaled on every change of the fields below.
	changed *sync.Cond
	// runningCount includes an offer.
	runningCount, behindCount int
	// waiting holds each client at most once.
	waiting []*schedulerClient
	// offered is the client that the granting goroutine is calling.
	offered *schedulerClient
	stopped bool
}

func newCompactionScheduler(concurrency int) *compactionScheduler {
	scheduler := &compactionScheduler{concurrency: concurrency}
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
	return scheduler.runningCount + len(scheduler.waiting)
}

func (scheduler *compactionScheduler) grantCompactions() {
	for client := scheduler.takeNextClient(); client != nil; client = scheduler.takeNextClient() {
		// This may take a database's mutex, which is ordered before ours.
		accepted := client.tryStart()
		scheduler.update(func() {
			if scheduler.offered = nil; !accepted {
				scheduler.runningCount--
			}
		})
	}
}

// takeNextClient waits for a client and a free slot. It returns nil after stop.
func (scheduler *compactionScheduler) takeNextClient() *schedulerClient {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	for !scheduler.stopped {
		limit := scheduler.concurrency
		if scheduler.behindCount > 0 {
			limit *= 2
		}
		if scheduler.runningCount < limit && len(scheduler.waiting) > 0 {
			index := max(slices.IndexFunc(scheduler.waiting, func(client *schedulerClient) bool { return client.isBehind }), 0)
			scheduler.runningCount++
			scheduler.offered = scheduler.waiting[index]
			scheduler.waiting = slices.Delete(scheduler.waiting, index, index+1)
			return scheduler.offered
		}
		scheduler.changed.Wait()
	}
	return nil
}

// schedulerClient is one source of compactions.
type schedulerClient struct {
	scheduler *compactionScheduler
	// tryStart is offered a slot. If it returns true, releaseSlot must follow.
	tryStart     func() bool
	isRegistered bool
	isBehind     bool
}

func (scheduler *compactionScheduler) register(tryStart func() bool) *schedulerClient {
	return &schedulerClient{scheduler: scheduler, tryStart: tryStart, isRegistered: true}
}

// requestSlot queues client for an offer.
func (client *schedulerClient) requestSlot() {
	client.scheduler.update(func() {
		if client.isRegistered && !slices.Contains(client.scheduler.waiting, client) {
			client.scheduler.waiting = append(client.scheduler.waiting, client)
		}
	})
}

func (client *schedulerClient) releaseSlot() {
	client.scheduler.update(func() { client.scheduler.runningCount-- })
}

// setBehind records whether the base approaches the depth that stalls its checkpoints.
func (client *schedulerClient) setBehind(isBehind bool) {
	client.scheduler.update(func() {
		if client.isBehind {
			client.scheduler.behindCount--
		}
		if client.isBehind = isBehind; isBehind {
			client.scheduler.behindCount++
		}
	})
}

func (client *schedulerClient) unregister() {
	client.setBehind(false)
	scheduler := client.scheduler
	scheduler.update(func() {
		client.isRegistered = false
		scheduler.waiting = slices.DeleteFunc(scheduler.waiting, func(other *schedulerClient) bool { return other == client })
		for scheduler.offered == client {
			scheduler.changed.Wait()
		}
	})
}
