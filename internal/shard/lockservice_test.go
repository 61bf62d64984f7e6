package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

func TestLockServiceGrantsQueuedOwnersOnlyWhenWaitersResume(t *testing.T) {
	env, isScheduled := actortest.NewEnv(1), false
	waiters := &waiterQueue{env: env, scheduleResume: func() { isScheduled = true }}
	var owners []uint64
	service := newLockService(env, locks.NewBudget(1<<30), waiters, func(granted lockRequest) { owners = append(owners, granted.request.Owner) })
	requireOwners := func(expected ...uint64) {
		t.Helper()
		if !slices.Equal(owners, expected) {
			t.Fatalf("the grants went to %v, expected %v", owners, expected)
		}
	}
	for owner := range uint64(3) {
		service.receiveLock(1, &wire.Lock{Owner: owner + 1, Keys: [][]byte{[]byte("key")}, TimeoutMs: 3000}, 0)
	}
	service.receiveLock(1, &wire.Lock{Owner: 1, Unlock: true}, 0)
	requireOwners(1)
	waiters.resumeReady()
	requireOwners(1, 2)
	env.Clock += timing.AdvisoryLockTTL
	service.tick()
	waiters.resumeReady()
	requireOwners(1, 2, 3)
	if !isScheduled || waiters.count != 0 {
		t.Fatalf("isScheduled is %t with %d waiters, expected true and none", isScheduled, waiters.count)
	}
}

func TestLocksBeyondTheCallersShareAreSkipped(t *testing.T) {
	const limitBytes, paddingBytes = 1 << 20, 4000
	env, budget, grantCount := actortest.NewEnv(1), locks.NewBudget(limitBytes), 0
	newService := func() *lockService {
		return newLockService(env, budget, &waiterQueue{env: env}, func(lockRequest) { grantCount++ })
	}
	// countLocks requests four times the limit, and returns the number of locks that caller has got.
	countLocks := func(service *lockService, caller uint64) (heldCount int) {
		const requestCount = 4 * limitBytes / paddingBytes
		grantCount = 0
		for index := range requestCount {
			start := fmt.Appendf(nil, "%d/%0*d", caller, paddingBytes, index)
			name := kv.EncodeRangeLock(kv.Range{Start: start, End: kv.GetSuccessor(start)})
			service.receiveLock(1, &wire.Lock{Owner: env.Random() | 1, Caller: caller, Keys: [][]byte{name}}, 0)
			if service.IsHeld(name) {
				heldCount++
			}
		}
		require.Equal(t, requestCount, grantCount)
		return heldCount
	}
	first, second := newService(), newService()
	fullCount := countLocks(first, 1)
	require.Less(t, fullCount*2*paddingBytes, limitBytes)
	require.Zero(t, countLocks(second, 1), "the same caller on another shard")
	require.Greater(t, countLocks(second, 2), fullCount/8)

	second.Close()
	for _, duration := range []time.Duration{timing.AdvisoryLockTTL, timing.SnapshotLifetime} {
		env.Clock += duration
		first.tick()
	}
	require.Equal(t, locks.NewBudget(limitBytes), budget)
}
