package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
)

// maxLockWaiterCount is the part of maxWaiterCount that the waits for transactions' locks may fill.
const maxLockWaiterCount = maxWaiterCount / 4 * 3

// waitList holds the continuations that wait for one event.
type waitList []func()

// waiterQueue counts a leader's waiting requests, and runs those that can continue. They run only
// in resumeReady, so never inside a lock table or while an entry is being applied.
type waiterQueue struct {
	env actor.Env
	// scheduleResume makes the owner call resumeReady before its batch ends.
	scheduleResume func()
	ready          waitList
	// count includes the elements of all waitLists.
	count int
	// awaitsDecision is set by a wait for a transaction whose decision is not applied, and cleared by the next proposal.
	awaitsDecision bool
}

// wait adds resume to list.
func (q *waiterQueue) wait(list *waitList, resume func()) {
	*list, q.count = append(*list, resume), q.count+1
	// A deferred decision may hold what resume waits for.
	q.scheduleResume()
}

// wake makes the elements of list ready, and empties it.
func (q *waiterQueue) wake(list *waitList) {
	if len(*list) > 0 {
		q.ready, *list = append(q.ready, *list...), nil
		q.scheduleResume()
	}
}

// resumeLater makes resume ready.
func (q *waiterQueue) resumeLater(resume func()) {
	q.wait(&q.ready, resume)
}

// hasCapacityFor reports whether another request may wait for holder. One holder gets at most as many waiters as
// there are free slots, so that a transaction in doubt leaves some to other holders, and all leave some to other waits.
func (q *waiterQueue) hasCapacityFor(holder *transaction) bool {
	return q.hasCapacityBeside(len(holder.waiters))
}

// hasCapacityBeside is hasCapacityFor for any lock, which has waiterCount waiters.
func (q *waiterQueue) hasCapacityBeside(waiterCount int) bool {
	return waiterCount < maxLockWaiterCount-q.count
}

// waitForRelease calls resume after holder has published its writes or released its locks.
func (q *waiterQueue) waitForRelease(holder *transaction, resume func()) {
	start := q.env.Now()
	q.awaitsDecision = q.awaitsDecision || holder.phase == phaseDeciding
	q.wait(&holder.waiters, func() {
		q.env.RecordStage(stagetime.LockWait, start)
		resume()
	})
}

func (q *waiterQueue) resumeReady() {
	ready := q.ready
	q.ready, q.count = nil, q.count-len(ready)
	for _, resume := range ready {
		resume()
	}
}
