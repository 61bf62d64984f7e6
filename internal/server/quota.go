package server

import (
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

const (
	// adminReserveDivisor is the part of a quota that only the role admin may use.
	adminReserveDivisor = 16
	// minAdminReserve admits a continuous backup beside one other feed.
	minAdminReserve = 2
	// With a share factor of N, a holder gets N/(N+1) of what the other holders have left.
	defaultShareFactor = 7
	feedShareFactor    = 3
)

// quotaHolder is the owner of units of a quota.
type quotaHolder struct {
	identity security.Identity
	// isAdminService separates operators' calls from those of an application with the same identity.
	isAdminService bool
}

// quota divides a bounded resource so that no holder can take all of it. It is safe for concurrent use.
type quota struct {
	// resource is a plural noun, for error messages.
	resource           string
	limit, shareFactor int

	mutex      sync.Mutex
	totalCount int
	counts     map[quotaHolder]int
}

func newQuota(resource string, limit, shareFactor int) *quota {
	return &quota{resource: resource, limit: limit, shareFactor: shareFactor, counts: map[quotaHolder]int{}}
}

// tryAcquire takes one unit for holder, unless that has reached its share.
func (q *quota) tryAcquire(holder quotaHolder) bool { return q.tryAcquireUnits(holder, 1) }

// tryAcquireUnits takes unitCount units for holder, unless that has reached its share.
func (q *quota) tryAcquireUnits(holder quotaHolder, unitCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	freeCount := q.limit - q.totalCount
	if holder.identity.Role != security.RoleAdmin {
		freeCount -= max(q.limit/adminReserveDivisor, minAdminReserve)
	}
	if q.counts[holder] >= q.shareFactor*freeCount {
		return false
	}
	q.counts[holder] += unitCount
	q.totalCount += unitCount
	return true
}

func (q *quota) release(holder quotaHolder) { q.releaseUnits(holder, 1) }

func (q *quota) releaseUnits(holder quotaHolder, unitCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.totalCount -= unitCount
	if q.counts[holder] -= unitCount; q.counts[holder] == 0 {
		delete(q.counts, holder)
	}
}
