package node

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// createStartGate must precede the other constructors, which may write to the log.
func (n *Node) createStartGate(self kv.NodeID, host Host) (err error) {
	n.StartGate, err = observer.NewGate(host.GetEnv(actor.Agent), host.Log, observer.Config{
		Self:               self,
		GetStoredState:     func() *wire.SiteState { return n.Agent.GetState() },
		MarkMissedRecovery: func(newer *wire.SiteState) []wal.Metadata { return n.Agent.MarkMissedRecovery(newer) },
	})
	if err != nil {
		return fmt.Errorf("restore the start gate: %w", err)
	}
	return nil
}

// gatedReceiver drops the messages of an actor until gate opens. The agent then sends the site's state again.
// A gateway without that state refuses every request.
type gatedReceiver struct {
	actor.Actor
	gate *observer.Gate
}

func (a *gatedReceiver) Receive(from kv.NodeID, message wire.Message) {
	if a.gate.IsOpen() {
		a.Actor.Receive(from, message)
	}
}

// Prefetch implements actor.Prefetcher.
func (a *gatedReceiver) Prefetch(messages []wire.Message) { actor.Prefetch(a.Actor, messages) }

// heldActor also drops the ticks and flushes, in which replicas campaign and send.
type heldActor struct {
	gatedReceiver
	tickWhileHeld func()
}

func (a *heldActor) Tick() {
	if a.gate.IsOpen() {
		a.Actor.Tick()
	} else {
		a.tickWhileHeld()
	}
}

func (a *heldActor) Flush() {
	if a.gate.IsOpen() {
		a.Actor.Flush()
	}
}
