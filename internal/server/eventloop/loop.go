package eventloop

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxBatchEvents bounds how long a backlog delays the output of its first events.
const maxBatchEvents = 2048

// slowBatchDuration is the duration above which a batch is logged for debugging.
const slowBatchDuration = 15 * time.Millisecond

// Stats counts the work of one loop since it started.
type Stats struct {
	BatchCount, EventCount atomic.Uint64
}

// Loop runs one actor, and is its actor.Env.
type Loop struct {
	Stats Stats

	id      actor.ID
	runtime *Runtime
	mailbox *mailbox

	postedMutex sync.Mutex
	// These serve PostMessages.
	postedLocal  *router
	postedRemote Outbox

	// The remaining fields belong to the holder of runMutex, which is the loop's goroutine or a pass.
	runMutex   sync.Mutex
	target     actor.Actor
	taken      mail
	now        time.Duration
	local      *router
	remote     Outbox
	afterFlush []func()
	prefetched []wire.Message
	stages     stageRecorder
}

var _ actor.Env = (*Loop)(nil)

func newLoop(r *Runtime, id actor.ID) *Loop {
	return &Loop{id: id, runtime: r, mailbox: newMailbox(r.Now), local: newRouter(r), postedLocal: newRouter(r), stages: newStageRecorder(id, &r.Stages)}
}

// run serves the mailbox while no passes do.
func (l *Loop) run() {
	for l.mailbox.waitForMail() {
		time.Sleep(l.runPacedBatches())
	}
}

// runPacedBatches returns the time for which the next events should collect.
func (l *Loop) runPacedBatches() time.Duration {
	l.runMutex.Lock()
	defer l.runMutex.Unlock()
	l.runAvailable()
	return l.planNextBatch(l.getBatchInterval())
}

// Poll implements pass.Task. A loop that its load keeps busy for whole intervals does not wait for the next pass.
func (l *Loop) Poll() {
	if !l.runMutex.TryLock() {
		return
	}
	defer l.runMutex.Unlock()
	interval := l.GetFlushIntervals().GetPass()
	for l.runAvailable() {
		l.stages.pacingStart, l.stages.pacingEnd = l.runtime.Now(), l.now+interval
		if l.stages.pacingStart < l.stages.pacingEnd || interval == 0 {
			return
		}
	}
}

// runAvailable delivers the mailbox's content, and returns false if it has none.
func (l *Loop) runAvailable() bool {
	l.pollDisk()
	if !l.mailbox.take(&l.taken) {
		return false
	}
	l.stages.recordArrivals(l.taken.arrivals, l.runtime.Now())
	remaining := l.taken.events
	for len(remaining) > maxBatchEvents {
		l.runBatch(l.target, remaining[:maxBatchEvents], false)
		remaining = remaining[maxBatchEvents:]
	}
	l.runBatch(l.target, remaining, l.taken.tickDue)
	clear(l.taken.events)
	l.pollDisk()
	return true
}

func (l *Loop) pollDisk() {
	if poll := l.runtime.config.PollDisk; poll != nil && l.id >= actor.FirstWorker && l.GetFlushIntervals().Batch > 0 {
		poll()
	}
}

// runBatch ticks after the events, so that a timeout does not fire while the
// message that prevents it is in the mailbox.
func (l *Loop) runBatch(target actor.Actor, events []event, tickDue bool) {
	l.now, l.stages.unsentEventCount = l.runtime.Now(), len(events)
	timer := l.runtime.loadMeter.GetTimer(l.id)
	timer.StartBatch(l.now)
	for index := range events {
		if index%actor.MaxPrefetchedCount == 0 {
			l.prefetchEvents(target, events[index:min(index+actor.MaxPrefetchedCount, len(events))])
		}
		if event := &events[index]; event.posted != nil {
			event.posted()
		} else {
			target.Receive(event.from, event.message)
		}
	}
	if tickDue {
		target.Tick()
	}
	target.Flush()
	l.sendOutput()
	l.Stats.BatchCount.Add(1)
	l.Stats.EventCount.Add(uint64(len(events)))
	if duration := timer.FinishBatch(l.runtime.Now()); duration > slowBatchDuration {
		l.Logger().Debug("slow batch", "actor", l.id, "duration", duration, "event_count", len(events))
	}
}

func (l *Loop) prefetchEvents(target actor.Actor, events []event) {
	for index := range events {
		if message := events[index].message; message != nil {
			l.prefetched = append(l.prefetched, message)
		}
	}
	actor.Prefetch(target, l.prefetched)
	clear(l.prefetched)
	l.prefetched = l.prefetched[:0]
}

// FlushMessages implements actor.Env.
func (l *Loop) FlushMessages() {
	if l.remote != nil {
		l.remote.Flush()
	}
	l.local.flush(acceptOverflow)
	l.stages.recordOutput(l.runtime.Now() - l.now)
}

func (l *Loop) sendOutput() {
	l.FlushMessages()
	for _, callback := range l.afterFlush {
		callback()
	}
	clear(l.afterFlush)
	l.afterFlush = l.afterFlush[:0]
}

// GetBusyTime returns the total duration of the loop's batches. Any goroutine may call it.
func (l *Loop) GetBusyTime() time.Duration {
	return l.runtime.loadMeter.GetTimer(l.id).GetTotal(l.runtime.Now())
}

// RunAfterFlush runs callback once, at the end of the current batch. It must be
// called on the loop, and callback must not use the Env.
func (l *Loop) RunAfterFlush(callback func()) { l.afterFlush = append(l.afterFlush, callback) }

// Now implements actor.Env.
func (l *Loop) Now() time.Duration { return l.now }

// WallTime implements actor.Env.
func (l *Loop) WallTime() time.Time { return time.Now() }

// Random implements actor.Env. The generator is seeded by the operating system.
func (l *Loop) Random() uint64 { return rand.Uint64() }

// Send implements actor.Env.
func (l *Loop) Send(to kv.NodeID, message wire.Message) {
	config := &l.runtime.config
	if to == config.Node {
		if state, ok := message.(*wire.SiteState); ok {
			l.runtime.siteNodeCount.Store(int64(len(state.ListLocalNodes())))
			l.runtime.pacing.isStandby.Store(state.GetMode().GetRole() == wire.Role_ROLE_STANDBY && !wire.IsRunning(state.SiteProcedure))
			config.ObserveSiteState(state)
		}
		l.local.add(to, message, 0)
		return
	}
	if l.remote == nil {
		l.remote = config.NewOutbox()
	}
	l.remote.Add(l.runtime.Forwarder.RouteMessage(to, message))
}

// PostMessages implements actor.Env.
func (l *Loop) PostMessages(envelopes []actor.Envelope) {
	if len(envelopes) == 0 {
		return
	}
	l.postedMutex.Lock()
	defer l.postedMutex.Unlock()
	if l.postedRemote == nil {
		l.postedRemote = l.runtime.config.NewOutbox()
	}
	for _, envelope := range envelopes {
		if envelope.To == l.runtime.config.Node {
			l.postedLocal.add(envelope.To, envelope.Message, 0)
		} else {
			l.postedRemote.Add(l.runtime.Forwarder.RouteMessage(envelope.To, envelope.Message))
		}
	}
	l.postedLocal.flush(dropOnOverflow)
	l.postedRemote.FlushBetweenPasses()
}

// Go implements actor.Env.
func (l *Loop) Go(job, done func()) { l.runtime.jobs.submit(task{job: job, done: done, loop: l}) }

// Post implements actor.Env.
func (l *Loop) Post(posted func()) { l.mailbox.put(acceptOverflow, 0, event{posted: posted}) }

// RecordStage implements actor.Env.
func (l *Loop) RecordStage(stage stagetime.Stage, start time.Duration) {
	l.stages.recordSample(stage, l.now-start)
}

// Fail implements actor.Env.
func (l *Loop) Fail(err error) { l.runtime.fail(err) }

// Logger implements actor.Env.
func (l *Loop) Logger() *slog.Logger { return l.runtime.config.Logger }
