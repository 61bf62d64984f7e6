package locks

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// formerOwners remembers the priorities of the owners that have lost a lock without releasing it, for as long
// as they may commit. A commit's own priority may be younger, because it need not include the time in the queue.
type formerOwners struct {
	byToken map[uint64]formerOwner
	// order has an element per call of add, in time order.
	order []formerOwner
}

type formerOwner struct {
	token, priority, caller uint64
	expiry                  time.Duration
}

func (f *formerOwners) add(owner Owner, budget *Budget, now time.Duration) {
	if f.byToken == nil {
		f.byToken = map[uint64]formerOwner{}
	}
	if added := (formerOwner{owner.Token, owner.Priority, owner.Caller, now + timing.SnapshotLifetime}); f.byToken[owner.Token] != added {
		f.byToken[owner.Token], f.order = added, append(f.order, added)
		budget.addBytes(owner.Caller, formerOwnerBytes)
	}
}

func (f *formerOwners) removeExpired(budget *Budget, now time.Duration) {
	for ; len(f.order) > 0 && f.order[0].expiry <= now; f.order = f.order[1:] {
		budget.addBytes(f.order[0].caller, -formerOwnerBytes)
		if first := f.order[0]; f.byToken[first.token] == first {
			delete(f.byToken, first.token)
		}
	}
}

// GetCommitPriority returns the priority with which a commit by token, whose own is priority, meets the locks of others.
func (a *Advisory) GetCommitPriority(token, priority uint64) uint64 {
	if lockPriority, found := a.findLockPriority(token); found {
		return min(priority, lockPriority)
	}
	return priority
}

// findLockPriority returns the priority of the locks that token holds or has lost.
func (a *Advisory) findLockPriority(token uint64) (priority uint64, found bool) {
	if keys := a.owners[token]; len(keys) > 0 {
		return a.keys[keys[0]].owner.Priority, true
	}
	former, found := a.former.byToken[token]
	return former.priority, found
}

// Renew extends all locks of token, as a request for them does.
func (a *Advisory) Renew(token uint64, now time.Duration) {
	for _, key := range a.owners[token] {
		a.grant(key, nil, a.keys[key].owner, now)
	}
}

// Expire frees the locks whose time is up. Those of a successor stay, because it cannot renew them while it waits.
func (a *Advisory) Expire(now time.Duration) {
	a.former.removeExpired(a.budget, now)
	a.commitPriorities.removeExpired(now)
	for len(a.expiries) > 0 && a.expiries[0].expiry <= now {
		key := a.expiries[0].key
		a.budget.addBytes(a.expiries[0].caller, -a.expiries[0].measure())
		a.expiries[0], a.expiries = advisoryExpiry{}, a.expiries[1:]
		switch lock := a.keys[key]; {
		case lock == nil || lock.expiry > now:
		case now < lock.requestTime+lock.owner.HoldTime || a.successorCounts[lock.owner.Token] > 0:
			a.extend(key, now)
		default:
			a.revoke(key, now)
		}
	}
}

// Preempt passes the lock on key to waiter, if that is still its successor.
func (a *Advisory) Preempt(key []byte, waiter *Waiter, now time.Duration) {
	if lock := a.keys[string(key)]; lock != nil && lock.successor == waiter {
		a.revoke(string(key), now)
	}
}

func (a *Advisory) extend(key string, now time.Duration) {
	lock := a.keys[key]
	if lock.expiry == now+a.ttl {
		return
	}
	lock.expiry = now + a.ttl
	added := advisoryExpiry{lock.name, lock.expiry, lock.owner.Caller}
	a.expiries = append(a.expiries, added)
	a.budget.addBytes(added.caller, added.measure())
}

func (a *Advisory) revoke(key string, now time.Duration) {
	lock := a.keys[key]
	a.former.add(lock.owner, a.budget, now)
	a.removeFromOwner(lock)
	a.passOn(key, now)
}
