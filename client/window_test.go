package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// windowFixture simulates a node that admits callLimit calls per tick, and refuses the rest.
type windowFixture struct {
	t                           *testing.T
	conn                        *connection
	callLimit                   int
	admittedCount, refusalCount int
}

func runWindowTest(t *testing.T, callLimit int, test func(*testing.T, *windowFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &windowFixture{t: t, conn: newConnection(t.Context(), "node", nil), callLimit: callLimit}
		f.startReads(t.Context(), 3*callLimit)
		f.advance(timing.ClientTickInterval)
		f.admittedCount, f.refusalCount = 0, 0
		test(t, f)
	})
}

// startReads returns the last read.
func (f *windowFixture) startReads(ctx context.Context, count int) (last *exchange) {
	for range count {
		last = &exchange{ctx: ctx}
		last.start(f.conn, &pb.Request{Get: &pb.GetRequest{}})
	}
	return last
}

func (f *windowFixture) advance(duration time.Duration) {
	for range duration / timing.ClientTickInterval {
		var sent pb.BatchRequest
		if buffer := f.conn.batch.take(); buffer != nil {
			require.NoError(f.t, sent.UnmarshalVT(buffer))
		}
		time.Sleep(timing.ClientTickInterval)
		var responses []*pb.Response
		for index, request := range sent.Requests {
			if responses = append(responses, &pb.Response{Id: request.Id}); index < f.callLimit {
				f.admittedCount++
			} else {
				f.refusalCount++
				responses[index].Error = &pb.Error{Code: pb.Error_THROTTLED, NodeOverloaded: true}
			}
		}
		f.conn.claimCalls(responses, nil)
		f.conn.expireCalls()
	}
}

func isAdmitted(e *exchange) bool {
	return e.calls[0].response != nil && e.calls[0].response.Error == nil
}

func TestFourfoldOverloadKeepsGoodputAndLeavesNoBacklog(t *testing.T) {
	const callLimit, tickCount = 100, int(time.Minute / timing.ClientTickInterval)
	runWindowTest(t, callLimit, func(t *testing.T, f *windowFixture) {
		for range tickCount {
			f.startReads(t.Context(), 4*callLimit)
			f.advance(timing.ClientTickInterval)
		}
		requireEqual(t, "admittedCount", f.admittedCount, callLimit*tickCount)
		if f.refusalCount > f.admittedCount/20 {
			t.Fatalf("the node refused %d calls and admitted %d, expected at most 5%%", f.refusalCount, f.admittedCount)
		}
		f.advance(timing.OverloadQueueTimeout + 2*timing.ClientTickInterval)
		requireEqual(t, "pending calls after the overload", f.conn.pending.count, 0)
		f.advance(time.Second)
		requireEqual(t, "window size without refusals", f.conn.window.size, 0)
	})
}

func TestWindowSendsContinuingWorkThenRetriesThenOldest(t *testing.T) {
	runWindowTest(t, minWindowSize, func(t *testing.T, f *windowFixture) {
		f.callLimit = 1000
		older, newer := f.startReads(t.Context(), 2*minWindowSize-1), f.startReads(t.Context(), 1)
		retry, commit := &exchange{ctx: t.Context(), isRetry: true}, &exchange{ctx: t.Context()}
		retry.start(f.conn, &pb.Request{Get: &pb.GetRequest{}})
		commit.start(f.conn, &pb.Request{Commit: &pb.CommitRequest{ReadKeys: [][]byte{[]byte("key")}}})
		for _, expected := range [][4]bool{{true}, {true, true, true}, {true, true, true, true}} {
			f.advance(timing.ClientTickInterval)
			requireEqual(t, "admitted calls", [4]bool{isAdmitted(commit), isAdmitted(retry), isAdmitted(older), isAdmitted(newer)}, expected)
		}
	})
}

func TestWindowFollowsRecoveredNode(t *testing.T) {
	runWindowTest(t, minWindowSize, func(t *testing.T, f *windowFixture) {
		f.callLimit = 10_000
		last := f.startReads(t.Context(), 10_000)
		f.advance(1500 * time.Millisecond)
		requireEqual(t, "the last read is admitted", isAdmitted(last), true)
	})
}

func TestQueuedRequestFailsDefinitelyBeforeItsDeadlineOrWithItsConnection(t *testing.T) {
	runWindowTest(t, minWindowSize, func(t *testing.T, f *windowFixture) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		expiring, disconnected := f.startReads(ctx, 10_000), f.startReads(t.Context(), 1000)
		f.advance(2 * time.Second)
		requireEqual(t, "failure before timing.MaxDeadlineMargin", expiring.calls[0].failure, nil)
		f.advance(timing.ClientTickInterval)
		requireEqual(t, "isDefinite after the expiry", requireErrorKind(t, expiring.calls[0].failure, ErrThrottled).isDefinite(), true)
		f.conn.lastSentID = f.conn.lastID
		f.conn.failPendingCalls("closed")
		requireEqual(t, "isDefinite after the disconnection", disconnected.calls[0].failure.isDefinite(), true)
		requireEqual(t, "queuedBytes", f.conn.window.queuedBytes, 0)
	})
}

func TestStalledNodeGetsOnlyLinearGrowth(t *testing.T) {
	runWindowTest(t, 1000, func(t *testing.T, f *windowFixture) {
		f.startReads(t.Context(), 10_000)
		for range unlimitedTicks {
			f.conn.expireCalls()
		}
		if size, limit := f.conn.window.size, f.callLimit+unlimitedTicks*minWindowSize; size <= f.callLimit || size > limit {
			t.Fatalf("the window size is %d, expected it in (%d, %d]", size, f.callLimit, limit)
		}
	})
}
