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
func (n *Node) createStartGate(config Config, host Host) (err error) {
	n.StartGate, err = observer.NewGate(host.GetEnv(actor.Agent), host.Log, observer.Config{
		Self:               config.Self,
		ConfiguredNodes:    config.ConfiguredNodes,
		GetStoredState:     func() *wire.SiteState { return n.Agent.GetState() },
		MarkMissedRecovery: func(newer *wire.SiteState) []wal.Metadata { return n.Agent.MarkMissedRecovery(newer) },
	})
	if err != nil {
		return fmt.Errorf("restore the start gate: %w", err)
	}
	return nil
}

// InterceptMessages should get the messages from another node before the actors do. It sets those to nil that it handles.
func (n *Node) InterceptMessages(from kv.NodeID, messages []wire.Message) {
	if n.StartGate.MayContact(from) {
		n.appender.HandleMessages(from, messages)
		n.epochs.handleMessages(from, messages)
	}
}

// gatedEnv drops what an actor sends to nodes that gate excludes. The other site must not act on the state of an unvouched disk.
type gatedEnv struct {
	actor.Env
	gate *observer.Gate
	self kv.NodeID
}

func (e gatedEnv) Send(to kv.NodeID, message wire.Message) {
	if e.gate.MayContact(to) || to == e.self {
		e.Env.Send(to, message)
	}
}

// gatedReceiver drops the messages of an actor that gate excludes. The agent sends the site's state again when it first runs.
// A gateway without that state refuses every request.
type gatedReceiver struct {
	actor.Actor
	gate *observer.Gate
}

func (a *gatedReceiver) Receive(from kv.NodeID, message wire.Message) {
	if a.gate.MayContact(from) {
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
	if a.gate.MayRun() {
		a.Actor.Tick()
	} else {
		a.tickWhileHeld()
	}
}

func (a *heldActor) Flush() {
	if a.gate.MayRun() {
		a.Actor.Flush()
	}
}
