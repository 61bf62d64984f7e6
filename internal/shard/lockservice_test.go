package shard

import (
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestLockServiceGrantsQueuedOwnersOnlyWhenWaitersResume(t *testing.T) {
	env, isScheduled := actortest.NewEnv(1), false
	waiters := &waiterQueue{env: env, scheduleResume: func() { isScheduled = true }}
	var owners []uint64
	service := newLockService(env, waiters, func(granted lockRequest) { owners = append(owners, granted.request.Owner) })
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
