package locks

import (
	"cmp"
	"slices"
	"time"
)

// Advisory grants expiring locks in arrival order, so that the writers of a hot
// row take turns. An owner is a client's random token.
type Advisory struct {
	ttl  time.Duration
	keys map[string]*advisoryLock
	// owners lists the keys that each owner holds.
	owners map[uint64][]string
	// expiries has an element per grant or renewal, in time order.
	expiries []advisoryExpiry
}

type advisoryLock struct {
	owner   uint64
	expiry  time.Duration
	waiters []*Waiter
	// writers are resumed at the next release, ahead of waiters.
	writers []func()
	// meanTurn is a moving average of the time from turnStart to the release.
	turnStart, meanTurn time.Duration
}

// turnSampleCount is the time constant of advisoryLock.meanTurn.
const turnSampleCount = 32

type advisoryExpiry struct {
	key    string
	expiry time.Duration
}

// Waiter is queued on an advisory lock.
type Waiter struct {
	// Owner is granted the lock when its turn comes.
	Owner uint64
	// Deadline is when the waiter's turn is given up: it is then resumed without the lock.
	// It may be changed while the waiter is queued.
	Deadline time.Duration
	// HasPriority queues the waiter ahead of all that lack it.
	HasPriority bool
	Resume      func()
}

// NewAdvisory returns a table whose locks expire ttl after their last grant.
func NewAdvisory(ttl time.Duration) *Advisory {
	return &Advisory{ttl: ttl, keys: map[string]*advisoryLock{}, owners: map[uint64][]string{}}
}

// IsEmpty reports whether no lock is held.
func (a *Advisory) IsEmpty() bool { return len(a.keys) == 0 }

// IsHeldByOther reports whether key is locked by an owner other than owner.
func (a *Advisory) IsHeldByOther(key []byte, owner uint64) bool {
	lock := a.keys[string(key)]
	return lock != nil && lock.owner != 0 && lock.owner != owner
}

// TryAcquire grants or renews owner's lock on key, unless another owner holds it.
func (a *Advisory) TryAcquire(key []byte, owner uint64, now time.Duration) bool {
	if a.IsHeldByOther(key, owner) {
		return false
	}
	name := string(key)
	if a.keys[name] == nil {
		a.keys[name] = &advisoryLock{}
	}
	a.grant(name, owner, now)
	return true
}

func (a *Advisory) grant(key string, owner uint64, now time.Duration) {
	lock := a.keys[key]
	if lock.owner != owner {
		a.owners[owner], lock.turnStart = append(a.owners[owner], key), now
	}
	lock.owner, lock.expiry = owner, now+a.ttl
	a.expiries = append(a.expiries, advisoryExpiry{key, lock.expiry})
}

// Enqueue adds waiter to the queue of key, which must be locked.
func (a *Advisory) Enqueue(key []byte, waiter *Waiter) {
	lock := a.keys[string(key)]
	index := len(lock.waiters)
	if waiter.HasPriority {
		for index = 0; index < len(lock.waiters) && lock.waiters[index].HasPriority; {
			index++
		}
	}
	lock.waiters = slices.Insert(lock.waiters, index, waiter)
}

// AwaitRelease calls resume when key, which must be locked, is next released. It grants nothing.
func (a *Advisory) AwaitRelease(key []byte, resume func()) {
	lock := a.keys[string(key)]
	lock.writers = append(lock.writers, resume)
}

// EstimateWait returns how long the queue of key, which must be locked, takes at its recent pace.
func (a *Advisory) EstimateWait(key []byte) time.Duration {
	lock := a.keys[string(key)]
	return time.Duration(len(lock.waiters)) * lock.meanTurn
}

// CountWaiters returns the length of the queue of key, which must be locked.
func (a *Advisory) CountWaiters(key []byte) int { return len(a.keys[string(key)].waiters) }

// IsAwaited reports whether another owner is queued for a lock of owner.
func (a *Advisory) IsAwaited(owner uint64) bool {
	return slices.ContainsFunc(a.owners[owner], func(key string) bool { return len(a.keys[key].waiters) > 0 })
}

// Release frees all locks of owner.
func (a *Advisory) Release(owner uint64, now time.Duration) {
	keys := a.owners[owner]
	delete(a.owners, owner)
	for _, key := range keys {
		if lock := a.keys[key]; lock != nil && lock.owner == owner {
			a.passOn(key, now)
		}
	}
}

// Expire frees the locks whose time is up.
func (a *Advisory) Expire(now time.Duration) {
	for len(a.expiries) > 0 && a.expiries[0].expiry <= now {
		key := a.expiries[0].key
		a.expiries = a.expiries[1:]
		lock := a.keys[key]
		if lock == nil || lock.expiry > now {
			continue
		}
		a.owners[lock.owner] = removeFirst(a.owners[lock.owner], slices.Index(a.owners[lock.owner], key))
		if len(a.owners[lock.owner]) == 0 {
			delete(a.owners, lock.owner)
		}
		a.passOn(key, now)
	}
}

// passOn resumes the waiters of key up to the next owner, which gets the lock.
func (a *Advisory) passOn(key string, now time.Duration) {
	lock := a.keys[key]
	turn := now - lock.turnStart
	lock.owner, lock.meanTurn = 0, cmp.Or(lock.meanTurn, turn)
	lock.meanTurn += (turn - lock.meanTurn) / turnSampleCount
	for _, resume := range lock.writers {
		resume()
	}
	lock.writers = nil
	for len(lock.waiters) > 0 && lock.owner == 0 {
		waiter := lock.waiters[0]
		lock.waiters[0] = nil
		lock.waiters = lock.waiters[1:]
		if now < waiter.Deadline {
			a.grant(key, waiter.Owner, now)
		}
		waiter.Resume()
	}
	if lock.owner == 0 && a.keys[key] == lock {
		delete(a.keys, key)
	}
}

// removeFirst deletes values[index] in time proportional to index, because
// locks mostly expire in the order of acquisition.
func removeFirst[T any](values []T, index int) []T {
	if index >= len(values)/2 {
		return slices.Delete(values, index, index+1)
	}
	copy(values[1:index+1], values[:index])
	clear(values[:1])
	return values[1:]
}
