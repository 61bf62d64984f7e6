package locks

import (
	"slices"
	"sort"
	"time"
)

const (
	// minAveragedGrantCount is the lowest time constant of a waitQueue's moving averages.
	minAveragedGrantCount = 32
	// maxOvertakingShare keeps the estimated wait finite.
	maxOvertakingShare = 0.99
)

// waitQueue holds the waiters of one advisory lock, and measures how fast it advances.
type waitQueue struct {
	// waiters is ordered by Priority, and then by arrival.
	waiters []*Waiter
	// overtakerCount is the number of waiters that joined the front half of the queue.
	overtakerCount int

	// meanHoldTime is a moving average over grantCount lock grants.
	meanHoldTime time.Duration
	grantCount   int
	// overtakingShare is the recent share of grants that went to successors and
	// overtakers. Those grants do not shorten the wait at the back of the queue.
	overtakingShare float64
}

func (q *waitQueue) countWaitersAhead(owner Owner) int {
	return sort.Search(len(q.waiters), func(index int) bool { return q.waiters[index].Owner.Priority > owner.Priority })
}

func (q *waitQueue) insert(waiter *Waiter) {
	index := q.countWaitersAhead(waiter.Owner)
	if waiter.isOvertaker = 2*index < len(q.waiters); waiter.isOvertaker {
		q.overtakerCount++
	}
	q.waiters = slices.Insert(q.waiters, index, waiter)
}

func (q *waitQueue) remove(waiter *Waiter) {
	index := slices.Index(q.waiters, waiter)
	if index < 0 {
		return
	}
	if q.waiters = removeFirst(q.waiters, index); waiter.isOvertaker {
		q.overtakerCount--
	}
}

// recordGrant follows a lock grant of the given duration, before the next owner leaves the queue. It
// averages over at least the queue's length, so that a stall adds only its own duration to the estimated wait.
func (q *waitQueue) recordGrant(duration time.Duration, hasSuccessor bool) {
	window := max(len(q.waiters), minAveragedGrantCount)
	q.grantCount = min(q.grantCount+1, window)
	q.meanHoldTime += (duration - q.meanHoldTime) / time.Duration(q.grantCount)
	share := 0.0
	if len(q.waiters) > 0 && (hasSuccessor || q.waiters[0].isOvertaker) {
		share = maxOvertakingShare
	}
	q.overtakingShare += (share - q.overtakingShare) / float64(window)
}

func (q *waitQueue) estimateWait(owner Owner) time.Duration {
	aheadCount := q.countWaitersAhead(owner)
	overtakerCount := min(q.overtakerCount, aheadCount)
	grantCount := float64(overtakerCount) + float64(aheadCount-overtakerCount)/(1-q.overtakingShare)
	return time.Duration(grantCount * float64(q.meanHoldTime))
}
