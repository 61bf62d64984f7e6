package locks

import (
	"cmp"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// commitPriorityLifetime spans a retry: its backoff, its wait in a queue, and its function.
const commitPriorityLifetime = 2 * timing.SnapshotLifetime

// recentCommits summarizes the recent commits of the owners with one lock priority.
type recentCommits struct {
	maxPriority uint64
	// isLastPriorityExplicit means that the client has set the priority of the last one.
	isLastPriorityExplicit bool
}

// commitPriorities maps a lock priority to the recent commits of its owners.
// A retry has a new token, so only its lock priority identifies it. The zero value is empty.
type commitPriorities struct {
	// An element lasts for one to two times commitPriorityLifetime.
	current, previous map[uint64]recentCommits
	nextRotation      time.Duration
}

func (c *commitPriorities) get(lockPriority uint64) recentCommits {
	return cmp.Or(c.current[lockPriority], c.previous[lockPriority])
}

func (c *commitPriorities) add(lockPriority, commitPriority uint64, isExplicit bool) {
	if c.current == nil {
		c.current = map[uint64]recentCommits{}
	}
	c.current[lockPriority] = recentCommits{max(c.get(lockPriority).maxPriority, commitPriority), isExplicit}
}

func (c *commitPriorities) removeExpired(now time.Duration) {
	if now >= c.nextRotation {
		c.current, c.previous, c.nextRotation = nil, c.current, now+commitPriorityLifetime
	}
}

// RecordCommitPriority notes that token has sent a commit with priority. isExplicit means that the client has set it.
func (a *Advisory) RecordCommitPriority(token, priority uint64, isExplicit bool) {
	if lockPriority, found := a.findLockPriority(token); found {
		a.commitPriorities.add(lockPriority, priority, isExplicit)
	}
}

// HasExplicitPriority reports whether an earlier attempt of owner has shown that its commits keep their priority.
func (a *Advisory) HasExplicitPriority(owner Owner) bool {
	return a.commitPriorities.get(owner.Priority).isLastPriorityExplicit
}

// GetOwnerCommitPriority returns the priority with which the locks of owner meet the commits of other owners. After
// a failed attempt it is at least that of owner's own commits on any shard, so two owners cannot both yield.
func (a *Advisory) GetOwnerCommitPriority(owner Owner) uint64 {
	return max(owner.Priority, a.commitPriorities.get(owner.Priority).maxPriority)
}
