package eventloop

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/sys/pass"
)

// Sockets are the connections that a busy node's passes serve.
type Sockets interface {
	// SetPolled leaves the reads and writes to the passes, or returns them to the connections' goroutines.
	SetPolled(isPolled bool)
	ListReaders() []pass.Task
	ListWriters() []pass.Task
}

// SetSockets must precede Start.
func (r *Runtime) SetSockets(sockets Sockets) { r.sockets = sockets }

// passControl switches a node between its loops' own goroutines and passes.
type passControl struct {
	scheduler *pass.Scheduler
	counter   *pass.Counter
	// loops omits the agent, whose heartbeats and epochs must not wait for a pass.
	loops    []*Loop
	sockets  Sockets
	isActive bool
}

func (r *Runtime) newPassControl() *passControl {
	gateway, workers := r.loops[actor.Gateway:actor.Gateway+1], r.loops[actor.FirstWorker:]
	// A request passes the gateway on its way to a worker, and again on its way back.
	counter := []pass.Task{&r.passCounter}
	stages := []*pass.Stage{newLoopStage(gateway), newLoopStage(workers), newLoopStage(gateway), {ListTasks: func() []pass.Task { return counter }}}
	if r.sockets != nil {
		stages = slices.Concat([]*pass.Stage{{ListTasks: r.sockets.ListReaders}}, stages, []*pass.Stage{{ListTasks: r.sockets.ListWriters}})
	}
	return &passControl{scheduler: pass.NewScheduler(r.lifetime, stages), counter: &r.passCounter, loops: slices.Concat(gateway, workers), sockets: r.sockets}
}

func newLoopStage(loops []*Loop) *pass.Stage {
	tasks := make([]pass.Task, len(loops))
	for index, loop := range loops {
		tasks[index] = loop
	}
	return &pass.Stage{ListTasks: func() []pass.Task { return tasks }}
}

// setInterval runs the node in passes unless interval is zero.
func (c *passControl) setInterval(interval time.Duration) {
	c.scheduler.SetInterval(interval)
	if isActive := interval > 0; isActive != c.isActive {
		c.isActive = isActive
		c.counter.SetRunning(isActive)
		for _, loop := range c.loops {
			loop.mailbox.setPolled(isActive)
		}
		if c.sockets != nil {
			c.sockets.SetPolled(isActive)
		}
	}
}

// stop follows the end of the runtime's lifetime. The log and the connections still flush afterwards.
func (c *passControl) stop() {
	c.setInterval(0)
	c.scheduler.Wait()
}
