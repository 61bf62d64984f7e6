package locks

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Advisory grants expiring locks in the order of their owners' age, so that the
// writers of a hot row run one at a time.
//
// Only an owner without other locks joins a queue, so no row is idle while its owner
// is queued. One with other locks may wait for a single grant of each lock, as the successor of
// a younger owner (wait-die). Waits therefore form no cycle, and the oldest owner never yields.
// An owner with a successor yields instead of requesting more locks, so they form no chain either.
type Advisory struct {
	ttl    time.Duration
	budget *Budget
	keys   map[string]*advisoryLock
	// owners lists the keys that each Owner.Token holds.
	owners map[uint64][]string
	// expiries has an element per grant or renewal, in time order.
	expiries []advisoryExpiry
	// ranges has the names of the range locks, ranked by their owners' priorities.
	ranges intervalTree[string]
	// rangeNames has the name of the lock that an owner holds for each range that it has requested.
	rangeNames map[ownedRange]string
	// successorCounts has the number of locks of which each Owner.Token is the successor.
	successorCounts  map[uint64]int
	former           formerOwners
	commitPriorities commitPriorities
}

// Owner is a transaction that takes advisory locks.
type Owner struct {
	// Token is random, and not zero.
	Token uint64
	// Priority is lower for an older transaction.
	Priority uint64
	// Gateway sent the transaction's latest request.
	Gateway kv.NodeID
	// Caller identifies the clients whose share of the Budget the locks take.
	Caller uint64
	// HoldTime is how long a lock lasts at least after a request for it, if that is above the table's ttl.
	HoldTime time.Duration
}

func (o Owner) isOlderThan(other Owner) bool {
	return cmp.Or(cmp.Compare(o.Priority, other.Priority), cmp.Compare(o.Token, other.Token)) < 0
}

type advisoryLock struct {
	// name is the lock's key in Advisory.keys.
	name                           string
	owner                          Owner
	grantTime, requestTime, expiry time.Duration
	// ownerIndex is the lock's index in Advisory.owners.
	ownerIndex int
	// successor is older than owner, and goes ahead of queue.
	successor *Waiter
	queue     waitQueue
	// writers are resumed at the next release, ahead of successor.
	writers []func()
	// covered has the ranges for which owner holds the lock. It has a second one if that is the range after which the lock is named.
	covered []coveredRange
}

type advisoryExpiry struct {
	key    string
	expiry time.Duration
	caller uint64
}

// Waiter waits for an advisory lock.
type Waiter struct {
	Owner Owner
	// Requested is the argument of FindLockName.
	Requested []byte
	// Resume is called after the grant. It must not call the Advisory.
	Resume      func()
	isOvertaker bool
}

// NewAdvisory returns a table whose locks expire ttl after their last grant.
func NewAdvisory(ttl time.Duration, budget *Budget) *Advisory {
	return &Advisory{
		ttl: ttl, budget: budget, keys: map[string]*advisoryLock{}, owners: map[uint64][]string{}, rangeNames: map[ownedRange]string{}, successorCounts: map[uint64]int{},
	}
}

// IsEmpty reports whether no lock is held.
func (a *Advisory) IsEmpty() bool { return len(a.keys) == 0 }

// IsHeld reports whether key is locked.
func (a *Advisory) IsHeld(key []byte) bool { return a.keys[string(key)] != nil }

// GetOwner returns the owner of the lock on key, or the zero value.
func (a *Advisory) GetOwner(key []byte) Owner {
	if lock := a.keys[string(key)]; lock != nil {
		return lock.owner
	}
	return Owner{}
}

// TryAcquire grants or renews owner's lock on key, the result of FindLockName for requested, unless another owner holds it.
func (a *Advisory) TryAcquire(key, requested []byte, owner Owner, now time.Duration) bool {
	lock := a.keys[string(key)]
	if lock != nil && lock.owner.Token != owner.Token {
		return false
	}
	if lock == nil {
		lock = &advisoryLock{name: string(key)}
		a.keys[lock.name] = lock
	}
	a.grant(lock.name, requested, owner, now)
	return true
}

func (a *Advisory) grant(key string, requested []byte, owner Owner, now time.Duration) {
	lock := a.keys[key]
	if lock.owner.Token != owner.Token {
		lock.ownerIndex = len(a.owners[owner.Token])
		a.owners[owner.Token], lock.owner, lock.grantTime = append(a.owners[owner.Token], key), owner, now
	} else {
		a.budget.addBytes(lock.owner.Caller, -lock.measure())
	}
	lock.owner, lock.requestTime = owner, now
	a.coverRange(key, requested)
	a.budget.addBytes(owner.Caller, lock.measure())
	a.extend(key, now)
}

// Enqueue adds waiter, which holds no other lock, to the queue of key, which must be locked.
func (a *Advisory) Enqueue(key []byte, waiter *Waiter) { a.keys[string(key)].queue.insert(waiter) }

// CanSucceed reports whether owner may wait for key, which must be locked, while it holds other locks.
func (a *Advisory) CanSucceed(key []byte, owner Owner) bool {
	lock := a.keys[string(key)]
	return owner.isOlderThan(lock.owner) && (lock.successor == nil || owner.isOlderThan(lock.successor.Owner))
}

// HasSuccessor reports whether key, which must be locked, has a successor.
func (a *Advisory) HasSuccessor(key []byte) bool { return a.keys[string(key)].successor != nil }

// SetSuccessor makes waiter, which has passed CanSucceed, the next owner of key.
// It returns the current owner, and the successor that it replaces or nil.
func (a *Advisory) SetSuccessor(key []byte, waiter *Waiter) (current Owner, replaced *Waiter) {
	lock := a.keys[string(key)]
	replaced, lock.successor = a.takeSuccessor(lock), waiter
	a.successorCounts[waiter.Owner.Token]++
	return lock.owner, replaced
}

// takeSuccessor removes and returns the successor of lock, or nil.
func (a *Advisory) takeSuccessor(lock *advisoryLock) *Waiter {
	successor := lock.successor
	if lock.successor = nil; successor != nil {
		token := successor.Owner.Token
		if a.successorCounts[token]--; a.successorCounts[token] == 0 {
			delete(a.successorCounts, token)
		}
	}
	return successor
}

// Cancel removes waiter if it still waits for key.
func (a *Advisory) Cancel(key []byte, waiter *Waiter) {
	lock := a.keys[string(key)]
	if lock == nil {
		return
	}
	if lock.successor == waiter {
		a.takeSuccessor(lock)
	} else {
		lock.queue.remove(waiter)
	}
}

// AwaitRelease calls resume when key, which must be locked, is next released. It grants nothing.
func (a *Advisory) AwaitRelease(key []byte, resume func()) {
	lock := a.keys[string(key)]
	lock.writers = append(lock.writers, resume)
}

// GetWriterCount returns the number of AwaitRelease calls that wait for key, which must be locked.
func (a *Advisory) GetWriterCount(key []byte) int { return len(a.keys[string(key)].writers) }

// EstimateWait returns how long owner would be in the queue of key, which must be locked, at its recent pace.
func (a *Advisory) EstimateWait(key []byte, owner Owner) time.Duration {
	return a.keys[string(key)].queue.estimateWait(owner)
}

// HasWaiters reports whether an owner waits for key.
func (a *Advisory) HasWaiters(key []byte) bool {
	lock := a.keys[string(key)]
	return lock != nil && lock.hasWaiters()
}

func (lock *advisoryLock) hasWaiters() bool {
	return lock.successor != nil || len(lock.queue.waiters) > 0
}

// IsAwaited reports whether another owner waits for a lock of token.
func (a *Advisory) IsAwaited(token uint64) bool {
	return slices.ContainsFunc(a.owners[token], func(key string) bool { return a.keys[key].hasWaiters() })
}

// MayReleaseEarly reports whether the locks of token may pass on while its mutations are undecided. A waiting write would
// be overtaken by them, and the next owner of a range or of an unwritten key would not know that it has to wait.
func (a *Advisory) MayReleaseEarly(token uint64, mutations kv.Mutations) bool {
	writtenCount := 0
	for mutation := range mutations.All() {
		if lock := a.keys[string(mutation.Key)]; lock != nil && lock.owner.Token == token && len(lock.writers) == 0 {
			writtenCount++
		}
	}
	return writtenCount == len(a.owners[token])
}

// Release frees all locks of token.
func (a *Advisory) Release(token uint64, now time.Duration) {
	keys := a.owners[token]
	delete(a.owners, token)
	for _, key := range keys {
		a.passOn(key, now)
	}
}

// removeFromOwner takes constant time, by moving the owner's last key to the index of lock.
func (a *Advisory) removeFromOwner(lock *advisoryLock) {
	token := lock.owner.Token
	keys := a.owners[token]
	last := len(keys) - 1
	keys[lock.ownerIndex], a.keys[keys[last]].ownerIndex = keys[last], lock.ownerIndex
	if a.owners[token] = slices.Delete(keys, last, last+1); last == 0 {
		delete(a.owners, token)
	}
}

// passOn resumes the writers of key, and grants its lock to the next owner.
func (a *Advisory) passOn(key string, now time.Duration) {
	lock := a.keys[key]
	for _, resume := range lock.writers {
		resume()
	}
	a.budget.addBytes(lock.owner.Caller, -lock.measure())
	a.uncoverRange(lock)
	next := a.takeSuccessor(lock)
	lock.owner, lock.writers = Owner{}, nil
	lock.queue.recordGrant(now-lock.grantTime, next != nil)
	if next == nil && lock.hasWaiters() {
		next = lock.queue.waiters[0]
		lock.queue.remove(next)
	}
	if next == nil {
		delete(a.keys, key)
		return
	}
	a.grant(key, next.Requested, next.Owner, now)
	next.Resume()
}

// removeFirst deletes values[index] in time proportional to index, because
// waiters mostly expire in the order of their arrival.
func removeFirst[T any](values []T, index int) []T {
	if index >= len(values)/2 {
		return slices.Delete(values, index, index+1)
	}
	copy(values[1:index+1], values[:index])
	clear(values[:1])
	return values[1:]
}
