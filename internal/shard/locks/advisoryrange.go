package locks

import (
	"bytes"
	"math"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// The advisory lock on a range is requested under a name from kv.EncodeRangeLock. A request joins the
// queue of any lock that overlaps its range, and a lock covers the range of its current owner. Two
// queues can thus come to cover the same keys, and then the older owner's writes go first.

// ownedRange is an encoded range with the token of the owner that has requested it.
type ownedRange struct {
	token     uint64
	requested string
}

// FindLockName returns the name of the lock that owner needs for requested, a key or an encoded range.
func (a *Advisory) FindLockName(requested []byte, owner Owner) []byte {
	keys, isRange := kv.DecodeRangeLock(requested)
	if !isRange {
		return requested
	}
	if name, isHeld := a.rangeNames[ownedRange{owner.Token, string(requested)}]; isHeld {
		return []byte(name)
	}
	if name, found := a.findRangeLock(span{Range: keys}, owner.Token, math.MaxUint64); found {
		return name
	}
	return requested
}

// FindRangeLock returns the name of a range lock over key whose owner is not token, and has a priority of at most maxPriority.
func (a *Advisory) FindRangeLock(key []byte, token, maxPriority uint64) (name []byte, found bool) {
	return a.findRangeLock(newKeySpan(key), token, maxPriority)
}

func (a *Advisory) findRangeLock(query span, token, maxPriority uint64) ([]byte, bool) {
	name, found := a.ranges.find(query, maxPriority, token)
	return []byte(name), found
}

// coveredRange is an encoded range with its element of Advisory.ranges.
type coveredRange struct {
	requested []byte
	interval  *interval[string]
}

// coverRange makes the lock with name cover what its owner has requested, if that is a range that the owner lacks.
func (a *Advisory) coverRange(name string, requested []byte) {
	if _, isRange := kv.DecodeRangeLock(requested); !isRange {
		return
	}
	lock := a.keys[name]
	if slices.ContainsFunc(lock.covered, func(covered coveredRange) bool { return bytes.Equal(covered.requested, requested) }) {
		return
	}
	requested = bytes.Clone(requested)
	keys, _ := kv.DecodeRangeLock(requested)
	lock.covered = append(lock.covered, coveredRange{requested, a.ranges.insertOwned(span{Range: keys}, lock.owner.Priority, lock.owner.Token, name)})
	a.rangeNames[ownedRange{lock.owner.Token, string(requested)}] = name
}

func (a *Advisory) uncoverRange(lock *advisoryLock) {
	for _, covered := range lock.covered {
		a.ranges.remove(covered.interval)
		delete(a.rangeNames, ownedRange{lock.owner.Token, string(covered.requested)})
	}
	lock.covered = nil
}

// GetRequested returns the key or first encoded range for which the owner holds the lock with name.
func (a *Advisory) GetRequested(name []byte) []byte {
	if covered := a.keys[string(name)].covered; len(covered) > 0 {
		return covered[0].requested
	}
	return name
}
