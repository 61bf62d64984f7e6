// Package actor defines the boundary between protocol logic and the outside world.
//
// A node is a set of actors: one gateway, one control agent and several shard
// workers. An actor is a single-threaded state machine. It has no goroutines,
// clocks, sockets or random source other than its Env, and its behavior must
// not depend on map iteration order. The server runs each actor on a goroutine;
// the simulator runs all of them on one, so a seed reproduces a run.
package actor

import (
	"log/slog"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/flush"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Actor is a state machine driven by an event loop. The loop delivers a batch
// of events (messages, ticks and posted functions), calls Flush, and then sends
// the messages that the batch produced.
type Actor interface {
	// Receive handles a message. The actor may retain it but not modify it.
	Receive(from kv.NodeID, message wire.Message)
	// Tick is called about every timing.TickInterval. Ticks may be skipped.
	Tick()
	// Flush starts the work that was accumulated for batching.
	Flush()
}

// Env is an actor's access to the outside world. Only Post and PostMessages may be called from
// outside the actor's loop.
type Env interface {
	// Now returns monotonic time since the process started, sampled once per batch of events.
	Now() time.Duration
	// WallTime is advisory: it may jump, and differ between nodes.
	WallTime() time.Time
	// Random returns 64 random bits that do not repeat after a restart.
	Random() uint64
	// Send never blocks. A message to another node may be lost, delayed,
	// reordered or duplicated. Messages to the sender's own node arrive once and
	// in order. The sender must not modify message afterwards.
	Send(to kv.NodeID, message wire.Message)
	// FlushMessages lets the messages of the batch so far leave before its end.
	FlushMessages()
	// PostMessages is Send without waiting for the loop, and in no order with the loop's messages.
	PostMessages(envelopes []Envelope)
	// Go runs job outside the loop, where it may block on the disk, and then
	// runs done on the loop. The caller bounds its outstanding jobs.
	Go(job, done func())
	// Post runs event on the loop, in call order. It never blocks.
	Post(event func())
	// GetFlushIntervals returns how long work may collect. RecordRoundTrip supplies the measurements behind it.
	GetFlushIntervals() flush.Intervals
	RecordRoundTrip(duration time.Duration)
	// RecordStage counts a request that has been in stage from start, a value of Now, until now. It may keep only a sample.
	RecordStage(stage stagetime.Stage, start time.Duration)
	// Fail stops the node, because err leaves it unable to continue safely. It does not return.
	Fail(err error)
	Logger() *slog.Logger
}

// ClockReader returns the current values of Env.Now and Env.WallTime. Any goroutine may call it.
type ClockReader func() (now time.Duration, wallTime time.Time)

// Envelope is a message with its destination.
type Envelope struct {
	To      kv.NodeID
	Message wire.Message
}

// ID is the index of an actor within its node.
type ID int

// The actors of a node. Worker i has the ID FirstWorker+i.
const (
	Gateway ID = iota
	Agent
	FirstWorker
)
