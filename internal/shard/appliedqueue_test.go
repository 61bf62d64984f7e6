package shard

import (
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestAppliedQueueResumesOnlyWaitersThatAreReached(t *testing.T) {
	applied, resumed, requested := kv.Timestamp(10), []kv.Timestamp{}, []kv.Timestamp{}
	queue := appliedQueue{
		env: actortest.NewEnv(1), getApplied: func() kv.Timestamp { return applied },
		requestClose: func(timestamp kv.Timestamp) { requested = append(requested, timestamp) },
	}
	for _, timestamp := range []kv.Timestamp{30, 20, 10} {
		queue.waitUntilApplied(timestamp, func() { resumed = append(resumed, timestamp) })
	}
	applied = 20
	queue.resumeWaiters()
	if !slices.Equal(resumed, []kv.Timestamp{10, 20}) || !slices.Equal(requested, []kv.Timestamp{30, 20}) {
		t.Fatalf("resumed %d and requested %d, expected [10 20] and [30 20]", resumed, requested)
	}
}
