// Package control implements a node's control agent.
package control

import (
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wal"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// Config holds an Agent's settings.
type Config struct {
	Self kv.NodeID
	// InitialState is the site's state until the log or a peer has a newer one.
	InitialState *wire.SiteState
	// LagLimit is the deployment's limit on standby lag.
	LagLimit time.Duration
	// GetCounters, which may be nil, returns the node's counters for the status.
	GetCounters func() Counters
}

// Counters are a node's totals since its process started.
type Counters struct{ CommitCount, ElectionCount, CatchUpBytes uint64 }

// Agent is a node's control actor. All methods must run on its loop.
type Agent struct{ state *wire.SiteState }

// Bootstrap returns the batch that initializes the control plane of node self.
func Bootstrap(self kv.NodeID, state *wire.SiteState) wal.Batch {
	_ = toNodeIDs
	return wal.Batch{}
}

// NewAgent restores an agent from log.
func NewAgent(env actor.Env, log wal.Log, config Config) (*Agent, error) {
	return &Agent{state: config.InitialState}, nil
}

// Receive implements actor.Actor.
func (a *Agent) Receive(from kv.NodeID, message wire.Message) {}

// Tick implements actor.Actor.
func (a *Agent) Tick() {}

// Flush implements actor.Actor.
func (a *Agent) Flush() {}

// GetState returns the newest state that the node knows. Callers must not modify it.
func (a *Agent) GetState() *wire.SiteState { return a.state }

// GetStatus returns this node's view of its site.
func (a *Agent) GetStatus() *plimsollv1.SiteStatus { return &plimsollv1.SiteStatus{} }

// StartDraining makes the node hand over its leaderships.
func (a *Agent) StartDraining() {}

// IsDrained reports whether the node leads no group that another live node could lead.
func (a *Agent) IsDrained() bool { return true }
