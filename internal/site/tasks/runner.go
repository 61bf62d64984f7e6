// Package tasks runs the background work of a primary site as ordinary calls of each node's gateway.
//
// A task keeps nothing durable outside the rows that it commits. Several nodes may run the same step
// at once, so each commit must be conditional on what it has read.
package tasks

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

// Task is a state machine on the gateway's loop.
type Task interface {
	// Advance starts the calls that are due. It runs after each tick and each response, while the node serves as a primary.
	Advance()
	// Reset discards all state, including every Step, because the role or timeline has changed. Calls in flight get no response.
	Reset()
}

// Step paces one sequence of calls. The zero value is ready.
type Step struct {
	// IsBusy is set while a call is in flight.
	IsBusy bool
	// NotBefore is the earliest time of the next call, on the clock of actor.Env.Now.
	NotBefore time.Duration
}

// IsReady reports whether the next call may start.
func (s *Step) IsReady(now time.Duration) bool { return !s.IsBusy && now >= s.NotBefore }

// Call submits request to target, and passes the response to done on the loop. An error delays the next call.
func (s *Step) Call(env actor.Env, target *gateway.Gateway, request *pb.Request, options gateway.CallOptions, done func(*pb.Response)) {
	s.IsBusy = true
	sink := gateway.SinkFunc(func(response *pb.Response) {
		// The gateway may not be called from within Reply.
		env.Post(func() {
			if s.IsBusy = false; response.Error != nil {
				s.NotBefore = env.Now() + timing.CollectorRetryDelay
			}
			done(response)
		})
	})
	// Planning thousands of rows would delay the clients' requests on this loop.
	var call *gateway.Call
	env.Go(func() { call = target.NewCall(request, sink, options) }, func() { target.Submit(call) })
}

// Runner is the actor that drives a node's tasks. It shares the loop of Gateway.
type Runner struct {
	Env     actor.Env
	Gateway *gateway.Gateway
	// Site is not nil while a task advances.
	Site *wire.SiteState

	tasks []Task
	// generation counts the resets.
	generation uint64
}

// NewRunner returns a Runner without tasks.
func NewRunner(env actor.Env, target *gateway.Gateway) *Runner {
	return &Runner{Env: env, Gateway: target}
}

// Register adds task. It must precede the first event.
func (r *Runner) Register(task Task) { r.tasks = append(r.tasks, task) }

// Call is Step.Call for an internal request, which may use system keys and is subject to the lag limit.
// A task should start no work while Gateway.HasBackgroundCapacity is false.
func (r *Runner) Call(step *Step, request *pb.Request, done func(*pb.Response)) {
	generation := r.generation
	step.Call(r.Env, r.Gateway, request, gateway.CallOptions{Internal: true}, func(response *pb.Response) {
		if generation == r.generation {
			done(response)
			r.advanceTasks()
		}
	})
}

// NewReadPoint selects the latest state of the timeline that the tasks have run on since their last reset.
func (r *Runner) NewReadPoint() *pb.ReadPoint {
	return &pb.ReadPoint{Timeline: r.Site.GetClientTimeline()}
}

// Receive implements actor.Actor.
func (r *Runner) Receive(_ kv.NodeID, message wire.Message) {
	site, isSiteState := message.(*wire.SiteState)
	if !isSiteState {
		return
	}
	previous := r.Site
	r.Site = site
	if previous != nil && (site.Mode.GetVersion() != previous.Mode.GetVersion() || site.GetClientTimeline() != previous.GetClientTimeline()) {
		r.generation++
		for _, task := range r.tasks {
			task.Reset()
		}
	}
}

// Tick implements actor.Actor.
func (r *Runner) Tick() { r.advanceTasks() }

// Flush implements actor.Actor.
func (*Runner) Flush() {}

func (r *Runner) advanceTasks() {
	if r.Site == nil || !r.Site.Allows(version.V4) || !r.Gateway.IsServingPrimary() {
		return
	}
	for _, task := range r.tasks {
		task.Advance()
	}
}
