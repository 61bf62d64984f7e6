package eventloop

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/server/transport"
)

const (
	selfID          = 1
	testWorkerCount = 2
)

// recorder is an actor that keeps what it receives. Read it after synctest.Wait.
type recorder struct {
	messages []wire.Message
	// calls holds "receive", "tick" and "flush" in call order.
	calls []string
	// prefetched has the announced messages, and maxLead is how far they were ahead of messages.
	prefetched []wire.Message
	maxLead    int
}

func (r *recorder) Receive(_ kv.NodeID, message wire.Message) {
	r.messages, r.calls = append(r.messages, message), append(r.calls, "receive")
}

func (r *recorder) Prefetch(messages []wire.Message) {
	r.prefetched = append(r.prefetched, messages...)
	r.maxLead = max(r.maxLead, len(r.prefetched)-len(r.messages))
}

func (r *recorder) Tick()  { r.calls = append(r.calls, "tick") }
func (r *recorder) Flush() { r.calls = append(r.calls, "flush") }

type recordingOutbox struct{ added, flushed int }

func (o *recordingOutbox) Add(kv.NodeID, wire.Message) { o.added++ }
func (o *recordingOutbox) FlushBetweenPasses()         { o.Flush() }
func (o *recordingOutbox) Flush()                      { o.flushed = o.added }

type testNode struct {
	*Runtime
	recorders      []*recorder
	outbox         recordingOutbox
	observedStates int
}

// runNode runs test on a started node, in virtual time.
func runNode(t *testing.T, test func(*testing.T, *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		n := &testNode{}
		n.Runtime = New(Config{
			Node: selfID, Assignment: actor.Assignment{WorkerCount: testWorkerCount}, Logger: slog.Default(),
			NewOutbox:        func() Outbox { return &n.outbox },
			ObserveSiteState: func(*wire.SiteState) { n.observedStates++ },
		})
		var actors []actor.Actor
		for range n.CountLoops() {
			next := &recorder{}
			n.recorders, actors = append(n.recorders, next), append(actors, next)
		}
		n.Start(actors)
		defer n.Stop()
		test(t, n)
	})
}

// blockLoop occupies a loop until the returned function is called.
func (n *testNode) blockLoop(id actor.ID) (release func()) {
	released := make(chan struct{})
	n.GetLoop(id).Post(func() { <-released })
	synctest.Wait()
	return func() { close(released); synctest.Wait() }
}

func TestLocalMessagesReachTheirActorsOnceAndInOrder(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		const shard = 5
		state, loop := &wire.SiteState{}, n.GetLoop(actor.Agent)
		expected := []wire.Message{state}
		loop.Post(func() { loop.Send(selfID, state) })
		for range 3 * maxBatchEvents {
			message := &wire.Decide{Shard: shard}
			expected = append(expected, message)
			loop.Post(func() { loop.Send(selfID, message) })
		}
		loop.Post(func() { loop.Send(selfID+1, &wire.Decide{}) })
		synctest.Wait()
		for id, received := range n.recorders {
			expectedHere := expected[:1]
			if actor.ID(id) == n.config.Assignment.GetWorker(shard) {
				expectedHere = expected
			}
			if !slices.Equal(received.messages, expectedHere) {
				t.Errorf("actor %d received %d messages, expected %d in order", id, len(received.messages), len(expectedHere))
			}
		}
		if n.outbox.flushed != 1 || n.observedStates != 1 {
			t.Errorf("%d remote messages and %d observed states, expected 1 and 1", n.outbox.flushed, n.observedStates)
		}
	})
}

func TestMessagesArePrefetchedInBoundedGroups(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		loop, worker := n.GetLoop(actor.Agent), n.recorders[n.config.Assignment.GetWorker(0)]
		loop.Post(func() {
			for range 3*actor.MaxPrefetchedCount + 1 {
				loop.Send(selfID, &wire.Decide{})
			}
		})
		synctest.Wait()
		if !slices.Equal(worker.prefetched, worker.messages) || worker.maxLead != actor.MaxPrefetchedCount {
			t.Errorf("%d of %d messages were prefetched, up to %d ahead; expected all, and %d",
				len(worker.prefetched), len(worker.messages), worker.maxLead, actor.MaxPrefetchedCount)
		}
	})
}

func TestBatchDeliversMessagesThenOneTickThenFlush(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		release := n.blockLoop(actor.Agent)
		time.Sleep(5*timing.TickInterval + timing.TickInterval/2)
		n.ReportConnectionLost(2)
		n.ReportConnectionLost(3)
		release()
		expected := []string{"flush", "receive", "receive", "tick", "flush"}
		if calls := n.recorders[actor.Agent].calls; !slices.Equal(calls, expected) {
			t.Errorf("calls are %v, expected %v", calls, expected)
		}
		if now := n.GetLoop(actor.Agent).Now(); now != n.Now() {
			t.Errorf("the batch saw time %s, expected %s", now, n.Now())
		}
	})
}

func TestFullMailboxBlocksDataAndDropsExcessControlMessages(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		release := n.blockLoop(actor.Gateway)
		deliver := func(lane wire.Lane) {
			n.NewReceiver()(transport.Delivery{From: 2, Lane: lane, Messages: []wire.Message{&wire.Vote{}}, Sizes: []int{maxMailboxBytes}})
		}
		deliver(wire.DataLane)
		var delivered atomic.Bool
		go func() { deliver(wire.DataLane); delivered.Store(true) }()
		synctest.Wait()
		if delivered.Load() {
			t.Error("a data message entered a full mailbox")
		}
		for range 2 * overflowFactor {
			deliver(wire.ControlLane)
		}
		posted := false
		n.GetLoop(actor.Gateway).Post(func() { posted = true })
		release()
		if count := len(n.recorders[actor.Gateway].messages); !delivered.Load() || !posted || count != overflowFactor+1 {
			t.Errorf("delivered=%t posted=%t with %d messages, expected %d", delivered.Load(), posted, count, overflowFactor+1)
		}
	})
}

func TestShortJobDoesNotWaitForLongJobs(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		loop, doneCount := n.GetLoop(actor.FirstWorker), 0
		countDone := func() { doneCount++ }
		const longJobCount = 4 * maxIdleJobGoroutines
		loop.Post(func() {
			for range longJobCount {
				loop.Go(func() { time.Sleep(time.Second) }, countDone)
			}
			loop.Go(func() {}, countDone)
		})
		synctest.Wait()
		if doneCount != 1 {
			t.Errorf("%d jobs are done, expected only the short one", doneCount)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		if idleCount := n.jobs.idleCount.Load(); doneCount != longJobCount+1 || idleCount > maxIdleJobGoroutines {
			t.Errorf("%d jobs are done and %d goroutines idle", doneCount, idleCount)
		}
	})
}

func TestFailSendsNothingAndStopsAllLoops(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		failure, loop := errors.New("disk failure"), n.GetLoop(actor.FirstWorker)
		loop.Post(func() {
			loop.Send(selfID+1, &wire.Vote{})
			loop.Fail(failure)
			t.Error("Fail returned")
		})
		synctest.Wait()
		n.GetLoop(actor.Gateway).Post(func() { t.Error("an event ran after the failure") })
		synctest.Wait()
		if cause := context.Cause(n.Context()); !errors.Is(cause, failure) || n.outbox.flushed != 0 {
			t.Errorf("cause %v with %d messages sent, expected %v with none", cause, n.outbox.flushed, failure)
		}
	})
}

func TestRunInParallelReportsAConstructorThatCallsFail(t *testing.T) {
	runtime, failure := New(Config{Assignment: actor.Assignment{WorkerCount: 1}}), errors.New("unreadable base")
	err := runtime.RunInParallel([]func() error{func() error { runtime.GetLoop(actor.FirstWorker).Fail(failure); return nil }})
	if !errors.Is(err, failure) {
		t.Errorf("error is %v, expected %v", err, failure)
	}
}

func TestBatchesAreSpacedOutOnlyUnderLoad(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		// countBatches offers requestRate for a second, and returns a worker's batches in the next one.
		countBatches := func(requestRate int) uint64 {
			const stepsPerSecond = 5000
			loop := n.GetLoop(actor.FirstWorker)
			for step := range 2 * stepsPerSecond {
				if step == stepsPerSecond {
					loop.Stats.BatchCount.Store(0)
				}
				n.CountRequests(requestRate / stepsPerSecond)
				loop.Post(func() {})
				time.Sleep(time.Second / stepsPerSecond)
			}
			return loop.Stats.BatchCount.Load()
		}
		// The lower rate paces the loop's own goroutine, and the higher one runs it in passes.
		for requestRate, expected := range map[int]uint64{15_000: 4000, 25_000: 1000, 60_000: 500} {
			if count := countBatches(requestRate); count < expected-1 || count > expected+1 {
				t.Errorf("%d batches per second at %d requests per second, expected %d", count, requestRate, expected)
			}
		}
		if count := countBatches(0); count < 5000 {
			t.Errorf("%d batches for 5000 events without load, expected one each", count)
		}
	})
}
