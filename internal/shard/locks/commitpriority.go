package locks

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// commitPriorityLifetime spans a retry: its backoff, its wait in a queue, and its function.
const commitPriorityLifetime = 2 * timing.SnapshotLifetime

// commitPriorities maps a lock priority to the highest priority that a recent commit of its owners has had.
// A retry has a new token, so only its lock priority identifies it. The zero value is empty.
type commitPriorities struct {
	// An element lasts for one to two times commitPriorityLifetime.
	current, previous map[uint64]uint64
	nextRotation      time.Duration
}

func (c *commitPriorities) get(lockPriority uint64) uint64 {
	return max(c.current[lockPriority], c.previous[lockPriority])
}

func (c *commitPriorities) add(lockPriority, commitPriority uint64) {
	if c.current == nil {
		c.current = map[uint64]uint64{}
	}
	c.current[lockPriority] = max(c.get(lockPriority), commitPriority)
}

func (c *commitPriorities) removeExpired(now time.Duration) {
	if now >= c.nextRotation {
		c.current, c.previous, c.nextRotation = nil, c.current, now+commitPriorityLifetime
	}
}

// RecordCommitPriority notes that token has sent a commit with priority, for GetOwnerCommitPriority.
func (a *Advisory) RecordCommitPriority(token, priority uint64) {
	if lockPriority := a.GetCommitPriority(token, priority); lockPriority < priority {
		a.commitPriorities.add(lockPriority, priority)
	}
}

// GetOwnerCommitPriority returns the priority with which the locks of owner meet the commits of other owners. After
// a failed attempt it is at least that of owner's own commits on any shard, so two owners cannot both yield.
func (a *Advisory) GetOwnerCommitPriority(owner Owner) uint64 {
	return max(owner.Priority, a.commitPriorities.get(owner.Priority))
}
