package gateway

import (
	"cmp"
	"math/bits"
	"slices"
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
	// Beyond maxOversizedCommitCount, the youngest commits are not recorded.
	maxOversizedCommitCount = 256
	// maxImmediateBytes bounds a caller's debt in immediateQuota, plus half of the other callers' debts.
	maxImmediateBytes = 2 << 20
)

// oversizedReservation admits the commits above a leader's wire.Leaders.MaxWriteBytes at a bounded rate. Smaller writes
// can keep that limit low for good, although the memory above it is free. Size classes share the rate by start-time fair queueing.
type oversizedReservation struct {
	// commits is in ascending order of priority.
	commits   []oversizedCommit
	nextGrant time.Duration
	// Tags count granted bytes. finishTags is indexed by size class.
	lastStartTag int64
	finishTags   [bits.UintSize + 1]int64
	immediate    immediateQuota
}

// immediateQuota admits a few oversized commits of each caller without a refusal, so that a caller
// that writes little does not wait for the memory that another one has filled.
// The callers with a debt get equal shares of half of the oversizedReservation's rate.
type immediateQuota struct {
	debtBytes     map[*Caller]int
	repaymentTime time.Duration
}

func (q *immediateQuota) tryAcquire(caller *Caller, byteCount int, now time.Duration) bool {
	repaidBytes := int(min(now-q.repaymentTime, oversizedInterval)*kv.MaxTransactionBytes/oversizedInterval) / 2 / max(len(q.debtBytes), 1)
	q.repaymentTime = now
	otherBytes := 0
	for debtor, debtBytes := range q.debtBytes {
		if debtBytes -= repaidBytes; debtBytes <= 0 {
			delete(q.debtBytes, debtor)
		} else if q.debtBytes[debtor] = debtBytes; debtor != caller {
			otherBytes += debtBytes
		}
	}
	if q.debtBytes[caller]+byteCount+otherBytes/2 > maxImmediateBytes {
		return false
	}
	if q.debtBytes == nil {
		q.debtBytes = make(map[*Caller]int)
	}
	q.debtBytes[caller] += byteCount
	return true
}

// oversizedCommit is a refused commit whose client retries it.
type oversizedCommit struct {
	priority                  uint64
	byteCount                 int
	firstRefusal, lastRefusal time.Duration
	// grantedBytes is not zero if the next attempt is admitted. The next grant does not wait for that attempt.
	grantedBytes int
}

func (c *oversizedCommit) getSizeClass() int { return bits.Len(uint(c.byteCount)) }

func computeGrantInterval(byteCount int) time.Duration {
	return oversizedInterval * time.Duration(byteCount) / kv.MaxTransactionBytes
}

func (r *oversizedReservation) findCommit(priority uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(r.commits, priority, func(commit oversizedCommit, priority uint64) int { return cmp.Compare(commit.priority, priority) })
}

func (r *oversizedReservation) removeAbandonedCommits(now time.Duration) {
	r.commits = slices.DeleteFunc(r.commits, func(commit oversizedCommit) bool { return now-commit.lastRefusal > oversizedRetryTimeout })
}

// tryAdmitImmediately reports whether caller, which may be nil, has quota for byteCount bytes. Those delay the next grant, so the total rate stays the same.
func (r *oversizedReservation) tryAdmitImmediately(caller *Caller, priority uint64, byteCount int, now time.Duration) bool {
	if caller == nil || !r.immediate.tryAcquire(caller, byteCount, now) {
		return false
	}
	r.removeCommit(priority, byteCount)
	r.removeAbandonedCommits(now)
	// A due grant goes first, or immediate commits could precede every retry.
	r.grantNext(now)
	r.nextGrant = max(r.nextGrant, now) + computeGrantInterval(byteCount)
	return true
}

// tryAdmit reports whether the commit with priority may write byteCount bytes now, and otherwise records its refusal.
func (r *oversizedReservation) tryAdmit(priority uint64, byteCount int, now time.Duration) bool {
	if priority == 0 {
		// The attempts of such a commit cannot be told from new commits.
		return false
	}
	r.removeAbandonedCommits(now)
	index, isFound := r.findCommit(priority)
	if !isFound {
		r.commits = slices.Insert(r.commits, index, oversizedCommit{priority: priority, firstRefusal: now})
	}
	commit := &r.commits[index]
	commit.byteCount, commit.lastRefusal = byteCount, now
	r.grantNext(now)
	if commit.grantedBytes == 0 {
		r.commits = r.commits[:min(len(r.commits), maxOversizedCommitCount)]
		return false
	}
	// An attempt can be larger than the previous one, and two commits can have the same priority.
	r.nextGrant += computeGrantInterval(max(byteCount-commit.grantedBytes, 0))
	r.commits = slices.Delete(r.commits, index, index+1)
	return true
}

// grantNext selects the size class that has had the fewest bytes, and its oldest commit that has waited for oversizedWait.
func (r *oversizedReservation) grantNext(now time.Duration) {
	if now < r.nextGrant {
		return
	}
	var next *oversizedCommit
	for index := range r.commits {
		commit := &r.commits[index]
		if commit.grantedBytes == 0 && now >= commit.firstRefusal+oversizedWait && (next == nil || r.getStartTag(commit) < r.getStartTag(next)) {
			next = commit
		}
	}
	if next != nil {
		r.lastStartTag = r.getStartTag(next)
		r.finishTags[next.getSizeClass()] = r.lastStartTag + int64(next.byteCount)
		next.grantedBytes, r.nextGrant = next.byteCount, now+computeGrantInterval(next.byteCount)
	}
}

func (r *oversizedReservation) getStartTag(commit *oversizedCommit) int64 {
	return max(r.finishTags[commit.getSizeClass()], r.lastStartTag)
}

// removeCommit takes a commit that was admitted without a grant, so that no grant is spent on it.
func (r *oversizedReservation) removeCommit(priority uint64, byteCount int) {
	if index, isFound := r.findCommit(priority); isFound && r.commits[index].byteCount == byteCount {
		r.commits = slices.Delete(r.commits, index, index+1)
	}
}
