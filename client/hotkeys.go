package client

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	maxHotKeyCount = 1024
	// A lock queue counts as full until it has advanced by 1/fullQueueDivisor of its length, or for timing.LateLockRetryDelay.
	fullQueueDivisor = 8
)

// hotKeyTable shares what one transaction has learned about a contended key with the others of its Client, so that
// they send no requests that would fail. Those would delay the lock's owner. See journal/hot-rows.md. The zero value is empty.
type hotKeyTable struct {
	// count is len(keys). While it is zero, no transaction takes mutex.
	count atomic.Int64
	mutex sync.Mutex
	keys  map[string]hotKey
}

type hotKey struct {
	// Until lockingExpiry, a cross-shard commit locks the key before it overwrites it.
	lockingExpiry time.Time
	refusal       lockRefusal
}

// lockRefusal describes the oldest request for which a lock's queue was too long.
type lockRefusal struct {
	expiry   time.Time
	priority uint64
	maxWait  time.Duration
}

// appliesTo reports whether the queue is also too long for a request that may wait for maxWait.
// The tolerance covers callers that have the same timeout.
func (r lockRefusal) appliesTo(maxWait time.Duration, now time.Time) bool {
	return now.Before(r.expiry) && maxWait <= r.maxWait+r.maxWait/fullQueueDivisor
}

func (t *hotKeyTable) isEmpty() bool { return t.count.Load() == 0 }

func (t *hotKeyTable) getEntry(key []byte) hotKey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.keys[string(key)]
}

// updateEntry does nothing for a new key if the table is full.
func (t *hotKeyTable) updateEntry(key []byte, update func(entry *hotKey, now time.Time)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, found := t.keys[string(key)]
	if !found && len(t.keys) == maxHotKeyCount {
		return
	}
	if t.keys == nil {
		t.keys = map[string]hotKey{}
	}
	update(&entry, time.Now())
	t.keys[string(key)] = entry
	t.count.Store(int64(len(t.keys)))
}

func (t *hotKeyTable) removeExpired() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for key, entry := range t.keys {
		if now.After(entry.lockingExpiry) && now.After(entry.refusal.expiry) {
			delete(t.keys, key)
		}
	}
	t.count.Store(int64(len(t.keys)))
}

// requireLocking follows repeated conflicts of a cross-shard commit that overwrites key without reading it.
func (t *hotKeyTable) requireLocking(key []byte) {
	t.updateEntry(key, func(entry *hotKey, now time.Time) { entry.lockingExpiry = now.Add(timing.HotKeyLockingPeriod) })
}

// recordRefusal follows a node's failure of request because of a full lock queue.
func (t *hotKeyTable) recordRefusal(request *pb.GetRequest, failure *Error) {
	t.updateEntry(failure.Key, func(entry *hotKey, now time.Time) {
		maxWait := time.Duration(request.MaxLockWaitMs) * time.Millisecond
		refusal := lockRefusal{expiry: now.Add(min(maxWait/fullQueueDivisor, timing.LateLockRetryDelay)), priority: failure.lockPriority, maxWait: maxWait}
		if !entry.refusal.appliesTo(maxWait, now) {
			entry.refusal = refusal
		} else if refusal.appliesTo(entry.refusal.maxWait, now) {
			entry.refusal.priority = min(entry.refusal.priority, refusal.priority)
		}
		if now.Before(entry.lockingExpiry) {
			entry.lockingExpiry = now.Add(timing.HotKeyLockingPeriod)
		}
	})
}

// predictRefusal returns the failure of request, whose owner has no lock, if the queue of one of its keys
// has just been too long for an older request. Like a node, it gives a first request the priority of epoch.
func (t *hotKeyTable) predictRefusal(request *pb.GetRequest, maxWait time.Duration, epoch kv.Epoch) *Error {
	if t.isEmpty() {
		return nil
	}
	now := time.Now()
	for _, key := range request.Keys[:len(request.Keys)-int(request.UnlockedKeyCount)] {
		refusal, priority := t.getEntry(key).refusal, request.LockPriority
		if priority == 0 {
			priority = max(uint64(epoch.Timestamp()), refusal.priority+1)
		}
		if refusal.appliesTo(maxWait, now) && priority > refusal.priority {
			return &Error{Kind: ErrThrottled, Message: "too many transactions are queued for the lock on a key", Key: bytes.Clone(key), lockPriority: priority}
		}
	}
	return nil
}
