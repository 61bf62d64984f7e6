// Package actortest provides a scripted actor.Env for unit tests.
package actortest

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/flush"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Envelope is a message that an actor sent.
type Envelope[Message wire.Message] struct {
	To      kv.NodeID
	Message Message
}

// Env records what an actor sends and queues its jobs and posted events.
// Nothing happens until the test asks for it. It is not safe for concurrent use.
type Env struct {
	// Clock is the value of Now.
	Clock          time.Duration
	FlushIntervals flush.Intervals
	// Sent holds the messages that the test has not taken yet, in send order.
	Sent []Envelope[wire.Message]
	// HoldsJobs keeps new jobs from running until it is reset.
	HoldsJobs bool

	random           *rand.Rand
	events, heldJobs []func()
}

// NewEnv returns an Env whose random values are determined by seed.
func NewEnv(seed uint64) *Env { return &Env{random: rand.New(rand.NewPCG(seed, 0))} }

// Now implements actor.Env.
func (env *Env) Now() time.Duration { return env.Clock }

// WallTime implements actor.Env. It advances with Clock.
func (env *Env) WallTime() time.Time { return time.Unix(1_700_000_000, 0).Add(env.Clock) }

// Random implements actor.Env.
func (env *Env) Random() uint64 { return env.random.Uint64() }

// Send implements actor.Env.
func (env *Env) Send(to kv.NodeID, message wire.Message) {
	env.Sent = append(env.Sent, Envelope[wire.Message]{To: to, Message: message})
}

// FlushMessages implements actor.Env.
func (*Env) FlushMessages() {}

// PostMessages implements actor.Env.
func (env *Env) PostMessages(envelopes []actor.Envelope) {
	for _, envelope := range envelopes {
		env.Send(envelope.To, envelope.Message)
	}
}

// Go implements actor.Env. Both functions run in Flush.
func (env *Env) Go(job, done func()) {
	if env.HoldsJobs {
		env.heldJobs = append(env.heldJobs, job, done)
	} else {
		env.events = append(env.events, job, done)
	}
}

// CountHeldJobs returns the number of jobs that wait for HoldsJobs to be reset.
func (env *Env) CountHeldJobs() int { return len(env.heldJobs) / 2 }

// Post implements actor.Env. The event runs in Flush.
func (env *Env) Post(event func()) { env.events = append(env.events, event) }

// GetFlushIntervals implements actor.Env.
func (env *Env) GetFlushIntervals() flush.Intervals { return env.FlushIntervals }

// RecordRoundTrip implements actor.Env.
func (*Env) RecordRoundTrip(time.Duration) {}

// RecordStage implements actor.Env.
func (*Env) RecordStage(stagetime.Stage, time.Duration) {}

// Fail implements actor.Env by panicking with err.
func (*Env) Fail(err error) { panic(err) }

// Logger implements actor.Env. The output is discarded.
func (*Env) Logger() *slog.Logger { return slog.New(slog.DiscardHandler) }

// Flush calls target.Flush and runs queued jobs and events until none remain.
func (env *Env) Flush(target actor.Actor) {
	if !env.HoldsJobs {
		env.events, env.heldJobs = append(env.events, env.heldJobs...), nil
	}
	for target.Flush(); len(env.events) > 0; target.Flush() {
		events := env.events
		env.events = nil
		for _, event := range events {
			event()
		}
	}
}

// Deliver passes message to target and flushes it.
func (env *Env) Deliver(target actor.Actor, from kv.NodeID, message wire.Message) {
	target.Receive(from, message)
	env.Flush(target)
}

// Advance moves Clock forward by duration, with a tick and a flush every timing.TickInterval.
func (env *Env) Advance(target actor.Actor, duration time.Duration) {
	for end := env.Clock + duration; env.Clock < end; {
		env.Clock = min(end, env.Clock+timing.TickInterval)
		target.Tick()
		env.Flush(target)
	}
}

// Take removes the sent messages of type Message from env and returns them in send order.
func Take[Message wire.Message](env *Env) []Envelope[Message] {
	var taken []Envelope[Message]
	env.Sent = slices.DeleteFunc(env.Sent, func(sent Envelope[wire.Message]) bool {
		message, matches := sent.Message.(Message)
		if matches {
			taken = append(taken, Envelope[Message]{To: sent.To, Message: message})
		}
		return matches
	})
	return taken
}

// ReadClocks is an actor.ClockReader.
func (env *Env) ReadClocks() (time.Duration, time.Time) { return env.Now(), env.WallTime() }
