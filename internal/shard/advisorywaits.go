package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

// advisoryWait is an owner's Lock that waits in one queue, or as the successor of one or more locks. An owner has at most one: a second
// one would be granted after the owner has finished, and idle the row for timing.AdvisoryLockTTL.
type advisoryWait struct {
	lockRequest
	Owner     locks.Owner
	startTime time.Duration
	awaited   []*awaitedLock
	// pendingCount is the number of elements of awaited that have not been granted.
	pendingCount int
}

type awaitedLock struct {
	locks.Waiter
	key []byte
}

// advisoryWaitTable holds a leader's advisoryWaits. The zero value is empty.
type advisoryWaitTable struct {
	byOwner map[uint64]*advisoryWait
	// byDeadline lists the owners under the tick of each deadline that they have had. No tick is below nextTick.
	byDeadline map[int64][]uint64
	nextTick   int64
}

// put adds wait, or takes its new deadline.
func (table *advisoryWaitTable) put(wait *advisoryWait) {
	if table.byOwner == nil {
		table.byOwner, table.byDeadline = map[uint64]*advisoryWait{}, map[int64][]uint64{}
	}
	tick := int64((wait.deadline + timing.TickInterval - 1) / timing.TickInterval)
	if tick < table.nextTick || len(table.byDeadline) == 0 {
		table.nextTick = tick
	}
	table.byOwner[wait.Owner.Token], table.byDeadline[tick] = wait, append(table.byDeadline[tick], wait.Owner.Token)
}

// remove returns false if wait has ended before.
func (table *advisoryWaitTable) remove(wait *advisoryWait) bool {
	isWaiting := table.byOwner[wait.Owner.Token] == wait
	if isWaiting {
		delete(table.byOwner, wait.Owner.Token)
	}
	return isWaiting
}

// expire calls cancel, which must call remove, for each wait whose deadline has passed.
func (table *advisoryWaitTable) expire(now time.Duration, cancel func(*advisoryWait)) {
	for ; len(table.byDeadline) > 0 && table.nextTick <= int64(now/timing.TickInterval); table.nextTick++ {
		for _, owner := range table.byDeadline[table.nextTick] {
			if wait := table.byOwner[owner]; wait != nil && wait.deadline <= now {
				cancel(wait)
			}
		}
		delete(table.byDeadline, table.nextTick)
	}
}
