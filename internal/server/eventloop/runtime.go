// Package eventloop runs a node's actors, and connects them to each other and to the transport.
//
// At light load, each event wakes the goroutine of its actor. A busy node instead runs in passes, each of
// which reads the sockets, runs the gateway and the workers, and writes the sockets. The agent never does.
//
// Invariants:
//   - A loop never waits for another loop, a socket or a job. Local sends and
//     Post therefore never block, and the loops cannot deadlock.
//   - Work enters a node from peer connections and client streams only, and it is
//     bounded there: a connection's reader waits while a mailbox is full.
//   - One sender's local messages arrive once and in order.
//   - A batch of events costs one lock acquisition per mailbox and connection
//     that it sends to, whatever the number of messages.
package eventloop

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/loadmeter"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/server/forwarding"
	"github.com/jinhai-freight/plimsoll/internal/sys/pass"
)

// Outbox collects one loop's messages to other nodes.
type Outbox interface {
	Add(to kv.NodeID, message wire.Message)
	Flush()
	// FlushBetweenPasses is Flush for a goroutine whose messages would otherwise wait for the end of the next pass.
	FlushBetweenPasses()
}

// Config describes the node.
type Config struct {
	Node       kv.NodeID
	Assignment actor.Assignment
	Logger     *slog.Logger
	// NewOutbox is called when a loop first sends or posts messages to another node.
	NewOutbox func() Outbox
	// ObserveSiteState runs on the sender's loop for every local wire.SiteState.
	ObserveSiteState func(state *wire.SiteState)
	// PollDisk, which may be nil, runs on the workers' loops between their batches while the node is busy. It must not block.
	PollDisk func()
}

// alignmentPeriod is a multiple of the intervals of close records, heartbeats and stream acknowledgments.
const alignmentPeriod = 40 * timing.TickInterval

// ErrStopped is the cause of a Runtime that Stop ended.
var ErrStopped = errors.New("the node is stopping")

// Runtime holds the loops of one node.
type Runtime struct {
	Stages stagetime.Histograms
	// Forwarder routes every message to or from another node.
	Forwarder *forwarding.Forwarder

	config     Config
	startTime  time.Time
	loops      []*Loop
	loadMeter  *loadmeter.Meter
	jobs       *jobPool
	lifetime   context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup

	pacing        pacing
	siteNodeCount atomic.Int64
	interceptor   atomic.Pointer[Interceptor]
	sockets       Sockets
	passCounter   pass.Counter
}

// New creates a loop for each actor. The loops queue events until Start is called.
func New(config Config) *Runtime {
	r := &Runtime{Forwarder: forwarding.New(config.Node), config: config, startTime: alignStartTime(time.Now())}
	r.lifetime, r.cancel = context.WithCancelCause(context.Background())
	r.jobs = newJobPool(r.lifetime)
	r.loops = make([]*Loop, int(actor.FirstWorker)+config.Assignment.WorkerCount)
	r.loadMeter = loadmeter.New(len(r.loops))
	for id := range r.loops {
		r.loops[id] = newLoop(r, actor.ID(id))
	}
	return r
}

// alignStartTime returns the origin of the node's clock. Periodic work runs at
// multiples of its interval, so a shared phase makes all nodes do it in one burst,
// which fewer requests meet. The phase below a millisecond stays random: a message
// would otherwise wait a whole batch interval at every hop.
func alignStartTime(now time.Time) time.Time {
	phase := time.Duration(now.UnixNano()) % alignmentPeriod
	return now.Add(-phase.Truncate(time.Millisecond))
}

// GetLoop returns the Env of an actor.
func (r *Runtime) GetLoop(id actor.ID) *Loop { return r.loops[id] }

// Start runs actors, which are indexed by actor.ID. What their constructors sent
// is in the mailboxes before any loop runs.
func (r *Runtime) Start(actors []actor.Actor) {
	for id, loop := range r.loops {
		loop.target = actors[id]
		loop.sendOutput()
	}
	for _, loop := range r.loops {
		r.goroutines.Go(loop.run)
	}
	r.goroutines.Go(r.sendTicks)
}

// sendTicks ticks all loops from one timer, at the multiples of the tick interval.
func (r *Runtime) sendTicks() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	passes := r.newPassControl()
	defer passes.stop()
	for {
		timer.Reset(timing.TickInterval - r.Now()%timing.TickInterval)
		select {
		case <-timer.C:
			r.pacing.update(r.Now(), int(r.siteNodeCount.Load()))
			passes.setInterval(r.GetFlushIntervals().GetPass())
			r.maybePublishLoad()
			for _, loop := range r.loops {
				loop.mailbox.putTick()
			}
		case <-r.lifetime.Done():
			return
		}
	}
}

func (r *Runtime) maybePublishLoad() {
	node := loadmeter.Node{SiteNodeCount: int(r.siteNodeCount.Load()), RequestCount: r.pacing.requestCount.Load()}
	for _, stage := range [...]stagetime.Stage{stagetime.GatewayMailbox, stagetime.WorkerMailbox} {
		total, count := r.Stages[stage].GetTotals()
		node.QueueTime, node.EventCount = node.QueueTime+total, node.EventCount+count
	}
	r.loadMeter.MaybePublish(r.Now(), node, func(worker actor.ID, load *wire.Load) {
		r.loops[worker].mailbox.put(dropOnOverflow, 0, event{from: r.config.Node, message: load})
	})
}

// Context ends when the node fails or Stop is called. Its cause is the failure or ErrStopped.
func (r *Runtime) Context() context.Context { return r.lifetime }

// Abort ends all loops after their current batch, without waiting.
func (r *Runtime) Abort(cause error) {
	r.cancel(cause)
	for _, loop := range r.loops {
		loop.mailbox.close()
	}
}

// Stop ends all loops, and waits for them and for running jobs.
func (r *Runtime) Stop() {
	r.Abort(ErrStopped)
	r.goroutines.Wait()
	r.jobs.wait()
}

// fail aborts the node and ends the calling goroutine.
func (r *Runtime) fail(err error) {
	r.Abort(err)
	runtime.Goexit()
}

// Now returns the current time on the clock of Loop.Now. Any goroutine may call it.
func (r *Runtime) Now() time.Duration { return time.Since(r.startTime) }

// ReadClocks is an actor.ClockReader.
func (r *Runtime) ReadClocks() (time.Duration, time.Time) {
	wallTime := time.Now()
	return wallTime.Sub(r.startTime), wallTime
}

// RunInParallel runs the actors' constructors before Start, and returns their
// errors, or the cause if one of them called Fail.
func (r *Runtime) RunInParallel(constructors []func() error) error {
	errs := make([]error, len(constructors))
	var running sync.WaitGroup
	for index, construct := range constructors {
		running.Go(func() { errs[index] = construct() })
	}
	running.Wait()
	return errors.Join(append(errs, context.Cause(r.lifetime))...)
}

// CountLoops returns the number of actors.
func (r *Runtime) CountLoops() int { return len(r.loops) }

// GetBusyTime returns the total duration of the batches of all loops. Any goroutine may call it.
func (r *Runtime) GetBusyTime() (total time.Duration) {
	for _, loop := range r.loops {
		total += loop.GetBusyTime()
	}
	return total
}
