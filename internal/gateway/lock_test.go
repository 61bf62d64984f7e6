package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// submitLockSet locks a key on each of the shards 1 and 3.
func (h *harness) submitLockSet() *reply {
	return h.submitWithoutEpoch(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(3), findKey(1)}, LockOwner: 5}})
}

// requireLocks takes the Locks that were sent. expected has the kind and the shard of each.
func (h *harness) requireLocks(expected string) (locks []*wire.Lock) {
	h.Helper()
	var descriptions []string
	for _, envelope := range actortest.Take[*wire.Lock](h.env) {
		lock, kind := envelope.Message, "queue"
		switch {
		case lock.Unlock:
			kind = "unlock"
		case lock.IsRenewal:
			kind = "renewal"
		case lock.HoldsLocks:
			kind = "request"
		}
		locks, descriptions = append(locks, lock), append(descriptions, fmt.Sprint(kind, " ", lock.Shard))
	}
	requireEqual(h, "locks", strings.Join(descriptions, ", "), expected)
	return locks
}

func (h *harness) grantLocks(locks ...*wire.Lock) {
	for _, lock := range locks {
		h.deliver(2, &wire.ReadResult{Shard: lock.Shard, RequestId: lock.RequestId})
	}
}

func (h *harness) refuseLock(lock *wire.Lock, failure wire.Failure) {
	h.deliver(2, &wire.ReadResult{Shard: lock.Shard, RequestId: lock.RequestId, Failure: failure, FailedKey: lock.Keys[0]})
}

func TestGetReadsAtOrAboveTimestampsOfAllGrants(t *testing.T) {
	// The fetch that runs beside the lock requests returns the epoch 102.
	known, next := kv.Epoch(102).Timestamp(), kv.Epoch(103).Timestamp()
	for grant, expected := range map[kv.Timestamp]kv.Timestamp{known - 9: known, known + 9: known + 9, next: next} {
		h := newHarness(t)
		h.submitLockSet()
		locks := h.requireLocks("request 1, request 3")
		h.answerEpochFetch()
		for range 2 {
			h.deliver(2, &wire.ReadResult{Shard: locks[0].Shard, RequestId: locks[0].RequestId, Timestamp: 1})
		}
		takeMessages[*wire.Read](h, 0)
		h.deliver(2, &wire.ReadResult{Shard: locks[1].Shard, RequestId: locks[1].RequestId, Timestamp: uint64(grant)})
		h.answerEpochFetch()
		requireEqual(t, "read timestamp", takeMessages[*wire.Read](h, 2)[0].Message.Timestamp, uint64(expected))
	}
}

func TestGrantBeforeDecisionIsFollowedByFreshEpoch(t *testing.T) {
	h := newHarness(t)
	h.submitLockSet()
	locks := h.requireLocks("request 1, request 3")
	h.answerEpochFetch()
	for _, lock := range locks {
		h.deliver(2, &wire.ReadResult{Shard: lock.Shard, RequestId: lock.RequestId, Timestamp: 1, HasPendingWrites: true})
	}
	takeMessages[*wire.Read](h, 0)
	h.advance(20 * time.Millisecond)
	requireEqual(t, "the read is above the first epoch", takeMessages[*wire.Read](h, 2)[0].Message.Timestamp > uint64(kv.Epoch(102).Timestamp()), true)
}

func TestGetKeepsPreviousReadPointOnlyIfAllGrantsHaveValues(t *testing.T) {
	for valueCount, expectedReadCount := range map[int]int{1: 2, 2: 0} {
		h := newHarness(t)
		previous := &pb.ReadPoint{Timestamp: uint64(h.epoch.Timestamp()), Timeline: testTimeline}
		result := h.submit(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(1), findKey(3)}, LockOwner: 1, PreviousReadPoint: previous}})
		for index, lock := range takeMessages[*wire.Lock](h, 2) {
			grant := &wire.ReadResult{Shard: lock.Message.Shard, RequestId: lock.Message.RequestId, Timestamp: lock.Message.Read.Timestamp}
			if index < valueCount {
				grant.Values = []*pb.Value{{}}
			}
			h.deliver(2, grant)
		}
		takeMessages[*wire.Read](h, expectedReadCount)
		requireEqual(t, "the read point is kept", result.GetGet().GetReadPoint().GetTimestamp() == previous.Timestamp, expectedReadCount == 0)
	}
}

func TestGetYieldsItsLocksWhileQueuedAndKeepsItsAgeAndDeadline(t *testing.T) {
	h := newHarness(t)
	h.submit(&pb.Request{Begin: &pb.BeginRequest{}})
	result, priority := h.submitLockSet(), uint64(h.epoch.Timestamp())
	locks := h.requireLocks("request 1, request 3")
	h.refuseLock(locks[1], wire.Failure_FAILURE_CONFLICT)
	h.grantLocks(locks[0])
	queued := h.requireLocks("unlock 1, unlock 3, queue 3")[2]
	h.submit(&pb.Request{Begin: &pb.BeginRequest{}})
	h.advance(50 * time.Millisecond)
	h.grantLocks(queued)
	locks = h.requireLocks("request 1, request 3")
	requireEqual(t, "priority", locks[0].Priority, priority)
	requireEqual(t, "TimeoutMs", locks[0].TimeoutMs, 2950)

	h.refuseLock(locks[0], wire.Failure_FAILURE_LOCK_QUEUE_FULL)
	h.requireLocks("unlock 1, unlock 3")
	h.requireError(result, pb.Error_THROTTLED, "queued for the lock")
	requireEqual(t, "LockPriority", result.Error.LockPriority, priority)
}

func TestGetRenewsItsLocksOnceAfterLongWait(t *testing.T) {
	h := newHarness(t)
	h.submitLockSet()
	for range 2 {
		locks := h.requireLocks("request 1, request 3")
		h.advance(timing.LockRenewalAge + 10*time.Millisecond)
		h.grantLocks(locks...)
	}
	h.requireLocks("")
}

func TestWoundMakesGetYieldOnlyWhileItLacksLock(t *testing.T) {
	h := newHarness(t)
	wound := &wire.Wound{Shard: 1, Owner: 5, Key: findKey(1)}
	h.submitLockSet()
	h.grantLocks(h.requireLocks("request 1, request 3")[0])
	h.deliver(2, wound)
	h.deliver(2, wound)
	h.grantLocks(h.requireLocks("unlock 1, unlock 3, queue 1")[2])
	h.grantLocks(h.requireLocks("request 1, request 3")...)
	h.deliver(2, wound)
	h.requireLocks("")
}

func TestCanceledLockWaitEndsGet(t *testing.T) {
	h := newHarness(t)
	result := h.submitLockSet()
	lock := h.requireLocks("request 1, request 3")[0]
	h.deliver(2, &wire.ReadResult{Shard: lock.Shard, RequestId: lock.RequestId, Failure: wire.Failure_FAILURE_CONFLICT})
	h.requireError(result, pb.Error_CONFLICT, "")
	requireEqual(t, "count of woundableCalls", len(h.gateway.calls.woundable), 0)
	h.requireLocks("")
}

func TestGetRenewsGrantedLocksOnlyWhileItWaitsForOthers(t *testing.T) {
	h := newHarness(t)
	h.submitLockSet()
	locks := h.requireLocks("request 1, request 3")
	h.grantLocks(locks[0])
	h.advance(timing.LockRenewalAge)
	h.requireLocks("renewal 1")
	h.refuseLock(locks[1], wire.Failure_FAILURE_CONFLICT)
	h.advance(timing.LockRenewalAge)
	h.requireLocks("unlock 1, unlock 3, queue 3")
}
