package gateway

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// oversizedWait is how long a commit is refused before it becomes an exception. A checkpoint may free memory sooner.
	oversizedWait = 2 * time.Second
	// oversizedRetryTimeout ends the reservation of a commit whose client has given up.
	oversizedRetryTimeout = 3 * time.Second
	// oversizedInterval is the time in which the exceptions add up to one largest transaction. A checkpoint can free none earlier.
	oversizedInterval = timing.SnapshotLifetime
)

// oversizedReservation admits the oldest of the commits above a leader's wire.Leaders.MaxWriteBytes, at a bounded
// rate. Smaller writes can keep that limit low for good, although the memory above it is free.
type oversizedReservation struct {
	// priority is that of the oldest refused commit, or zero.
	priority                  uint64
	firstRefusal, lastRefusal time.Duration
	nextAdmission             time.Duration
}

// tryAdmit reports whether the commit with priority may write byteCount bytes now, and otherwise records its refusal.
func (r *oversizedReservation) tryAdmit(priority uint64, byteCount int, now time.Duration) bool {
	if priority == 0 {
		// The attempts of such a commit cannot be told from new commits.
		return false
	}
	if r.priority == 0 || priority < r.priority || now-r.lastRefusal > oversizedRetryTimeout {
		r.priority, r.firstRefusal = priority, now
	}
	if priority != r.priority {
		return false
	}
	if r.lastRefusal = now; now < max(r.firstRefusal+oversizedWait, r.nextAdmission) {
		return false
	}
	r.priority, r.nextAdmission = 0, now+oversizedInterval*time.Duration(byteCount)/kv.MaxTransactionBytes
	return true
}
