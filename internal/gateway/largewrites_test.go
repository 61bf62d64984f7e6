package gateway

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The site is one queue with a fixed rate, and the callers always have another commit.
func TestLargeWriteWindowUsesSiteWithShortQueue(t *testing.T) {
	const commitBytes, duration = 1 << 20, 20 * time.Second
	for _, serviceTime := range []time.Duration{2 * time.Millisecond, 50 * time.Millisecond} {
		w := newLargeWriteWindow()
		var queue []largeWriteShare
		for now := time.Duration(0); now < duration; queue = queue[1:] {
			for share, ok := w.tryAcquire(commitBytes, now); ok; share, ok = w.tryAcquire(commitBytes, now) {
				queue = append(queue, share)
			}
			if delay := time.Duration(len(queue)) * serviceTime; delay == 0 || delay > 2*targetLargeWriteLatency {
				t.Fatalf("at %v the queue takes %v, expected above 0 and at most twice %v", now, delay, targetLargeWriteLatency)
			}
			now += serviceTime
			w.release(queue[0], true, now)
		}
	}
}

func TestSlowCommitAboveWindowIsFollowedByPause(t *testing.T) {
	const latency = targetLargeWriteLatency + time.Second
	w := newLargeWriteWindow()
	share, _ := w.tryAcquire(2*initialLargeWriteWindowBytes, 0)
	w.release(share, true, latency)
	_, ok := w.tryAcquire(minLargeWriteBytes, latency+pauseFactor*time.Second-1)
	requireEqual(t, "a commit starts during the pause", ok, false)
	_, ok = w.tryAcquire(minLargeWriteBytes, latency+pauseFactor*time.Second)
	requireEqual(t, "a commit starts after the pause", ok, true)
}

func TestLargeWriteWaitsAndIsRefusedWhileSmallOneStarts(t *testing.T) {
	h := newHarness(t)
	var results []*reply
	for _, valueBytes := range []int{initialLargeWriteWindowBytes, minLargeWriteBytes, 1} {
		_, request := h.newCommit(0)
		request.Commit.Mutations[0].Value = make([]byte, valueBytes)
		results = append(results, h.submit(request))
	}
	requireEqual(t, "the second prepare is small", len(takeMessages[*wire.Prepare](h, 2)[1].Message.Mutations) < minLargeWriteBytes, true)
	h.advance(timing.LargeWriteWaitTimeout)
	h.requireError(results[1], pb.Error_THROTTLED, "large transactions")
}
