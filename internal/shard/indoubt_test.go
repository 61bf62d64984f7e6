package shard

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func TestInDoubtQueueReturnsOrphansFirstAndRepeatsAfterDelay(t *testing.T) {
	var queue inDoubtQueue
	requireDue := func(now time.Duration, expected ...*transaction) {
		t.Helper()
		for _, next := range append(expected, nil) {
			if due := queue.takeDue(now); due != next {
				t.Fatalf("takeDue(%v) returned %p, expected %p", now, due, next)
			}
		}
	}
	live, decided, orphan := &transaction{coordinator: 1}, &transaction{coordinator: 2}, &transaction{coordinator: 2}
	for _, prepared := range []*transaction{live, decided, orphan} {
		queue.schedule(prepared, 0)
	}
	requireDue(1)
	queue.markOrphans(func(node kv.NodeID) bool { return node == 2 })
	queue.remove(decided)
	requireDue(1, orphan)
	requireDue(timing.ResolutionDelay, live)
	requireDue(timing.ResolutionDelay+1, orphan)
}
